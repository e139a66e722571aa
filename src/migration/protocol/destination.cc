// Nothing that a source sends is trusted: a frame out of place drops the copy, and harms nothing else.
#include "migration/protocol/destination.h"

#include <fmt/core.h>

#include "base/check.h"
#include "hypervisor/backends.h"
#include "hypervisor/peer_messages.h"
#include "hypervisor/shape.h"
#include "migration/ending.h"

namespace baton::migration {
namespace {

// The VM's process is given a sixth of the deadline to answer a ping, within these bounds.
constexpr Duration kShortestSilence = 5s;
constexpr Duration kLongestSilence = 30s;
constexpr uint32_t kLooksInASilence = 5;
// So that a source cannot silence the others by asking for one turn after another.
constexpr int kMostBudgetsOfQuiet = 8;
// A source needs the same storage to resume, so a slow claim is waited for. By this time a dead source's link is down.
constexpr Duration kGrantWaitsForStorage = 5s;

}  // namespace

Destination::Destination(const HostFacts& host, const cluster::VmRecord& record)
    : host_(host),
      attempt_(record.attempt().number()),
      lineage_(record.lineage()),
      source_(record.owner()),
      stop_time_(hypervisor::stop_time(record.spec())),
      time_to_pin_(hypervisor::time_to_pin(record.spec())),
      is_real_guest_(hypervisor::is_real_guest(record.spec())),
      arrivals_(record.spec(), host.largest_device_window, host.tick),
      responder_(attempt_.value, arrivals_.devices()),
      legacy_(arrivals_.devices()) {}

void Destination::on_record(const cluster::Attempt& attempt, Actions& actions) {
  deadline_ = from_ms(attempt.settings().deadline_ms());
  pause_budget_ = from_ms(attempt.settings().pause_budget_ms());
  largest_budget_ = std::max(largest_budget_, pause_budget_);
  // The source may be cut off from its controller. Once it has heard `prepared` it may have given up, and a refusal
  // would only make the pause longer.
  if (attempt.cancel() && stage_ < Stage::kPrepared) {
    drop(failed_ending(v1::REASON_CANCELLED, Retry::kUseless, "an operator cancelled it"), actions);
  }
}

// A VM that arrived on a host which cannot use the storage could confirm none of its guest's writes.
void Destination::on_claim(const claims::Holder* receiver, const std::string& obstacle, Actions& actions) {
  claim_obstacle_ = obstacle;
  if (accept_) return;
  if (receiver) {
    accept_.emplace().set_claim_token(receiver->token());
    accept_->set_registration(receiver->registration());
  } else if (!obstacle.empty()) {
    drop_for_storage(obstacle, actions);
  }
}

// The process may have died or hung since it verified the state. Once it was told to run, nobody could tell which came
// first, and the guest would have to restart.
void Destination::on_claimed(Actions& actions) {
  if (stage_ != Stage::kClaiming) return;
  stage_ = Stage::kProbing;
  ping(actions);
}

void Destination::drop_for_storage(const std::string& obstacle, Actions& actions) {
  drop_unless_started(
      failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, fmt::format("{} was {}", host_.name.value, obstacle),
                    "check that host's --storage-dir"),
      actions);
}

void Destination::on_link_up(uint32_t version) {
  dialect_ = dialect_of(host_.spec.protocol(), version);
}

void Destination::on_link_down(Time now, const std::string& why, LinkFailure failure, Actions& actions) {
  lost_source_ = stage_ >= Stage::kClaiming;
  if (failure != LinkFailure::kBroken || !can_resume()) return drop_for_lost_link(why, actions);
  interruption_ = Interruption{now, why};
  cancel_turn(actions);
  actions.add(action::Revoke{});
}

// No pause will follow, so the process is to give back the real-time priority that it took for one.
void Destination::cancel_turn(Actions& actions) {
  if (std::exchange(turn_, std::nullopt)) actions.to_vm(attempt_).mutable_stand_down();
}

// Admitting the new link revokes the old one, and waits for any landing that is under way. So the counts are final
// before they are sent, and no old copy of a page can land after a newer one.
void Destination::resume(const peer::Resume& resume, Actions& actions) {
  resumes_ = resume.number();
  interruption_.reset();
  cancel_turn(actions);
  actions.add(action::Admit{});
  peer::Resumed& resumed = *actions.to_peer(attempt_).mutable_resumed();
  resumed.set_number(resumes_);
  resumed.mutable_chunks()->Assign(arrivals_.by_channel().begin(), arrivals_.by_channel().end());
  *actions.to_peer(attempt_).mutable_loading() = arrivals_.progress();
}

