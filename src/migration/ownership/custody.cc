// How custody takes in events and talks to the store. custody_rules.cc decides what follows from them.
#include "migration/ownership/custody.h"

#include "base/check.h"
#include "hypervisor/backends.h"
#include "migration/ending.h"
#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"

namespace baton::migration {
namespace {

// A request that has had no effect is repeated this often: its outcome was unknown, or a view of it was lost.
constexpr Duration kRequestAgain = 700ms;

// After a failed start is recorded, a controller has this long to give the VM to another host before this one retries.
constexpr Duration kTimeToReassign = 2s;

// The migration's deadline runs meanwhile, and must leave time for another destination.
constexpr Duration kTurnWaitsForStorage = 5s;

bool same_request(const cluster::Change& one, const cluster::Change& other) {
  return one.kind() == other.kind() && one.attempt() == other.attempt() && one.epoch() == other.epoch() &&
         one.tightenings() == other.tightenings();
}

}  // namespace

Custody::Custody(const HostFacts& host, storage::Registry& registry, const VmName& vm, bool adopted)
    : host_(host),
      claim_(registry, vm, adopted),
      marker_(registry, vm),
      process_(adopted ? Process::kSilent : Process::kNone),
      journal_(registry, vm) {}

void Custody::on_view(Time now, const cluster::RecordView& view) {
  if (view.revision() == view_.revision()) {
    view_.set_start_held(view.start_held());
    if (view.record().attempt().cancel() && record().has_attempt())
      view_.mutable_record()->mutable_attempt()->set_cancel(true);
  }
  view_.set_pause_held(view.pause_held());
  if (view.revision() <= view_.revision()) return;
  const bool new_epoch = view.record().epoch() != record().epoch();
  // A new VM of the same name may count its epochs and attempts from lower down.
  if (view.record().id() != record().id() && !has_process()) {
    newest_epoch_started_ = joined_ = withheld_ = reinstated_ = 0;
    checkpoints_deleted_ = false;
  }
  view_ = view;
  if (view.has_record() && (process_ != Process::kHeld || record().id() == standing_.identity().vm_id()))
    last_policy_.emplace(record().id(), record().policy());
  if (new_epoch && is_down_after_failed_start(record())) no_start_before_ = now + kTimeToReassign;
  confirmed_ = false;
  const cluster::Attempt& attempt = record().attempt();
  // It rests on what the source says of its clock, which may be too much for a Time to hold.
  constexpr int64_t kFarthestMs = int64_t{1} << 41;
  const std::chrono::milliseconds started{std::clamp(attempt.started_on_source_ms(), -kFarthestMs, kFarthestMs)};
  queue_left_at_ = attempt.has_started_on_source_ms() ? Time{started} : now - from_ms(view.migration_age_ms());
}

void Custody::on_reply(Time now, const cluster::ChangeReply& reply) {
  on_view(now, reply.view());
  if (reply.view().revision() >= view_.revision()) confirmed_ = true;
  if (reply.change().kind() == Change::LOOK) wants_look_ = false;
  if (reply.change().kind() != Change::RECOVER || recovering_ != reply.change().epoch()) return;
  recovering_.reset();
  requested_.reset();
  const cluster::VmRecord& answered = reply.view().record();
  const bool current = record().epoch() == answered.epoch() && answered.epoch() > newest_epoch_started_;
  if (has_process() || !current || !recovered(answered, host_.name, host_.run, reply.change())) return;
  vm::Start& start = next_start_.emplace();
  *start.mutable_spec() = record().spec();
  JournalRelay::on_recovery(reply, start);
  *start.mutable_identity() = identity();
  start.set_epoch(record().epoch());
  start.set_first_boot(record().epoch() == record().first_epoch() + 1);
  claim_.on_process(holder(record().epoch(), 0));
  note_disks();
  if (hypervisor::has_journal(record().spec()))
    claim_.on_journal(record(), reply.journal().empty() ? 0 : reply.journal().rbegin()->to());
}

void Custody::on_appended(const journal::Appended& appended, Actions& actions) {
  if (has_process()) journal_.on_appended(appended, record_for_journal(), actions);
}

void Custody::on_attached(bool listed) {
  requested_.reset();
  wants_look_ |= !listed;
}

void Custody::forget_record() {
  view_.Clear();
  confirmed_ = false;
  recovering_.reset();
  abandon_start();
  found_pause_ = {};
  take_back_at_ = {0, kNever};
  journal_.drop_answer();
  // A restored store gives out epochs and attempts' numbers again.
  newest_epoch_started_ = failed_epoch_ = joined_ = withheld_ = reinstated_ = 0;
  take_off_list();
}

void Custody::take_off_list() {
  unrecorded_ = asked_to_describe_ = false;
  description_.reset();
}

void Custody::on_vm_event(Time now, const vm::Event& event, Actions& actions) {
  if (process_ == Process::kSpent || process_ == Process::kDying) return;
  if (event.has_never_ran() || event.has_powered_off()) return on_guest_gone(event, actions);
  if (event.has_found() || event.has_running()) {
    if (event.has_found()) on_found(now, event.found(), actions);
    // A real guest's process suspends it of its own accord; see qemu/claims/claim_watch.h.
    if (runs() && !standing_.suspended() && (event.found().suspended() || event.running().suspended()))
      claim_.on_overtaken();
    renounced_ = std::max(renounced_, standing_.gave_up_to());
    standing_ = event.has_found() ? event.found() : event.running();
    process_ = Process::kHeld;
    failed_starts_ = 0;
    trouble_.clear();
    asked_to_describe_ = false;
  }
  if (event.has_pong() || event.has_found()) unresponsive_ = false;
  if (event.has_identified()) identified_ = event.identified();
  if (event.has_described() && unrecorded_) description_ = event.described();
  if (event.has_gave_up()) standing_.set_gave_up_to(event.attempt());
  if (event.has_renounced()) renounced_ = std::max(renounced_, event.attempt());
  journal_.on_vm_event(event);
  if (event.has_hung() && !event.faulty_devices().empty()) {
    actions.note("device_hung", name_devices({event.faulty_devices().begin(), event.faulty_devices().end()}));
  }
  if (event.has_failed()) {
    trouble_ = event.failed();
    actions.note("process_failed", trouble_);
  }
  if (source_ && source_->attempt().is(event.attempt())) source_->on_vm_event(now, event, actions);
  if (destination_) destination_->on_vm_event(event, actions);
}

void Custody::on_found(Time now, const vm::Standing& standing, Actions& actions) {
  if (process_ == Process::kSilent && standing.paused_for_us() != 0)
    found_pause_ = {.attempt = standing.gave_up_to(), .began = now - from_us(standing.paused_for_us())};
  // The storage is not that of another cluster's VM.
  if (host_.cluster.is(standing.identity().cluster_id())) recognize(standing);
  if (process_ == Process::kSilent) return actions.note(standing.gave_up_to() ? "adopted_given_up" : "adopted");
  // Its channel closed, so whatever it was told and has not answered must be said again.
  actions.note(standing.gave_up_to() ? "redialled_given_up" : "redialled");
  renouncing_ = reinstated_ = 0;
  presses_power_button_.reset();
  if (source_) source_->on_redialled(now, standing, actions);
}

void Custody::on_guest_gone(const vm::Event& event, Actions& actions) {
  recognize(event.has_never_ran() ? event.never_ran() : event.powered_off());
  process_ = Process::kSpent;
  take_off_list();
  lose_attempt(actions);
  if (event.has_never_ran()) return record_never_ran(event.attempt());
  actions.note("guest_powered_off");
  powered_off_ = event.powered_off();
  record_powered_off(powered_off_->obeyed_button());
}

void Custody::record_powered_off(bool obeyed_button) {
  claims::End end;
  end.set_powered_off(true);
  end.set_obeyed_button(obeyed_button);
  claim_.record_end(end);
}

void Custody::record_never_ran(uint64_t attempt) {
  never_ran_ = attempt;
  claims::End end;
  end.set_never_ran(true);
  claim_.record_end(end);
}

void Custody::on_vm_exit(Time now, Actions& actions) {
  if (process_ == Process::kSilent && !trouble_.empty()) {
    no_start_before_ = now + 250ms * (1 << std::min(failed_starts_++, 3U));
    failed_epoch_ = newest_epoch_started_;
    journal_is_old_ = false;
  }
  if (process_ != Process::kDying) actions.note("process_lost", trouble_);
  if (process_ == Process::kDying && host_.name.is(record().owner()) && is_asked_to_shut_down(record()))
    actions.note("shut_down");
  lose_attempt(actions);
  // One death without a word may be chance, so only the next is backed off from.
  if (process_ == Process::kSilent && newest_epoch_started_ != 0 && trouble_.empty()) {
    trouble_ = "its process died as it started; check the host's memory";
  }
  if (process_ == Process::kSilent && newest_epoch_started_ != 0 && !power_is_cut_) {
    claims::End end;
    end.set_never_ran(true);
    claim_.record_end(end);
  }
  process_ = Process::kNone;
  if (std::exchange(power_is_cut_, false)) record_powered_off();
  claim_.on_process_ended();
  standing_.Clear();
  identified_.reset();
  take_off_list();
  renouncing_ = renounced_ = 0;
  presses_power_button_.reset();
  unresponsive_ = false;
  journal_.on_vm_exit();
}

void Custody::lose_attempt(Actions& actions) {
  if (source_) source_->on_process_lost(actions);
  if (source_ && !source_->granted()) withhold_grant();
  if (destination_) destination_->on_process_lost(trouble_, actions);
  end_attempt(actions);
}

// Rule 3. Every grant goes through the agent that began the attempt, so that agent can promise in its process's place.
// The destination's copy will then never run, and nothing need wait for that host to say so.
void Custody::withhold_grant() {
  withheld_ = source_->attempt().value;
  if (source_->wants_claim()) claim_.record_no_grant(source_->receiver());
}

bool Custody::grant_is_withheld() const {
  return withheld_ != 0 && record_holds(AttemptNumber{withheld_}) && host_.run.is(record().attempt().source_run());
}

cluster::Change Custody::settle_attempt() const {
  const bool may_close = grant_is_withheld() && record().attempt().state() != cluster::Attempt::ASKED;
  return change(may_close ? Change::CLOSE : Change::ASK, record().attempt().number());
}

void Custody::end_attempt(Actions& actions) {
  if (destination_ && destination_->never_ran()) record_never_ran(destination_->attempt().value);
  if (source_) ending_ = source_->ending();
  const bool has_failed = source_ && (!source_->granted() || !record_holds(source_->attempt()));
  if (has_failed && host_.name.is(record().owner())) claim_.discard_draft_of(source_->receiver());
  if (destination_) ending_ = destination_->ending();
  // One that failed before the grant has said so itself.
  if (destination_ || (source_ && source_->granted())) actions.add(action::Entered{v1::PHASE_CLEANUP});
  source_.reset();
  destination_.reset();
}

Time Custody::advance(Time now, const Flow& flow, Actions& actions) {
  BATON_CHECK(!source_ || !destination_);
  BATON_CHECK(has_process() || (!source_ && !destination_));
  const Time attempt_due = advance_attempt(now, flow, actions);
  const bool had_attempt = source_ || destination_;
  wants_to_resume_ = wants_to_start_ = wants_claim_back_ = false;
  Wish wish = reconcile(now, actions);
  follow_power_button(actions);
  if (!wish) wish = release(actions);
  Time claim_due = advance_claim(now, actions);
  // The VM must not be listed as running meanwhile.
  if (wish && wish->kind() == Change::POWERED_OFF && awaits_claim(*wish) && !claim_.obstacle().why().empty())
    wish = change(Change::STOPPED, 0);
  if (wish && awaits_claim(*wish)) wish = notice_of(*wish);
  claim_due = std::min(claim_due, advance_mark(now, wish));
  if (!wish) wish = report_start();
  if (!wish && wants_look_) wish = change(Change::LOOK, 0);

  // A destination runs before the record says so, and the journal would refuse it until then.
  const Time journal_due = journal_.advance(now, record_for_journal(), host_.attached, actions);

  const bool attempt_began = !had_attempt && (source_ || destination_);
  const Time start_due = !has_process() && now < no_start_before_ ? no_start_before_ : kNever;
  const Time take_back_due = given_up() && now < take_back_at_.second ? take_back_at_.second : kNever;
  return std::min({attempt_began ? now : attempt_due, request(now, wish, actions), start_due, claim_due, journal_due,
                   take_back_due});
}

Time Custody::advance_attempt(Time now, const Flow& flow, Actions& actions) {
  Time due = kNever;
  if (source_) {
    const bool open = record_holds(source_->attempt());
    open ? source_->on_record(record().attempt(), view_.pause_held(), actions)
         : source_->on_record_closed(now, actions);
    const bool storage_works = !claim_.is_checking() || claim_.has_heard_lately(now);
    const bool is_shared = source_->wants_claim() && claim_.shares_with(successor()) && storage_works;
    source_->on_claim(is_shared ? std::optional{claim_.number()} : std::nullopt, claim_.obstacle().why());
    due = source_->advance(now, flow, actions);
    if (source_->granted() && !open && owns()) source_->on_refused(now);
    const bool is_stuck = unresponsive_ && source_->awaits_last_answer();
    if (is_stuck) {
      source_->on_process_hung(actions);
      withhold_grant();
    }
    if (is_stuck || source_->over() || (source_->granted() && !open)) end_attempt(actions);
  }
  if (destination_) due = advance_destination(now, actions);

  const bool settled = !has_process() || (process_ == Process::kHeld && standing_.gave_up_to() == 0);
  if (owes_over_ && !source_ && !destination_ && settled) {
    owes_over_ = false;
    actions.add(action::Over{ending_ ? ending_->tally() : v1::Tally{}});
  }
  return due;
}

Time Custody::advance_destination(Time now, Actions& actions) {
  const bool open = record_holds(destination_->attempt());
  const bool is_asked = !open || record().attempt().state() == cluster::Attempt::ASKED;
  if (is_asked) {
    // Rule 5: a destination that is asked and holds no grant refuses.
    destination_->drop(failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, "no grant arrived from the source"),
                       actions);
  }
  if (open) destination_->on_record(record().attempt(), actions);
  destination_->on_claim(claim_.receiver(), claim_.obstacle().why(), actions);
  if (claim_.holds_alone()) destination_->on_claimed(actions);
  // Its source takes the claim only once it has asked.
  if (is_asked && claim_.is_shut_out())
    destination_->drop_for_storage("too late with its claim, which the source has taken", actions);
  if (needs_storage_soon() && claim_.stays_unready(now, kTurnWaitsForStorage))
    destination_->drop_for_storage(claim_.obstacle().why(), actions);
  const Time due = destination_->advance(now, actions);
  if (destination_->ending() && process_ == Process::kIncoming) {
    process_ = Process::kSpent;
    if (!destination_->never_ran() || !destination_->had_finish()) kill({}, actions);
  }
  // Only the death of its process ends a destination that has told it to run, and on_vm_exit deals with that.
  if (destination_->ending() || (!open && process_ == Process::kHeld)) end_attempt(actions);
  return due;
}

