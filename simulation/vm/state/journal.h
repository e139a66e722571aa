// Gets a VM's inputs into its journal in the store, and reads them back. It does no I/O.
#pragma once

#include <deque>
#include <optional>

#include "base/units.h"
#include "baton/journal.pb.h"
#include "simulation/vm/state/fold.h"

namespace baton::sim {

// Throws std::runtime_error if the journal is damaged: a VM is never started stale.
wire::Fold replay_journal(const FoldRules& rules, const google::protobuf::RepeatedPtrField<journal::Entry>& entries);

// An input that nobody waits for is appended late, or with the next one that somebody does, to spare the store.
class JournalWriter {
 public:
  // `fold` is the VM's, and it holds `durable` inputs that the journal has and perhaps more.
  JournalWriter(const wire::Fold& fold, uint64_t epoch, uint64_t durable, Time now);

  uint64_t durable() const { return durable_; }

  // The fold has just taken this input.
  void on_input(const wire::Input& input, Time now);
  // Somebody waits for all the inputs so far.
  void hurry(Time now);
  // The last Append may have died with an agent.
  void on_new_agent(Time now);
  void on_appended(const journal::Appended& appended, Time now);

  Time next_append() const { return send_at_; }
  std::optional<journal::Append> take_append(Time now);
  // Stands for every input so far.
  journal::Entry compacting_entry() const { return entry(/*compacts=*/true); }

 private:
  journal::Entry entry(bool compacts) const;
  void plan(Time now);

  const wire::Fold& fold_;
  const uint64_t epoch_;
  uint64_t durable_;
  uint64_t wanted_ = 0;
  // No later input is a client's write.
  uint64_t last_write_;
  // The newest inputs. If they do not reach back to the journal's end, the whole fold is sent instead.
  std::deque<wire::Input> tail_;

  Time send_at_ = kNever;
  // How often it has sent an Append since the journal last grew.
  int tries_ = 0;
};

}  // namespace baton::sim