void Destination::drop_for_lost_link(const std::string& why, Actions& actions) {
  drop(failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp,
                     fmt::format("the link from {} went down: {}", source_.value, why),
                     "check that host and the network to it"),
       actions);
}

void Destination::on_frame(const peer::Frame& frame, uint32_t channel, Actions& actions) {
  if (frame.has_offer()) {
    if (stage_ >= Stage::kReceiving) return;
    resumable_ = frame.offer().resumable() && dialect_ == Dialect::kReusable;
    claims_first_ = is_real_guest_ && frame.offer().allows_claiming_first();
    source_writes_claims_ = claims_first_ || frame.offer().lineage() != 0;
    return;
  }
  if (frame.has_resume() && accepts(frame.resume())) return resume(frame.resume(), actions);
  if (frame.has_grant()) return on_grant(frame.grant(), actions);
  if (frame.has_abort()) return drop(ending_of(frame.abort()), actions);
  if (frame.has_turn_over()) return cancel_turn(actions);
  if (stage_ >= Stage::kClaiming || (stage_ == Stage::kReceiving && take_frame(frame, channel, actions))) return;
  // Padding may trail the last of the state on another channel.
  if (frame.has_chunk() && is_padding(frame.chunk())) return;
  const std::string what = fmt::format("{} sent a frame of kind {} that is out of place or out of bounds",
                                       source_.value, static_cast<int>(frame.kind_case()));
  actions.note("protocol_error", what);
  drop(failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, what), actions);
}

bool Destination::take_frame(const peer::Frame& frame, uint32_t channel, Actions& actions) {
  const bool reusable = dialect_ == Dialect::kReusable;
  switch (frame.kind_case()) {
    case peer::Frame::kChunk:
      return arrivals_.on_chunk(frame.chunk(), channel) && (!finish_ || arrivals_.consistent_with(*finish_));
    case peer::Frame::kRequest: {
      const peer::Request& request = frame.request();
      arrivals_.on_question(request.device(), request.offset());
      return reusable && responder_.on_request({frame.attempt(), request.device(), request.number(), request.offset()});
    }
    case peer::Frame::kMarker:
      return !reusable && legacy_.on_marker(frame.marker().device(), frame.marker().offset());
    case peer::Frame::kTurnRequest:
      turn_ = Turn{frame.turn_request()};
      asked_for_a_turn_ = true;
      shared_claim_ = frame.turn_request().shared_claim();
      ++catching_up_;
      actions.to_vm(attempt_).mutable_catch_up();
      return true;
    case peer::Frame::kFinish:
      if (finish_ || !arrivals_.consistent_with(frame.finish())) return false;
      finish_ = frame.finish();
      actions.add(action::Entered{v1::PHASE_PAUSED});
      return true;
    default:
      return false;
  }
}

void Destination::on_vm_event(const vm::Event& event, Actions& actions) {
  if (stage_ == Stage::kDropped) return;
  silent_looks_ = 0;
  if (event.has_receiving() && stage_ == Stage::kLaunching) stage_ = Stage::kReady;
  if (event.has_receiving()) takes_guest_pages_ = event.sharing().guest_pages() > 0;
  if (event.has_loading()) on_loading(event.loading(), actions);
  if (event.has_caught_up() && catching_up_ > 0) --catching_up_;
  if (event.has_verified()) on_verified(event.verified(), actions);
  if (event.has_pong() && --unanswered_pings_ == 0 && stage_ == Stage::kProbing) run(actions);
  lacked_room_ |= event.lacks_room();
  if (event.corrupt()) {
    actions.note("checksum_mismatch");
    drop(failed_ending(v1::REASON_CHECKSUM, Retry::kMayHelp, event.failed(),
                       event.remedy().empty() ? "check both hosts' memory and network cards" : event.remedy()),
         actions);
  }
  if (event.rejected()) {
    drop(failed_ending(
             v1::REASON_REJECTED, Retry::kMayHelp,
             fmt::format("QEMU on {} would not load the guest's state: {}", host_.name.value, event.failed()),
             "check that both hosts have the same QEMU and firmware, and else their memory; see that agent's log"),
         actions);
  }
  if (event.has_failed() && !event.faulty_devices().empty()) {
    drop(blaming(failed_ending(v1::REASON_DEVICE, Retry::kMayHelp,
                               fmt::format("on {}, {}", host_.name.value, event.failed()), "check that host's devices"),
                 {event.faulty_devices().begin(), event.faulty_devices().end()}),
         actions);
  }
  // Only a process that has run outlives its channel, so `found` stands for a `running` that was lost.
  if ((event.has_running() || event.has_found()) && stage_ == Stage::kStarting) {
    stage_ = Stage::kRunning;
    actions.to_peer(attempt_).mutable_running();
  }
}

