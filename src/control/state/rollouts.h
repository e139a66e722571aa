// The mirror's rollouts. Each host that a rollout has begun has a small record of its own, its step, so neither a write
// nor an update of these indexes grows with the fleet. A host that matches the selector and has no step is pending.
// One that is pending or blocked belongs to the rollout only while it matches.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>

#include "base/units.h"
#include "baton/control.pb.h"
#include "store/store.h"

namespace baton::control {

struct Host;

struct RolloutStep {
  cluster::RolloutStepRecord record;
  store::Revision revision = 0;
  // When this controller learned of that revision, on its own monotonic clock.
  Time seen_at{};
};

struct Rollout {
  using HostState = v1::RolloutHost::State;
  static constexpr size_t kHostStates = v1::RolloutHost::State_ARRAYSIZE;
  struct Member {
    std::string rack;
    HostState state = v1::RolloutHost::PENDING;
    bool not_back = false;

    bool operator==(const Member&) const = default;
  };
  struct Ready {
    // In cluster time, or 0 if no worker has had the host.
    uint64_t lease_ends_at = 0;
    // Of the host's name, so that one can be drawn at random.
    uint64_t hash = 0;
    std::string host;

    auto operator<=>(const Ready&) const = default;
  };
  // Hosts finish in waves, so the pace is taken over this many windows' worth.
  static constexpr size_t kWindowsOfPace = 4;

  std::string name;
  cluster::RolloutRecord record;
  // 0 while the mirror has only steps of it.
  store::Revision revision = 0;
  // These two are by host.
  std::map<std::string, RolloutStep> steps;
  std::map<std::string, Member> members;
  std::array<std::set<std::string>, kHostStates> hosts_in;
  std::map<std::string, std::array<uint32_t, kHostStates>> counts_by_rack;
  // Pending and blocked hosts. No rack's set is empty.
  std::map<std::string, std::set<std::string>> waiting_by_rack;
  std::map<uint32_t, uint32_t> failures_by_round;
  std::set<std::string> awaiting_retry;
  // Those that were reported done, and whose agents have not answered since.
  std::set<std::string> awaiting_agents;
  // Those and the done ones that are unreachable, unless they are fenced or removed. The maintenance may have broken
  // them, so they keep their places in the window.
  std::set<std::string> not_back;
  std::map<std::string, uint32_t> not_back_by_rack;
  std::set<Ready> ready;
  // Of the newest step that is DONE.
  store::Revision last_done = 0;
  // The cluster times of the latest reports since it was last resumed: one more than the pace is taken over, at most.
  std::multiset<uint64_t> report_times;
  // Every step's tenants_due_at.
  std::multiset<uint64_t> due_times;
  // What its selector names.
  std::set<std::string> named_hosts;
  std::set<std::string> named_racks;
  // For views, in cluster time: when the last VM that it has yet to move may move, and when that was worked out.
  struct LastDue {
    uint64_t at = 0;
    uint64_t found_at = 0;
  };
  mutable LastDue last_due;

  const v1::Rollout& stored() const { return record.rollout(); }
  // Failures halt it without a change of its stored state, so that a higher limit on them can end the halt.
  v1::Rollout::State state() const;
  uint32_t failures() const;
  bool is_over() const { return stored().state() >= v1::Rollout::FINISHED; }
  // An empty one, of revision 0, if the host has none.
  const RolloutStep& step(const std::string& host) const;
  // The hosts in the window: those that are emptying or ready.
  size_t hosts_out() const;
  // By those, and by the hosts that are not back.
  size_t places_taken() const { return hosts_out() + not_back.size(); }
  size_t places_taken(const std::string& rack) const;
  // In `ready`. Workers hold this one and all after it.
  auto first_held(uint64_t now_ms) const { return ready.lower_bound({.lease_ends_at = now_ms + 1}); }
  size_t reports_of_pace() const { return kWindowsOfPace * std::max(stored().limits().max_hosts(), 1u); }
  bool selects(const Host& host) const;
  // The cluster time from which it has done so.
  uint64_t selected_at(const Host& host) const;

  void on_record();
  // A null `value` erases.
  void set_step(const std::string& host, const std::string* value, store::Revision at, Time now);
  // After a change to the host, its step or the rollout's record.
  void index(const Host& host);
  bool has_yet_to_begin(const std::string& host) const;
};

}  // namespace baton::control
