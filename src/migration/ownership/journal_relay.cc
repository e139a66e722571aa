// Holds a process's entries until the store can take them, and the store's answers until they are marked.
#include "migration/ownership/journal_relay.h"

namespace baton::migration {
namespace {

uint64_t unmarked_end_of(const journal::Entry& entry) {
  return entry.needs_no_mark() ? entry.to() : 0;
}

}  // namespace

void JournalRelay::on_vm_event(const vm::Event& event) {
  if (event.has_append()) {
    held_append_ = event.append();
    unmarked_up_to_ = unmarked_end_of(event.append().entry());
  }
  if (!event.has_found() && !event.has_running()) return;
  const vm::Standing& standing = event.has_found() ? event.found() : event.running();
  epoch_ = standing.epoch();
  if (standing.has_arrival()) arrival_ = standing.arrival();
}

void JournalRelay::on_vm_exit() {
  epoch_ = unmarked_up_to_ = 0;
  arrival_.reset();
  held_append_.reset();
  drop_answer();
}

void JournalRelay::on_appended(const journal::Appended& appended, const cluster::VmRecord* record, Actions& actions) {
  // Neither confirms anything.
  if (!appended.owner() || appended.may_have_shrunk()) {
    drop_answer();
    *actions.to_vm({}).mutable_appended() = appended;
  } else if (record && appended.epoch() == epoch_ && !held_answer_) {
    hold(appended, *record, unmarked_up_to_);
  }
}

void JournalRelay::drop_answer() {
  held_answer_.reset();
  mark_.abandon();
}

void JournalRelay::hold(journal::Appended appended, const cluster::VmRecord& record, uint64_t unmarked_up_to) {
  if (appended.length() > unmarked_up_to) mark_.aim_at({vm_, record}, appended.length());
  held_answer_ = std::move(appended);
}

void JournalRelay::on_recovery(const cluster::ChangeReply& reply, vm::Start& start) {
  *start.mutable_journal() = reply.journal();
}

void JournalRelay::on_claim(cluster::Change& claim) const {
  if (arrival_) *claim.mutable_arrival() = *arrival_;
}

// The claim wrote it, and no append is answered for it.
void JournalRelay::on_arrival_stored(const cluster::VmRecord& record) {
  const journal::Entry arrival = *std::exchange(arrival_, {});
  journal::Appended appended;
  appended.set_epoch(epoch_);
  appended.set_owner(true);
  appended.set_length(arrival.to());
  hold(std::move(appended), record, unmarked_end_of(arrival));
}

Time JournalRelay::advance(Time now, const cluster::VmRecord* record, bool attached, Actions& actions) {
  if (!record) drop_answer();
  if (record && arrival_ && !held_answer_) on_arrival_stored(*record);
  const Time due = mark_.advance(now);
  if (held_answer_ && mark_.is_reached()) {
    // An append that starts any earlier could only be refused.
    if (held_append_ && held_append_->entry().from() < held_answer_->length()) held_append_.reset();
    *actions.to_vm({}).mutable_appended() = *std::exchange(held_answer_, {});
    if (arrival_) return now;
  }
  if (record && attached && held_append_ && !held_answer_)
    actions.add(action::ToJournal{*std::exchange(held_append_, {})});
  return due;
}

}  // namespace baton::migration