void Destination::on_loading(const vm::Loading& loading, Actions& actions) {
  peer::Loading report;
  for (const vm::Loading::Device& device : loading.devices()) {
    arrivals_.on_progress(device.device(), device.taken(), device.loaded());
    responder_.on_loaded(device.device(), device.loaded());
    legacy_.on_loaded(device.device(), device.loaded());
    if (device.has_newest_batch()) legacy_.on_batch(device.device(), device.newest_batch());
    peer::Loading::Device& entry = *report.add_devices();
    entry.set_device(device.device());
    entry.set_taken(device.taken());
    entry.set_loaded(device.loaded());
    entry.set_bulk_bytes(device.bulk_bytes());
    entry.set_bulk_us(device.bulk_us());
  }
  // Once everything has landed, the source needs to hear only of devices that are slow to load it.
  const bool behind =
      std::ranges::any_of(report.devices(), [](const auto& device) { return device.loaded() < device.taken(); });
  if (stage_ == Stage::kReceiving || (stage_ == Stage::kVerifying && behind)) {
    *actions.to_peer(attempt_).mutable_loading() = std::move(report);
  }
}

void Destination::on_verified(const peer::Seal& seal, Actions& actions) {
  answer(actions);
  if (stage_ != Stage::kVerifying) return;
  if (seal != finish_->seal()) {
    actions.note("checksum_mismatch");
    return drop(failed_ending(v1::REASON_CHECKSUM, Retry::kMayHelp,
                              fmt::format("{} holds state with digest {:016x}, and {} had {:016x}", host_.name.value,
                                          seal.digest(), source_.value, finish_->seal().digest()),
                              "check both hosts' memory and network cards"),
                actions);
  }
  stage_ = Stage::kPrepared;
  *actions.to_peer(attempt_, /*twice=*/true).mutable_prepared() = seal;
}

void Destination::on_grant(const peer::Seal& seal, Actions& actions) {
  if (stage_ == Stage::kRunning) actions.to_peer(attempt_).mutable_running();
  if (stage_ != Stage::kPrepared || seal != finish_->seal()) return;
  stage_ = Stage::kClaiming;
  actions.add(action::Entered{v1::PHASE_HANDOVER});
  if (!is_real_guest_) return run(actions);
  if (!claims_first_) on_claimed(actions);
}

// If the source may have died, this copy may be the only one, and is kept for as long as the storage takes.
Time Destination::watch_takeover(Time now, Actions& actions) {
  if (!is_real_guest_ || stage_ < Stage::kClaiming || stage_ > Stage::kStarting || lost_source_) return kNever;
  running_due_ = std::min(running_due_, now + kGrantWaitsForStorage);
  if (now < running_due_) return running_due_;
  if (stage_ == Stage::kClaiming && !claim_obstacle_.empty()) drop_for_storage(claim_obstacle_, actions);
  // QEMU may be refusing to use the guest's disks. Only the process can tell that it has never run.
  if (stage_ == Stage::kStarting && !std::exchange(told_to_stand_down_, true))
    actions.to_vm(attempt_).mutable_stand_down();
  return kNever;
}

bool Destination::probe_process(Actions& actions) {
  probed_ = true;
  if (unanswered_pings_ > 0) return false;
  if (stage_ == Stage::kReceiving && !in_pause()) ping(actions);
  return true;
}

void Destination::ping(Actions& actions) {
  ++unanswered_pings_;
  actions.to_vm(attempt_).mutable_ping();
}

// The point of no return: once the process has been told to run, only its death lets this host refuse.
void Destination::run(Actions& actions) {
  stage_ = Stage::kStarting;
  told_to_run_ = true;
  *actions.to_vm(attempt_).mutable_run() = finish_->seal();
}

// Claims that are made at once wait for each other at the storage, so a turn lasts until its claim has been made.
std::optional<Destination::TurnWish> Destination::turn_wish() const {
  const bool is_wanted = stage_ == Stage::kReceiving || (claims_first_ && in_pause() && stage_ < Stage::kProbing);
  if (!turn_ || !is_wanted || (catching_up_ > 0 && turn_->kept_until == kNever)) return std::nullopt;
  return TurnWish{turn_->request.number(), from_us(turn_->request.transfer_us()) + claim_time_, pause_budget_,
                  stop_time_};
}

bool Destination::in_pause() const {
  return turn_ && turn_->expires != kNever && !awaits_quiet() && stage_ < Stage::kRunning;
}

