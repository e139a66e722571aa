// Turns a VM's inputs into its journal's entries, and back.
#pragma once

#include <deque>
#include <optional>

#include "baton/journal.pb.h"
#include "simulation/vm/state/fold.h"

namespace baton::sim {

// Throws std::runtime_error if the journal is damaged: a VM is never started stale.
wire::Fold replay_journal(const FoldRules& rules, const google::protobuf::RepeatedPtrField<journal::Entry>& entries);

// A VM's newest inputs, from which it makes entries.
class RecentInputs {
 public:
  // The VM's fold has just taken it.
  void add(const wire::Input& input);
  // See journal::Journal::MakeEntry. If the inputs do not reach back to `from`, the entry holds the whole fold.
  journal::Entry entry(const wire::Fold& fold, std::optional<uint64_t> from) const;

 private:
  std::deque<wire::Input> inputs_;
};

}  // namespace baton::sim
