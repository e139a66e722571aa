// Encodes entries, and decides when to send them.
#include "simulation/vm/state/journal.h"

#include <stdexcept>

#include "simulation/vm/base/hash.h"

namespace baton::sim {
namespace {

// The journal never holds more entries than this.
constexpr uint64_t kInputsBetweenCompactions = 64;
constexpr Duration kLaziness = 5s;

// Doubles with each try, up to 2 ^ `most_doublings` times the first.
Duration backoff(Duration first, int tries, int most_doublings) {
  return first * (1 << std::clamp(tries - 1, 0, most_doublings));
}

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
      throw std::runtime_error("the VM's journal is damaged after input " + std::to_string(entry.from()) +
                               "; restore the store from a backup");
    }
  }
  return fold;
}

JournalWriter::JournalWriter(const wire::Fold& fold, uint64_t epoch, uint64_t durable, Time now)
    : fold_(fold), epoch_(epoch), durable_(durable), last_write_(fold.sequence()) {
  plan(now);
}

void JournalWriter::on_input(const wire::Input& input, Time now) {
  if (input.kind() == wire::Input::WRITE) last_write_ = fold_.sequence();
  tail_.push_back(input);
  if (tail_.size() > kInputsBetweenCompactions) tail_.pop_front();
  plan(now);
}

void JournalWriter::hurry(Time now) {
  wanted_ = fold_.sequence();
  plan(now);
}

void JournalWriter::on_new_agent(Time now) {
  tries_ = 0;
  plan(now);
}

// While an Append is outstanding, only its answer or its timeout sends another.
void JournalWriter::plan(Time now) {
  if (tries_ > 0 || durable_ == fold_.sequence()) return;
  send_at_ = std::min(send_at_, wanted_ > durable_ ? now : now + kLaziness);
}

void JournalWriter::on_appended(const journal::Appended& appended, Time now) {
  if (appended.epoch() != epoch_) return;
  if (!appended.owner()) {
    // A destination runs a moment before the store records that it does.
    if (tries_ > 0) send_at_ = now + backoff(10ms, tries_, 6);
  } else if (appended.may_have_shrunk() && appended.length() < durable_) {
    // The store has lost inputs that were confirmed, so they go again at once.
    durable_ = appended.length();
    tries_ = 0;
    hurry(now);
  } else if (appended.length() > durable_ && appended.length() <= fold_.sequence()) {
    durable_ = appended.length();
    tries_ = 0;
    send_at_ = kNever;
    plan(now);
  }
}

std::optional<journal::Append> JournalWriter::take_append(Time now) {
  if (now < send_at_) return std::nullopt;
  send_at_ = now + backoff(300ms, ++tries_, 1);

  const uint64_t missing = fold_.sequence() - durable_;
  const bool compacts =
      missing > tail_.size() || durable_ / kInputsBetweenCompactions != fold_.sequence() / kInputsBetweenCompactions;
  journal::Append append;
  append.set_epoch(epoch_);
  *append.mutable_entry() = entry(compacts);
  return append;
}

journal::Entry JournalWriter::entry(bool compacts) const {
  wire::JournalEntry content;
  if (compacts) {
    *content.mutable_fold() = fold_;
  } else {
    content.mutable_inputs()->Add(tail_.end() - static_cast<ptrdiff_t>(fold_.sequence() - durable_), tail_.end());
  }
  journal::Entry entry;
  entry.set_from(durable_);
  entry.set_to(fold_.sequence());
  entry.set_content(pack(content));
  entry.set_compacts(compacts);
  entry.set_needs_no_mark(last_write_ <= durable_);
  return entry;
}

}  // namespace baton::sim