std::optional<Time> Destination::quiet_until() const {
  const bool wanted = (in_pause() || awaits_quiet()) && turn_->request.needs_quiet() && stage_ < Stage::kClaiming;
  return wanted && quiet_for_ < kMostBudgetsOfQuiet * pause_budget_ ? std::optional{turn_->expires} : std::nullopt;
}

// Other VMs wait for it, so the record says how long it may last, whatever the source asks for.
Duration Destination::length_of_turn() const {
  return std::min(from_us(turn_->request.budget_us()), pause_budget_ + host_.tick);
}

// What another source sent before it heard `Quiet` could arrive just ahead of the grant, where no ping would meet it.
// The guest runs while that is waited for. The wait has a limit, since that source may be dead.
void Destination::on_turn(Time now, Duration queue, Actions& actions) {
  if (!turn_) return;
  turn_->queue = queue;
  turn_->stand_down_at = kNever;
  if (std::exchange(turn_->stood_down, false)) {
    turn_->kept_until = now + std::min(length_of_turn(), kLongestHold);
    ++catching_up_;
    actions.to_vm(attempt_).mutable_catch_up();
    return;
  }
  turn_->held_until = now + std::min(length_of_turn(), kLongestHold);
  turn_->expires = turn_->held_until + length_of_turn();
  if (queue == Duration::zero() || !quiet_until()) tell_turn(now, actions);
}

void Destination::on_quiet(Time now, Actions& actions) {
  if (awaits_quiet()) tell_turn(now, actions);
}

// A process takes real-time priority when it catches up. It should not have that through a long wait, and must have it
// again before the source hears of the turn. One that is slow to answer goes to the back of the line.
Time Destination::wait_in_line(Time now, Actions& actions) {
  if (!turn_wish() || turn_->expires != kNever || turn_->stood_down) return kNever;
  if (turn_->kept_until != kNever) {
    if (catching_up_ > 0 && now < turn_->kept_until) return turn_->kept_until;
    turn_->kept_until = kNever;
    if (catching_up_ == 0) on_turn(now, turn_->queue, actions);
    return kNever;
  }
  turn_->stand_down_at = std::min(turn_->stand_down_at, now + host_.tick);
  if (now < turn_->stand_down_at) return turn_->stand_down_at;
  turn_->stood_down = true;
  actions.to_vm(attempt_).mutable_stand_down();
  return kNever;
}

void Destination::tell_turn(Time now, Actions& actions) {
  turn_->held_until = kNever;
  turn_->expires = now + length_of_turn();
  peer::Turn& turn = *actions.to_peer(attempt_).mutable_turn();
  turn.set_number(turn_->request.number());
  turn.set_queue_us(to_us(turn_->queue));
  turn.set_lateness_us(to_us(host_.stall));
  turn.set_claim_us(to_us(claim_time_));
}

// The source measures it too, but forgets it if its agent restarts.
void Destination::measure_pause(Time now) {
  if (finish_ && !paused_at_) paused_at_ = now - from_us(std::min(finish_->paused_for_us(), to_us(largest_budget_)));
  if (stage_ == Stage::kRunning && !pause_) pause_ = now - paused_at_.value_or(now);
}

void Destination::check_invariants() const {
  const auto is_from = [this](Stage first) { return stage_ >= first && stage_ <= Stage::kRunning; };
  BATON_CHECK(!is_from(Stage::kReceiving) || (dialect_ && accept_));
  BATON_CHECK(!is_from(Stage::kVerifying) || finish_);
  BATON_CHECK(ending_ || is_from(Stage::kStarting) == told_to_run_);
  BATON_CHECK((stage_ == Stage::kDropped) == ending_.has_value());
}

