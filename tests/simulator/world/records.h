// What the store holds at this instant, decoded: the truth that checkers compare with, and that no controller sees.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "tests/simulator/world/log.h"
#include "tests/simulator/world/memory_store.h"
#include "tests/simulator/world/witness.h"

namespace baton::simulator {

inline bool is_finished(const v1::Migration& migration) {
  return migration.state() == v1::Migration::COMPLETED || migration.state() == v1::Migration::RELOCATED ||
         migration.state() == v1::Migration::FAILED;
}

class Records {
 public:
  Records(MemoryStore& store, const Witnesses& witnesses, Log& log);

  bool is_cordoned(const std::string& host) const;
  bool has_cordon(const std::string& host, const std::string& cordon) const;
  // The limit that the host is over, with the VMs whose records `counts`; empty if none. It shares no code with
  // placement.
  std::string excess_on(const std::string& host, const std::function<bool(const cluster::VmRecord&)>& counts) const;
  // The store has another disk.
  void read_again(const MemoryStore& store);

  uint64_t generation = 0;
  // Each by name.
  std::map<std::string, cluster::VmRecord> vms;
  std::map<std::string, cluster::HostRecord> hosts;
  std::map<std::string, v1::Migration> migrations;
  std::map<std::string, cluster::DrainRecord> drains;
  std::map<std::string, cluster::CordonRecord> cordons;
  // No trial has more than one. Its steps are by host.
  std::optional<cluster::RolloutRecord> rollout;
  std::map<std::string, cluster::RolloutStepRecord> steps;
  // The migrations whose destination an operator chose.
  std::set<std::string> pinned;
  // By idempotency key.
  std::map<std::string, cluster::Receipt> receipts;

 private:
  void on_write(std::string_view key, const store::Entry* entry);
  void on_cluster(const cluster::ClusterRecord& record);
  void on_vm(const cluster::VmRecord& before, const cluster::VmRecord& after);
  void on_migration(const v1::Migration& before, const v1::Migration& after);
  void on_cordon(const std::string& name, const store::Entry* entry);
  void on_step(const std::string& host, const cluster::RolloutStepRecord& step);
  void on_drain(const cluster::DrainRecord& before, const cluster::DrainRecord& after);

  const Witnesses& witnesses_;
  Log& log_;
};

}  // namespace baton::simulator
