// Encodes entries, and replays them.
#include "simulation/vm/state/journal.h"

#include <stdexcept>

#include "simulation/vm/base/hash.h"

namespace baton::sim {
namespace {

// More would be larger than most folds.
constexpr size_t kMostRecentInputs = 64;

bool replay_entry(const FoldRules& rules, const journal::Entry& entry, wire::Fold& fold) {
  wire::JournalEntry content;
  if (!unpack(entry.content(), content)) return false;
  if (entry.compacts()) {
    if (!rules.accepts(content.fold())) return false;
    fold = content.fold();
  } else if (entry.from() != fold.sequence()) {
    return false;
  }
  for (const wire::Input& input : content.inputs()) {
    if (!rules.accepts(fold, input)) return false;
    rules.add(fold, input);
  }
  return fold.sequence() == entry.to();
}

}  // namespace

wire::Fold replay_journal(const FoldRules& rules, const google::protobuf::RepeatedPtrField<journal::Entry>& entries) {
  wire::Fold fold = rules.at_boot();
  for (const journal::Entry& entry : entries) {
    if (!replay_entry(rules, entry, fold)) {
      throw std::runtime_error("the VM's journal is damaged after input " + std::to_string(entry.from()));
    }
  }
  return fold;
}

void RecentInputs::add(const wire::Input& input) {
  inputs_.push_back(input);
  if (inputs_.size() > kMostRecentInputs) inputs_.pop_front();
}

journal::Entry RecentInputs::entry(const wire::Fold& fold, std::optional<uint64_t> from) const {
  const uint64_t missing = fold.sequence() - from.value_or(0);
  const bool compacts = !from || missing > inputs_.size();
  wire::JournalEntry content;
  if (compacts) {
    *content.mutable_fold() = fold;
  } else {
    content.mutable_inputs()->Add(inputs_.end() - static_cast<ptrdiff_t>(missing), inputs_.end());
  }
  journal::Entry entry;
  entry.set_from(from.value_or(0));
  entry.set_to(fold.sequence());
  entry.set_content(pack(content));
  entry.set_compacts(compacts);
  return entry;
}

}  // namespace baton::sim
