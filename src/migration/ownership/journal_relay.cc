// Holds a process's entries until the store can take them.
#include "migration/ownership/journal_relay.h"

namespace baton::migration {

void JournalRelay::on_vm_event(const vm::Event& event) {
  if (event.has_append()) held_append_ = event.append();
  if (!event.has_found() && !event.has_running()) return;
  const vm::Standing& standing = event.has_found() ? event.found() : event.running();
  epoch_ = standing.epoch();
  if (standing.has_old_arrival()) arrival_ = standing.old_arrival();
}

void JournalRelay::on_recovery(const cluster::ChangeReply& reply, vm::Start& start) {
  *start.mutable_old_journal() = reply.journal();
  start.set_journal_chosen(reply.view().record().journal_chosen());
}

void JournalRelay::on_claim(cluster::Change& claim) const {
  if (arrival_) *claim.mutable_arrival() = *arrival_;
}

void JournalRelay::advance(bool attached, Actions& actions) {
  if (arrival_) {
    // The claim wrote it, so an append that starts any earlier could only be refused.
    const uint64_t length = std::exchange(arrival_, {})->to();
    if (held_append_ && held_append_->entry().from() < length) held_append_.reset();
    journal::Appended& appended = *actions.to_vm({}).mutable_appended();
    appended.set_epoch(epoch_);
    appended.set_owner(true);
    appended.set_length(length);
  }
  if (held_append_ && attached) actions.add(action::ToJournal{*std::exchange(held_append_, {})});
}

}  // namespace baton::migration
