// What every part of a controller shares: the ports, the timers, the mirror, and the way to the store.
#pragma once

#include <functional>
#include <random>

#include "control/state/checked_store.h"
#include "control/state/cluster_clock.h"
#include "control/state/fleet.h"
#include "control/state/options.h"
#include "control/state/ports.h"
#include "control/state/timers.h"

namespace baton::control {

inline const std::string& host_to_run(const cluster::VmRecord& record) {
  return record.has_attempt() ? record.attempt().destination() : record.owner();
}

class Context {
 public:
  Context(Options options, Ports ports);

  Time now() const { return timers.now(); }
  // Only for a label that people read.
  uint64_t wall_ms() const { return timers.wall_ms(); }
  // Now. Its order is above that of every moment in the mirror.
  cluster::Moment moment() const;
  // Names sort by when they were made. The caller's transaction must check that the name is free.
  std::string new_name(std::string_view prefix) const;
  uint64_t new_id() { return random_(); }
  // Between a half and the whole of `delay`.
  Duration jittered(Duration delay);

  void follow_store();
  // The mirror has taken in what the transaction wrote and read before `done` is called.
  void commit(store::Transaction transaction, std::function<void(const store::Outcome&)> done);
  // How long this controller's transactions have been getting prompt answers; zero if they are not.
  // A pause of the controller itself ends that too.
  Duration healthy_for() const;
  bool healthy() const;
  // For how long, in all, hosts could have been let in here. Time in which this controller was stopped or without its
  // store is left out, and so is a moment after each such break. A host's silence is measured by this.
  Duration time_open() const { return time_open_; }
  void note_gap() { last_answer_at_ = Time::min(); }
  // Everything that was confirmed before `sent` is in the store by `revision`.
  struct Answer {
    Time sent = Time::min();
    Revision revision = 0;
  };
  const Answer& newest_answer() const { return newest_answer_; }

  // Of this generation: see migration/ownership/generations.h.
  bool is_current(const cluster::VmRecord& record) const;
  // The store may have been rolled back, and too few hosts have attached since to rule that out: see quorum.h.
  bool awaits_majority() const { return fleet.quorum().confirmed_timeline() != store.position().timeline(); }
  // The VM, whose record is of that revision, may not be started or resumed until they have; or it has a new owner,
  // and too few hosts could show that yet.
  bool holds_start(const cluster::VmRecord& record, Revision revision) const;
  bool holds_start(const Vm& vm) const { return holds_start(vm.record, vm.revision); }
  bool is_witnessed(const cluster::VmRecord& record, Revision revision) const;
  // Its attempt is armed, and too few hosts could show that yet.
  bool holds_pause(const cluster::VmRecord& record, Revision revision) const;
  // For a record whose attempt may just have been ended by its destination's refusal, or by a fence.
  void doubt_refusal(const cluster::VmRecord& before, cluster::VmRecord& after) const;
  // For a VM that has changed hosts. What is planned for the new one was not shown to it before.
  void renew_notice(cluster::VmRecord& record) const;

  const Options options;
  Network& network;
  Observer& observer;
  Timers timers;
  Fleet fleet;
  // Transactions go through commit(), so that the mirror learns of them.
  CheckedStore store;
  ClusterClock clock;
  // See booking.h.
  uint64_t creations_in_doubt = 0;
  // Adds to each transaction the events that it brings about: see events/recorder.h.
  std::function<void(store::Transaction&)> add_events = [](store::Transaction&) {};

 private:
  std::mt19937_64 random_;
  mutable uint64_t moments_made_;
  Duration time_open_{};
  Time open_from_;
  Time last_answer_at_ = Time::min();
  Answer newest_answer_;
  // When the newest transaction that put something, and got an answer, was sent.
  Time answered_ = Time::min();
  Time healthy_since_ = kNever;
};

// The label of `later`, given that of `earlier`. The two differ by the time that passed, even if a wall clock stepped.
inline uint64_t label_after(uint64_t label, const cluster::Moment& earlier, const cluster::Moment& later) {
  return label + later.cluster_ms() - std::min(later.cluster_ms(), earlier.cluster_ms());
}

// Null if the transaction did not find the key.
const store::Entry* found(const store::Outcome& outcome, const std::string& key);

inline bool committed(const store::Outcome& outcome) {
  return outcome.kind == store::Outcome::Kind::kCommitted;
}
inline bool unknown(const store::Outcome& outcome) {
  return outcome.kind == store::Outcome::Kind::kUnknown;
}

// Adds a compare-and-swap of one key, where revision 0 means that it is absent.
void swap_in(store::Transaction& transaction, const std::string& key, Revision revision,
             const google::protobuf::MessageLite& value);
// Adds a compare-and-swap of a VM's record, and keeps the key that guards its journal in step.
void swap_in(store::Transaction& transaction, const cluster::VmRecord& before, Revision revision,
             const cluster::VmRecord& after);
// Adds the erasure of all that the store holds of a VM.
void erase_vm(store::Transaction& transaction, const cluster::VmRecord& record, Revision revision);

}  // namespace baton::control
