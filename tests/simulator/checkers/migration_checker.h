// Promises 3, 4 and 5: a migration keeps its deadline and its pause budget, and is reported truthfully.
// A report counts from the instant that the store commits it, since a client may read it from then on.
#pragma once

#include "tests/simulator/checkers/cap_usage.h"
#include "tests/simulator/world/world.h"

namespace baton::simulator {

class MigrationChecker final : public Witness {
 public:
  // Of the migrations that made at least one attempt.
  struct Counts {
    uint64_t finished = 0;
    uint64_t completed = 0;
    // Some fault was felt while it ran; a fault of its own hosts or links was.
    uint64_t with_faults = 0;
    uint64_t with_own_faults = 0;

    Counts& operator+=(const Counts& other);
  };

  explicit MigrationChecker(World& world);

  // This VM can move between any two hosts with time to spare, so only its own hosts' faults excuse a failure.
  void expect_to_complete(const VmName& vm) { easy_.insert(vm); }
  // Nor need it in a drain that gives it less time than this.
  void set_fair_deadline(Duration deadline) { fair_deadline_ = deadline; }
  const Counts& counts() const { return counts_; }

  void on_stop(const Place& place, const model::Snapshot& state, AttemptNumber attempt) override;
  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;
  void on_exit(const Place& place, bool by_fault) override;
  void on_declare(const Place& place, uint32_t device, uint64_t generation) override;
  void on_state_sent(const Place& place, Bytes bytes) override { cap_usage_.on_state_sent(place, bytes); }
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;
  void on_migration(const v1::Migration& before, const v1::Migration& after) override;
  void on_cordons_changed() override { note_who_is_cornered(); }

 private:
  struct Attempt {
    std::string migration;
    HostName source;
    HostName destination;
    // The most generous that it has had, since a host may not have heard of a change.
    Duration budget{};
    bool ran = false;
  };
  struct Migration {
    VmName vm;
    std::optional<Time> started;
    Duration deadline{};
    bool retuned = false;
    // Its VM had failed to start, and was given to another host; and where the VM last began a new process.
    bool moved_while_down = false;
    HostName restarted_on;
    // When it last lacked a slot, or a quorum of hosts.
    Time held_up_at{};
    // Cornered: its destination has been cordoned, and no other host that it may go to has room.
    Time cornered_until{};
    bool ended_cornered = false;
    std::vector<AttemptNumber> attempts;
    // For how long at least one device has had a batch of the latest attempt to load, going by the VM's spec alone.
    Duration loading{};
    Time loading_until{};
  };
  struct Pause {
    AttemptNumber attempt;
    Time began;
    Duration stop_time{};
    Duration resume_time{};
    // It began after the deadline.
    bool is_late = false;
  };

  void note_who_is_cornered();
  void note_if_cornered(const v1::Migration& report, Migration& migration) const;
  void sweep();
  void check_pause(const VmName& vm, const Pause& pause);
  void check_deadline(const std::string& name, const Migration& migration);
  void check_moving(const std::string& name, Migration& migration);
  bool waits_for_a_slot(const std::string& name, const Migration& migration) const;
  void check_finished(const v1::Migration& report, const Migration& migration);
  void check_clean(const std::string& name, const Migration& migration);
  void check_excused(const v1::Migration& report, const Migration& migration);
  bool is_overdue(const Migration& migration) const;
  bool own_hosts_hit(const v1::Migration& report, const Migration& migration) const;

  World& world_;
  CapUsage cap_usage_{world_};
  std::set<VmName> easy_;
  Duration fair_deadline_{};
  std::map<std::pair<VmName, AttemptNumber>, Attempt> attempts_;
  std::map<std::string, Migration> migrations_;
  std::set<std::string> unfinished_;
  std::map<VmName, Pause> pauses_;
  Counts counts_;
};

}  // namespace baton::simulator
