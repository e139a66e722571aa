// Moves the VM between two DrivenHosts one step at a time, copying the bytes itself.
#pragma once

#include "tests/hypervisor/contract/driven_host.h"

namespace baton::contract {

class Mover {
 public:
  // Returns once the source is in precopy and the destination is receiving.
  Mover(World& world, DrivenHost& from, DrivenHost& to, const v1::VmSpec& spec, uint64_t attempt = 1,
        const std::string& migration = "m-1");

  // What the source's devices and the destination's last said.
  const vm::DeviceStatus& status(uint32_t device) const { return statuses_[device]; }
  const vm::Loading::Device& loading(uint32_t device) const { return loading_[device]; }
  int regrowths() const { return regrowths_; }
  Bytes memory_sent() const { return memory_sent_; }

  // Sends each page that is left or dirty.
  void copy_memory();
  // Reads each device once, as far as the windows allow, and lands that.
  void copy_devices(bool initial_only = false);
  // Copies initial state until none is pending, and all is loaded.
  void load_initial_state();
  // Flips a bit in the next chunk, that many bytes in.
  void corrupt_next_chunk(size_t byte) { corrupt_at_ = byte; }

  void pause(Duration budget = kAmpleBudget);
  vm::Stopped stop_copy();
  void send_rest(const vm::Stopped& stopped);
  // Sends all the rest. Returns what the destination verified.
  peer::Seal finish(const vm::Stopped& stopped);
  void give_up(const peer::Seal& seal, Duration reserve = 1ms);
  void grant(const peer::Seal& seal);

  // All of the steps, as far as the destination's check, and as far as the end of the source's process.
  peer::Seal prepare();
  void complete();

 private:
  void note(const vm::Devices& devices);
  void take_news();
  void land(const peer::Chunk& chunk);
  bool all_devices(const std::function<bool(uint32_t)>& condition);

  World& world_;
  DrivenHost& from_;
  DrivenHost& to_;
  const uint64_t attempt_;
  std::vector<uint64_t> window_sizes_;
  std::vector<vm::DeviceStatus> statuses_;
  std::vector<vm::Loading::Device> loading_;
  int reads_unanswered_ = 0;
  int regrowths_ = 0;
  Bytes memory_sent_;
  std::optional<size_t> corrupt_at_;
};

}  // namespace baton::contract
