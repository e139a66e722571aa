// Plays events to one host's state machines, and returns what they ask for as a short transcript.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "migration/ownership/custody.h"
#include "tests/storage/scripted_host.h"
#include "tests/support/text_format.h"

namespace baton::migration {

using Transcript = std::vector<std::string>;

// The VM has one device. Host "a" owns it at epoch 5, and attempt 3 would move it to host "b". Both are in run 1.
// Messages are in Protobuf's text format, and belong to that attempt.
class Script {
 public:
  explicit Script(const std::string& host, bool adopted = false, uint64_t run = 1);

  // The record with that attempt in the given state, and any other fields of the attempt.
  Transcript attempt_is(const std::string& state, const std::string& more = "");
  // The record with no attempt open.
  Transcript record_is(const std::string& fields);
  // The store grants the RECOVER of that epoch to host "a". The others are more fields of the reply and of its record.
  Transcript recovered(uint64_t epoch, const std::string& more = "", const std::string& record = "");
  // The store answers an append.
  Transcript appended(const std::string& fields);
  Transcript vm(const std::string& event);
  Transcript vm_exits();
  Transcript peer(const std::string& frame);
  Transcript link_up(uint32_t version = v1::PROTOCOL_REUSABLE);
  Transcript link_down(LinkFailure failure = LinkFailure::kBroken);
  Transcript new_link();
  Transcript grant_turn(Duration queue = {});
  Transcript wait(Duration time);
  // Everything that the source has asked to be sent so far has arrived.
  Transcript round_lands();

  Time now() const { return now_; }
  Custody& custody() { return custody_; }
  // It answers each call at once, unless it is hung.
  storage::ScriptedHost& storage() { return storage_; }
  storage::MemoryStorage::Files& files() { return files_; }
  Flow& flow() { return flow_; }
  HostFacts& facts() { return facts_; }
  // For the records that follow.
  void set_spec(std::string fields) { spec_ = std::move(fields); }
  void set_backend(std::string backend) { backend_ = std::move(backend); }
  void set_disk(std::string image) { disk_ = std::move(image); }
  const cluster::Change& change() const { return change_; }
  // The ending in the latest change that had one.
  const cluster::Ending& ending() const { return ending_; }
  // In the latest change that had one.
  const v1::Tally& tally() const { return tally_; }
  // The latest to the VM's process.
  const vm::Command& command() const { return command_; }
  // The latest to the peer.
  const peer::Frame& frame() const { return frame_; }

 private:
  Transcript advance();

  HostFacts facts_;
  storage::MemoryStorage::Files files_{{storage::kClusterIdFile, ""}};
  storage::ScriptedHost storage_;
  Custody custody_;
  Actions actions_;
  Flow flow_{.ordinary_rate = {1e8}, .pause_rate = {1e8}, .best_rate = {1e8}, .round_trip = 1ms};
  Time now_ = Time{} + 1h;
  uint64_t revision_ = 0;
  std::string spec_ = "memory_bytes: 4096 devices { count: 1 model: 'a1' }";
  std::string backend_;
  std::string disk_;
  cluster::Change change_;
  cluster::Ending ending_;
  v1::Tally tally_;
  vm::Command command_;
  peer::Frame frame_;
};

}  // namespace baton::migration