Time Custody::request(Time now, const Wish& wish, Actions& actions) {
  if (!wish || !host_.attached) {
    requested_.reset();
    return kNever;
  }
  if (!requested_ || !same_request(*requested_, *wish) || now >= request_again_at_) {
    requested_ = wish;
    request_again_at_ = now + std::max<Duration>(kRequestAgain, 4 * host_.tick);
    actions.add(action::ToStore{*wish});
  }
  return request_again_at_;
}

const cluster::VmRecord* Custody::record_for_journal() const {
  if (!owns() || !claim_.holds()) return nullptr;
  // A write is marked under the record's branch, which the report of the start has yet to raise.
  const bool awaits_branch = record().running_run() == 0 && record().journal_branch() < claim_.journal_branch();
  return awaits_branch ? nullptr : &record();
}

cluster::Change Custody::change(Change::Kind kind, uint64_t attempt) const {
  Change change;
  change.set_kind(kind);
  change.set_attempt(attempt);
  if (kind == Change::REMOVE || kind == Change::STOPPED || kind == Change::POWERED_OFF)
    change.set_epoch(record().epoch());
  if (kind == Change::STOPPED && powered_off_ && record_describes(*powered_off_)) {
    change.set_guest_powered_off(powered_off_->epoch() == record().epoch());
    change.set_obeyed_button(change.guest_powered_off() && powered_off_->obeyed_button());
  }
  if (kind == Change::STARTED || kind == Change::CLAIM || (kind == Change::RELEASE && owns())) {
    change.set_epoch(standing_.epoch());
    change.set_started_from(standing_.from());
  }
  if (kind == Change::STARTED && record().running_run() == 0) change.set_journal_branch(claim_.journal_branch());
  if (kind == Change::HEARD) change.set_tightenings(record().attempt().tightenings());
  if (kind == Change::CLAIM) journal_.on_claim(change);
  if (kind == Change::CLAIM && destination_) {
    change.mutable_ending()->set_destination_pause_us(to_us(destination_->pause()));
    change.mutable_ending()->set_claimed_guest_lost_us(to_us(destination_->guest_lost()));
    change.mutable_ending()->set_longest_possible_pause_us(to_us(destination_->longest_possible_pause()));
  }
  const bool may_fail_it = kind == Change::CLOSE || kind == Change::ASK || kind == Change::REFUSE;
  // A release brings the tally.
  if (!may_fail_it && kind != Change::RELEASE) return change;
  if (ending_ && attempt == joined_) {
    *change.mutable_ending() = *ending_;
  } else if (kind == Change::RELEASE && attempt == found_pause_.attempt && found_pause_.length > 0s) {
    v1::Tally& tally = *change.mutable_ending()->mutable_tally() = record().ending().tally();
    tally.set_pause_us(to_us(found_pause_.length));
    tally.set_guest_lost_us(std::max(tally.guest_lost_us(), record().ending().claimed_guest_lost_us()));
  }
  if (may_fail_it && !change.ending().has_failure()) {
    const bool lost_process = kind == Change::ASK && host_.run.is(record().attempt().source_run());
    const char* what = lost_process ? " has lost the VM's process" : " restarted during the attempt";
    change.mutable_ending()->MergeFrom(
        failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, "host " + host_.name.value + what));
    change.mutable_ending()->set_blameless(kind != Change::REFUSE);
  }
  if (kind == Change::REFUSE && attempt == never_ran_) change.mutable_ending()->set_never_granted(true);
  return change;
}