Time Destination::advance(Time now, Actions& actions) {
  check_invariants();
  began_ = std::min(began_, now);
  measure_pause(now);
  if (stage_ == Stage::kReady && dialect_ && accept_) {
    stage_ = Stage::kReceiving;
    actions.add(action::Admit{});
    accept_->set_resumable(resumable_);
    accept_->set_claims_first(claims_first_);
    accept_->set_yields_claim(claims_first_);
    accept_->set_takes_guest_pages(takes_guest_pages_);
    *actions.to_peer(attempt_).mutable_accept() = *accept_;
    actions.add(action::Entered{v1::PHASE_PRECOPY});
  }
  // A source that is alive has ended the attempt by then. This is for one that is not.
  const Time drop_at = interruption_ ? interruption_->since + longest_interruption(deadline_) : kNever;
  if (now >= drop_at) drop_for_lost_link(interruption_->why, actions);
  const Time takeover_due = watch_takeover(now, actions);
  const Time next_look = std::min(watch_process(now, actions), takeover_due);
  answer(actions);
  const Time next_in_line = wait_in_line(now, actions);
  if (turn_ && now >= turn_->held_until) tell_turn(now, actions);
  if (turn_ && now >= turn_->expires) finish_ ? turn_.reset() : cancel_turn(actions);
  quiet_for_ += now - quiet_at_.value_or(now);
  quiet_at_ = quiet_until() ? std::optional{now} : std::nullopt;
  const Time next = std::min(turn_ ? std::min({turn_->held_until, turn_->expires, next_in_line}) : kNever, next_look);
  if (stage_ != Stage::kReceiving) return next;

  // With a legacy peer, loading stands in for the answers that it is not asked for.
  const bool urgent = turn_ || finish_ || dialect_ != Dialect::kReusable;
  if (vm::Load load; arrivals_.take_news(now, urgent, load)) *actions.to_vm(attempt_).mutable_load() = std::move(load);
  if (finish_ && arrivals_.complete(*finish_)) {
    stage_ = Stage::kVerifying;
    // What is verified must be what runs.
    actions.add(action::Revoke{});
    *actions.to_vm(attempt_).mutable_verify() = *finish_;
  }
  // An honest source has stopped asking by its deadline.
  if (turn_ && turn_->expires == kNever && now - began_ > deadline_) turn_.reset();
  return std::min({next, arrivals_.news_due(), drop_at});
}

// A process answers a ping while its devices load, so a slow load is no silence. Looks are counted, and not time, so
// that a spell in which the whole host stood still is not held against it.
Time Destination::watch_process(Time now, Actions& actions) {
  if (stage_ >= Stage::kStarting) return kNever;
  if (now < next_look_) return next_look_;
  const Duration longest = is_real_guest_ ? hypervisor::kLongestSilenceOfQemu : kLongestSilence;
  const Duration patience =
      std::clamp(deadline_ / 6, kShortestSilence, longest) + (stage_ == Stage::kLaunching ? time_to_pin_ : 0s);
  next_look_ = now + patience / kLooksInASilence;
  // The first look after an event finds that event.
  if (++silent_looks_ == 2) ping(actions);
  if (silent_looks_ < 2 + kLooksInASilence) return next_look_;
  drop_unless_started(
      failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp,
                    fmt::format("the VM's process on {} did not answer for {}", host_.name.value, to_string(patience)),
                    "check that host"),
      actions);
  return kNever;
}

void Destination::answer(Actions& actions) {
  if (stage_ != Stage::kReceiving && stage_ != Stage::kVerifying) return;
  for (const switchover::Request& request : responder_.take_answers()) {
    peer::Request& ack = *actions.to_peer(attempt_).mutable_ack();
    ack.set_device(request.device);
    ack.set_number(request.number);
    ack.set_offset(request.offset);
  }
  if (dialect_ == Dialect::kReusable) return;
  if (legacy_.take_acknowledgment()) actions.to_peer(attempt_).mutable_legacy_ack();
  if (dialect_ == Dialect::kLegacy) return;
  if (const auto regrown = legacy_.regrown(); !regrown.empty()) drop(legacy_regrowth_ending(regrown, source_), actions);
}

void Destination::on_process_lost(const std::string& trouble, Actions& actions) {
  // Whatever it did, it does no longer, and it never wrote to the journal.
  if (stage_ != Stage::kDropped) stage_ = std::min(stage_, Stage::kPrepared);
  // One that cannot be started, or finds no room, says so. One that ends without a word was killed.
  const v1::Reason why_not_started = lacked_room_ ? v1::REASON_NO_CAPACITY : v1::REASON_START_FAILED;
  const bool never_started = stage_ < Stage::kReceiving && !trouble.empty();
  drop(failed_ending(never_started ? why_not_started : v1::REASON_PEER_LOST, Retry::kMayHelp,
                     fmt::format("the VM's process on {} ended: {}", host_.name.value,
                                 trouble.empty() ? "it gave no reason" : trouble)),
       actions);
}

void Destination::drop(cluster::Ending ending, Actions& actions) {
  if (stage_ < Stage::kClaiming) drop_unless_started(std::move(ending), actions);
}

void Destination::drop_unless_started(cluster::Ending ending, Actions& actions) {
  if (stage_ >= Stage::kStarting) return;
  stage_ = Stage::kDropped;
  actions.add(action::Revoke{});
  if (dialect_) *actions.to_peer(attempt_).mutable_abort() = abort_of(ending);
  actions.note("copy_dropped", ending.failure().detail());
  ending_ = std::move(ending);
}

}  // namespace baton::migration