bool Custody::owns() const {
  return process_ == Process::kHeld && record_describes_process() && host_.name.is(record().owner()) &&
         record().epoch() == standing_.epoch();
}

bool Custody::record_describes(const vm::Standing& process) const {
  return view_.has_record() && host_.cluster.is(process.identity().cluster_id()) &&
         describes(record(), host_.name.value, bare_copy_of(process));
}

vm::Identity Custody::identity() const {
  vm::Identity identity;
  identity.set_cluster_id(host_.cluster.value);
  identity.set_vm_id(record().id());
  identity.set_lineage(record().lineage());
  *identity.mutable_forebears() = record().forebears();
  return identity;
}

cluster::Copy Custody::bare_copy_of(const vm::Standing& process) {
  cluster::Copy copy;
  copy.set_vm_id(process.identity().vm_id());
  copy.set_lineage(process.identity().lineage());
  copy.set_epoch(process.epoch());
  return copy;
}

bool Custody::is_listed() const {
  if (description_ || (has_process() && view_.predates_restore())) return true;
  // One that has yet to answer may be any copy of the VM.
  if (process_ == Process::kSilent) return newest_epoch_started_ == 0 && !names_host(record(), host_.name);
  return process_ == Process::kHeld && (unrecorded_ || !view_.has_record());
}

cluster::Copy Custody::copy() const {
  cluster::Copy copy = bare_copy();
  copy.set_silent(!description_);
  if (!description_) return copy;
  copy.set_cluster_id(standing_.identity().cluster_id());
  copy.set_given_up(given_up());
  *copy.mutable_forebears() = standing_.identity().forebears();
  copy.set_newest_attempt(description_->newest_attempt());
  *copy.mutable_spec() = description_->spec();
  if (last_policy_ && last_policy_->first == copy.vm_id()) *copy.mutable_policy() = last_policy_->second;
  if (view_.predates_restore()) *copy.mutable_snapshot() = description_->snapshot();
  return copy;
}

bool Custody::at_rest() const {
  return owns() && standing_.gave_up_to() == 0 && !record().has_attempt();
}

bool Custody::finished() const {
  return !has_process() && !owes_over_ && claim_.settled() && !names_host(record(), host_.name);
}

}  // namespace baton::migration
