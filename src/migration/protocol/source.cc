// How a source takes in events. source_steps.cc has what it does of its own accord.
#include "migration/protocol/source.h"

#include <fmt/core.h>

#include <functional>
#include <numeric>

#include "hypervisor/backends.h"
#include "hypervisor/peer_messages.h"
#include "hypervisor/shape.h"
#include "migration/allowance.h"
#include "migration/ending.h"
#include "migration/warnings.h"

namespace baton::migration {
namespace {

// A tenant notices each undone pause, so a migration gets this many, ever further apart.
constexpr uint32_t kMaxUndonePauses = 8;
// A path that lets small frames through and no chunks would otherwise be redialled until the deadline.
constexpr uint32_t kMaxFruitlessLinks = 4;

// No pause may outlast the allowance, so the rounds must aim at that if it is less than the budget.
Limits limits_of(const v1::Settings& settings) {
  return {.pause_budget = std::min(from_ms(settings.pause_budget_ms()), guest_allowance(settings)),
          .deadline = from_ms(settings.deadline_ms()),
          .max_throttle_percent = settings.max_throttle_percent(),
          .allowance = guest_allowance(settings)};
}

}  // namespace

Source::Source(const HostFacts& host, const cluster::VmRecord& record, Time queue_left_at)
    : host_(host),
      attempt_(record.attempt().number()),
      lineage_(record.lineage()),
      is_real_guest_(hypervisor::is_real_guest(record.spec())),
      migration_(record.attempt().migration()),
      destination_(record.attempt().destination()),
      state_size_(hypervisor::state_size(record.spec())),
      queue_left_at_(queue_left_at),
      undone_earlier_(record.attempt().earlier().pauses_undone()),
      only_destination_(record.attempt().only_destination()),
      settings_(record.attempt().settings()),
      limits_(limits_of(settings_)),
      devices_(record.spec()),
      convergence_(attempt_, host.seed + std::hash<std::string>{}(migration_), host.tick) {
  receiver_.set_host(destination_.value);
  receiver_.set_run(record.attempt().destination_run());
  receiver_.set_vm_id(record.id());
  receiver_.set_lineage(lineage_);
  receiver_.set_epoch(record.epoch() + 1);
  receiver_.set_arrived_by(attempt_.value);
}

Situation Source::situation(Time now) const {
  // A legacy peer is asked only when all else is ready, so until then what it has loaded stands in for its answer.
  const bool asked_last = readiness_ && readiness_->dialect() == Dialect::kWithLegacyPeer;
  const bool answered = readiness_ && (asked_last ? devices_.waiting().empty() : readiness_->open());
  const bool no_remedy = convergence_.out_of_remedies(limits_);
  return {now, now - queue_left_at_, limits_, flow_, devices_, answered, lateness(), guest_lost(), no_remedy};
}

void Source::on_link_up(uint32_t version) {
  if (readiness_) return;
  readiness_.emplace(attempt_, static_cast<uint32_t>(devices_.all().size()),
                     dialect_of(host_.spec.protocol(), version));
}

void Source::on_link_down(Time now, const std::string& why, LinkFailure failure, Actions& actions) {
  if (failure == LinkFailure::kIncompatible) {
    abandoned_ = true;
    return end(failed_ending(v1::REASON_INCOMPATIBLE, Retry::kMayHelp,
                             fmt::format("the link to {} went down: {}", destination_.value, why),
                             "upgrade the older of the two hosts"),
               actions);
  }
  if (failure == LinkFailure::kRefused || !can_resume()) return end_for_lost_link(why, actions);
  if (!interruption_) return interrupt(now, why, actions);
  // The choice is made only when a dial has just failed. With no controller, no other attempt could be opened.
  const bool has_alternative = !only_destination_ && host_.attached;
  if (has_alternative && now >= interruption_->worth_waiting_until) {
    end_for_lost_link(fmt::format("{}; then {}", interruption_->why, why), actions);
  }
}

void Source::interrupt(Time now, const std::string& why, Actions& actions) {
  const TransferCosts costs{.held = flow_.ordinary_rate.time_for(std::min(flow_.sent, state_size_)),
                            .whole = flow_.ordinary_rate.time_for(state_size_),
                            .until_deadline = due() - now};
  interruption_ = Interruption{now, now + time_worth_waiting(costs), why};
  // The destination forgets the turn too.
  turn_.reset();
  demand_.clear_path_until = {};
  actions.note("transfer_interrupted", why);
}

void Source::on_new_link(Actions& actions) {
  actions.to_peer(attempt_).mutable_resume()->set_number(++resumes_.count);
  readiness_->repeat_unanswered(actions);
}

void Source::on_transfer_resumed(Time now, const peer::Resumed& resumed, Actions& actions) {
  if (!interrupted() || resumed.number() != resumes_.count) {
    return protocol_error("an answer to a resume that was never sent", actions);
  }
  const uint64_t landed = std::reduce(resumed.chunks().begin(), resumed.chunks().end());
  const bool sent_more = std::exchange(resumes_.sent, flow_.sent) < flow_.sent;
  const bool landed_more = std::exchange(resumes_.landed, landed) < landed;
  resumes_.fruitless_links = sent_more && !landed_more ? resumes_.fruitless_links + 1 : 0;
  if (resumes_.fruitless_links == kMaxFruitlessLinks) {
    abandoned_ = true;
    cluster::Ending ending = blocked_path();
    *ending.mutable_failure()->mutable_detail() +=
        fmt::format("; {} links in a row carried no state", resumes_.fruitless_links);
    return end(std::move(ending), actions);
  }
  actions.note("transfer_resumed", "after " + to_string(now - interruption_->since));
  interruption_.reset();
}

void Source::end_for_lost_link(const std::string& why, Actions& actions) {
  abandoned_ = true;
  const std::string down = fmt::format("the link to {} went down: {}", destination_.value, why);
  cluster::Ending ending =
      failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, down, "check that host and the network to it");
  if (path_is_blocked_) {
    ending = blocked_path();
    *ending.mutable_failure()->mutable_detail() += "; then " + down;
  }
  end(std::move(ending), actions);
}

void Source::on_frame(Time now, const peer::Frame& frame, Actions& actions) {
  switch (frame.kind_case()) {
    case peer::Frame::kAccept:
      return on_accept(frame.accept(), actions);
    case peer::Frame::kResumed:
      if (streaming()) on_transfer_resumed(now, frame.resumed(), actions);
      return;
    case peer::Frame::kLoading:
      if (streaming() && !devices_.on_loading(now, frame.loading())) {
        protocol_error("progress beyond what was sent", actions);
      }
      return;
    case peer::Frame::kAck:
    case peer::Frame::kLegacyAck:
      if (streaming() && !readiness_->on_answer(now - queue_left_at_, frame, actions)) {
        protocol_error("an answer to a request that was never made", actions);
      }
      return;
    case peer::Frame::kTurn:
      claim_time_ = from_us(std::min(frame.turn().claim_us(), to_us(limits_.deadline)));
      if (turn_ && turn_->number == frame.turn().number())
        turn_ = {turn_->number, now, from_us(frame.turn().queue_us()), from_us(frame.turn().lateness_us())};
      return;
    case peer::Frame::kPrepared:
      return on_prepared(now, frame.prepared(), actions);
    case peer::Frame::kRunning:
      if (grant_) grant_->destination_runs = true;
      return measure_pause(now);
    case peer::Frame::kAbort:
      abandoned_ = true;
      return end(ending_of(frame.abort()), actions);
    default:
      return protocol_error("a frame that only a source may send", actions);
  }
}

void Source::on_accept(const peer::Accept& accept, Actions& actions) {
  if (stage_ != Stage::kOffering || !readiness_) return;
  resumable_ = accept.resumable() && readiness_->dialect() == Dialect::kReusable;
  receiver_.set_token(accept.claim_token());
  receiver_.set_registration(accept.registration());
  receiver_.set_claims_first(accept.claims_first());
  receiver_.set_yields_claim(accept.yields_claim());
  stage_ = Stage::kStarting;
  vm::BeginPrecopy& begin = *actions.to_vm(attempt_).mutable_begin_precopy();
  begin.set_migration(migration_);
  begin.set_destination(destination_.value);
  begin.set_takes_guest_pages(accept.takes_guest_pages());
  begin.set_protocol(readiness_->dialect() == Dialect::kLegacy ? "legacy" : "reusable");
}

void Source::on_prepared(Time now, const peer::Seal& seal, Actions& actions) {
  if (stage_ != Stage::kFinishing) return;
  if (now >= due()) return end(out_of_time(now), actions);
  if (seal != pause_->stopped->seal()) {
    return end(failed_ending(v1::REASON_CHECKSUM, Retry::kMayHelp, "the destination prepared a different state"),
               actions);
  }
  stage_ = Stage::kGivingUp;
  vm::GiveUp& give_up = *actions.to_vm(attempt_).mutable_give_up();
  *give_up.mutable_seal() = seal;
  // Other attempts took the link back when this one's last bytes left, so the grant may meet a queue that no ping has.
  // One round trip may be mostly the two hosts' lateness, which is allowed for below.
  const Duration measured = std::max(flow_.round_trip, flow_.latest_trip - 2 * lateness());
  // If this pause still keeps the link, those pings waited behind its own bytes, which have landed.
  const Duration met = std::max(measured - demand_.pause_transfer, std::min(pause_->trip_before, measured));
  // What the destination's other sources may add comes on top of that.
  const Duration known = std::max(met + turn_.value().queue, flow_.own_queue);
  // A queue that TCP flows keep grows by nearly half between one backing off and the next. The grant does not meet one
  // on the way back.
  const Duration growth = (met - flow_.distance - flow_.return_queue) / 2;
  const Duration trip = known + growth + Situation::kWakeUps + claim_time_;
  // No watchdog covers what follows, and on a starved host each wake on the grant's way may be late.
  const Duration starved = std::min(3 * stall(), (limits_.pause_budget - excess_budget()) / 2);
  const Duration spare = std::max((limits_.pause_budget - excess_budget()) / 5, trip + starved);
  give_up.set_reserve_us(to_us(excess_budget() + spare + devices_.resume_time()));
}

void Source::on_vm_event(Time now, const vm::Event& event, Actions& actions) {
  switch (event.kind_case()) {
    case vm::Event::kPrecopying:
      if (stage_ != Stage::kStarting) return;
      stage_ = Stage::kPrecopy;
      demand_.round = 1;
      lost_by_process_ = from_us(event.guest_lost_us());
      devices_.set_time_to_reach(from_us(event.time_to_reach_us()));
      actions.add(action::Entered{v1::PHASE_PRECOPY});
      return on_devices(now, event.precopying(), actions);
    case vm::Event::kDevices:
      return on_devices(now, event.devices(), actions);
    case vm::Event::kPaused:
      if (stage_ != Stage::kPausing) return;
      stage_ = Stage::kChecking;
      actions.add(action::Entered{v1::PHASE_PAUSED});
      on_devices(now, event.paused(), actions);
      pause_->regrew = devices_.regrown_since(pause_->began);
      return;
    case vm::Event::kStopped:
      if (stage_ == Stage::kStopping) pause_->stopped = event.stopped();
      return;
    case vm::Event::kResumed:
      return on_resumed(now, event.resumed(), actions);
    case vm::Event::kGaveUp:
      return on_gave_up(now, actions);
    case vm::Event::kFailed:
    case vm::Event::kHung:
      return on_trouble(event, actions);
    case vm::Event::kRenounced:
      if (stage_ != Stage::kRenouncing) return;
      stage_ = Stage::kOver;
      return count_undone_pause(now);
    default:
      return;
  }
}

void Source::on_devices(Time now, const vm::Devices& devices, Actions& actions) {
  if (!streaming()) return;
  for (const vm::DeviceStatus& status : devices.devices()) {
    devices_.on_status(now, status);
    if (status.device() + 1 == devices_.all().size()) awaits_last_writes_ = status.awaits_last_writes();
    readiness_->on_status(now - queue_left_at_, status, actions);
  }
  // Only a query, of the answers that are not to a read, covers every device.
  const bool everyone = static_cast<size_t>(devices.devices_size()) == devices_.all().size();
  if (everyone && std::ranges::none_of(devices.devices(), &vm::DeviceStatus::read)) convergence_.on_measured(now);
}

void Source::on_resumed(Time now, const vm::Resumed& resumed, Actions& actions) {
  if (stage_ < Stage::kPausing || stage_ > Stage::kGivingUp) return;
  const bool by_watchdog = stage_ != Stage::kResuming;
  const cluster::Ending too_late = out_of_time(now);
  stage_ = Stage::kPrecopy;
  demand_ = Demand{.urgency = Urgency::kLaterRound, .round = demand_.round, .lead = demand_.lead};
  tally_.set_pauses_undone(tally_.pauses_undone() + 1);
  count_undone_pause(now);
  const std::vector<uint32_t> regrew = std::move(pause_->regrew);
  pause_.reset();
  const Duration budget = std::exchange(limits_.pause_budget, operators_budget_);
  const uint32_t undone = pauses_undone();
  no_pause_before_ = now + std::min<Duration>(25ms * (1 << std::min(undone, 6U)), limits_.deadline / 40);
  give_turn_back(actions);

  const std::string cause =
      by_watchdog || regrew.empty()
          ? fmt::format("the switchover would not fit the budget of {}", to_string(budget))
          : fmt::format("{} regrew as the pause began; {}", name_devices(regrew), devices_.describe_loads(now));
  actions.note(by_watchdog ? "pause_overran" : "pause_undone", cause);
  if (now >= due()) return end(too_late, actions);
  if (const auto voided = legacy_verdict()) return end(*voided, actions);

  // A device with no bulk state shows its load rate only in a pause. The next attempt would have to find it out again.
  if (auto refusal = refuse_slow_devices(situation(now))) return end(std::move(*refusal), actions);

  const bool time_is_short =
      undone >= 3 && !by_watchdog && situation(now + devices_.longest_load(now)).past_half_time();
  const bool too_many = undone >= kMaxUndonePauses || time_is_short;
  if (!too_many && !resumed.attempt_over() && !abandoned_) return;
  cluster::Ending ending =
      failed_ending(v1::REASON_PAUSE_BUDGET, too_many ? Retry::kUseless : Retry::kMayHelp,
                    fmt::format("{} pauses had to be undone: {}", undone, cause), kAllowALongerPause);
  end(blaming(std::move(ending), regrew), actions);
}

// What a pause lasts beyond its budget is the doing of a host that stood still, and this agent may only have heard
// late.
void Source::count_undone_pause(Time now) {
  if (!pause_ || std::exchange(pause_->is_counted_as_lost, true)) return;
  convergence_.on_pause_undone(std::min(now - pause_->began, limits_.pause_budget));
}

// A hung device would hold up any other attempt too. A VM whose device died is started again, with new devices.
void Source::on_trouble(const vm::Event& event, Actions& actions) {
  if (!event.remedy().empty()) {
    cluster::Ending ending = failed_ending(v1::REASON_VM_BLOCKED, Retry::kUseless, event.failed(), event.remedy());
    ending.set_blameless(true);
    return end(std::move(ending), actions);
  }
  const std::vector<uint32_t> devices(event.faulty_devices().begin(), event.faulty_devices().end());
  if (event.has_hung() && std::ranges::any_of(devices, std::bind_front(&Source::is_qemus_stream, this))) {
    return end(failed_ending(v1::REASON_DEVICE, Retry::kUseless, "on the source, the guest's QEMU hung",
                             fmt::format("check that process on {} and its storage, and migrate once it answers; or "
                                         "start another with `baton vm restart`",
                                         host_.name.value)),
               actions);
  }
  const std::string what = event.has_hung() ? name_devices(devices) + " hung" : event.failed();
  cluster::Ending ending = failed_ending(
      devices.empty() ? v1::REASON_PEER_LOST : v1::REASON_DEVICE, event.has_hung() ? Retry::kUseless : Retry::kMayHelp,
      "on the source, " + what,
      devices.empty() ? "" : fmt::format("check that device on {}, and migrate once it answers", host_.name.value));
  ending.set_blameless(devices.empty());
  end(blaming(std::move(ending), devices), actions);
}

// A process that loses its channel either has given up already, or renounces the attempt that it knows of.
void Source::on_redialled(Time now, const vm::Standing& standing, Actions& actions) {
  if (attempt_.is(standing.gave_up_to())) return on_gave_up(now, actions);
  if (stage_ == Stage::kRenouncing) actions.to_vm(attempt_).mutable_renounce();
  if (stage_ == Stage::kOffering) return;
  // That it has not given up is the answer to `give_up`.
  if (stage_ == Stage::kGivingUp) stage_ = Stage::kFinishing;
  end(failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, "on the source, the channel to the VM's process closed"),
      actions);
}

// The point of no return: from here on, only the destination decides.
void Source::on_gave_up(Time now, Actions& actions) {
  if (stage_ != Stage::kGivingUp) return;
  stage_ = Stage::kGranted;
  demand_ = {};
  grant_ = Grant{.given_at = now, .repeats = {.next = now, .interval = std::max<Duration>(flow_.round_trip, 2ms)}};
  actions.add(action::Entered{v1::PHASE_HANDOVER});
}

void Source::on_record(const cluster::Attempt& attempt, bool pause_held, Actions& actions) {
  settings_ = attempt.settings();
  const Duration budget_in_hand = std::exchange(limits_, limits_of(settings_)).pause_budget;
  operators_budget_ = limits_.pause_budget;
  shortest_deadline_ = std::min(shortest_deadline_, limits_.deadline);
  if (stage_ >= Stage::kPausing) limits_.pause_budget = budget_in_hand;
  limits_.wary = undone_earlier_ > 0;
  // A host that knows only the one-time acknowledgment cannot tell which regrowths an answer covers.
  limits_.long_pause = attempt.long_pause() && host_.spec.protocol() != v1::PROTOCOL_LEGACY;
  lost_by_record_ = from_us(attempt.earlier().guest_lost_us());
  limits_.lost_earlier = std::max(lost_by_record_, lost_by_process_);
  if (limits_.max_throttle_percent > 0 &&
      limits_.allowance_for_throttling() - guest_lost() < Limits::kLeastThrottling) {
    limits_.max_throttle_percent = 0;
    limits_.throttle_is_spent = true;
  }
  // A later write to the record, such as of new settings, takes nothing back.
  awaits_voters_ = attempt.state() == cluster::Attempt::ARMED && pause_held && !armed_;
  armed_ = attempt.state() == cluster::Attempt::ARMED && !awaits_voters_;
  wants_claim_ |= attempt.state() == cluster::Attempt::ARMED && stage_ == Stage::kPrecopy;
  if (attempt.cancel()) end(failed_ending(v1::REASON_CANCELLED, Retry::kUseless, "an operator cancelled it"), actions);
  if (attempt.unwanted() && stage_ < Stage::kPausing) {
    end(attempt.has_unwanted_ending() ? attempt.unwanted_ending() : destination_cordoned(attempt.destination()),
        actions);
  }
}

void Source::on_claim(std::optional<uint64_t> shared, const std::string& obstacle) {
  claimed_ = shared;
  claim_obstacle_ = obstacle;
}

// The destination's word or the record's, whichever comes first, ends the pause as the source sees it.
void Source::measure_pause(Time now) {
  if (granted() && tally_.pause_us() == 0) tally_.set_pause_us(to_us(now - pause_->began));
}

void Source::on_record_closed(Time now, Actions& actions) {
  measure_pause(now);
  abandoned_ = true;
  end(failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, "the attempt was withdrawn"), actions);
}

void Source::on_refused(Time now) {
  count_undone_pause(now);
}

void Source::on_process_lost(Actions& actions) {
  end_without_process("the VM's process on the source died", actions);
}

void Source::on_process_hung(Actions& actions) {
  end_without_process("the VM's process on the source does not answer", actions);
}

// It may have given up, but only this object could have made a grant of that.
void Source::end_without_process(const std::string& why, Actions& actions) {
  if (stage_ == Stage::kGivingUp) stage_ = Stage::kFinishing;
  cluster::Ending ending = failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, why);
  ending.set_blameless(true);
  end(std::move(ending), actions);
}

void Source::protocol_error(std::string_view what, Actions& actions) {
  actions.note("protocol_error", std::string(what));
  end(failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, fmt::format("{} sent {}", destination_.value, what)),
      actions);
}

void Source::end(cluster::Ending ending, Actions& actions) {
  // Once the VM has been told to give up, its answer decides.
  if (stage_ >= Stage::kGivingUp) return;
  if (stage_ >= Stage::kPausing) {
    tally_.set_pauses_undone(tally_.pauses_undone() + 1);
    // With a legacy peer, the controller tries for half the deadline instead.
    const bool is_limited = ending.failure().reason() != v1::REASON_LEGACY_REGROWTH;
    if (is_limited && pauses_undone() >= kMaxUndonePauses) ending.set_retry(false);
  }
  stage_ = Stage::kRenouncing;
  demand_ = {};
  *ending.mutable_settings() = settings_;
  v1::Failure& failure = *ending.mutable_failure();
  // The devices are in order.
  if (!failure.devices().empty() && is_qemus_stream(*failure.devices().rbegin()))
    failure.mutable_devices()->RemoveLast();
  if (limits_.allowance <= operators_budget_ && failure.advice().starts_with("allow a ") &&
      failure.reason() != v1::REASON_DEADLINE) {
    *failure.mutable_detail() +=
        fmt::format("; no pause may outlast the --max-guest-loss of {}", to_string(limits_.allowance));
  }
  actions.to_vm(attempt_).mutable_renounce();
  if (readiness_) *actions.to_peer(attempt_).mutable_abort() = abort_of(ending);
  actions.note("attempt_failed", ending.failure().detail());
  actions.add(action::Entered{v1::PHASE_CLEANUP});
  ending_ = std::move(ending);
}

cluster::Ending Source::ending() const {
  cluster::Ending ending = ending_.value_or(cluster::Ending{});
  *ending.mutable_tally() = tally();
  return ending;
}

v1::Tally Source::tally() const {
  v1::Tally tally = tally_;
  tally.set_regrowths(devices_.regrowths());
  tally.set_stale_acks(readiness_ ? readiness_->stale_acks() : 0);
  // With what the record lacks, so that the migration's sum is right again.
  tally.set_guest_lost_us(to_us(std::max(guest_lost() - lost_by_record_, convergence_.guest_lost())));
  return tally;
}

Bytes Source::unsent(Time now) const {
  if (stage_ < Stage::kPrecopy || (stage_ == Stage::kPrecopy && flow_.round == 0)) return state_size_;
  if (stage_ > Stage::kPrecopy) return {};
  if (const Situation situation = this->situation(now); situation.waits_for_cap()) return situation.left();
  if (flow_.round > 1 || flow_.round_sent) return {};
  return flow_.memory_left + devices_.copyable();
}

v1::Progress Source::report(Time now) {
  const Situation situation = this->situation(now);
  v1::Progress progress;
  progress.set_attempt(attempt_.value);
  progress.set_at_ms(to_ms(situation.age));
  progress.set_phase(stage_ < Stage::kPrecopy    ? v1::PHASE_SETUP
                     : stage_ < Stage::kPausing  ? v1::PHASE_PRECOPY
                     : stage_ < Stage::kGranted  ? v1::PHASE_PAUSED
                     : stage_ == Stage::kGranted ? v1::PHASE_HANDOVER
                                                 : v1::PHASE_CLEANUP);
  progress.set_waiting_for(waiting_for(situation));
  progress.set_path_is_blocked(path_is_blocked_ && stage_ == Stage::kPrecopy);
  progress.set_total_bytes(state_size_.count());
  // Nothing has been counted until the first round, and an attempt may end without one.
  progress.set_left_bytes((flow_.round == 0 ? state_size_ : situation.left()).count());
  const Duration running_for = std::max<Duration>(now - std::min(began_, now), 1ms);
  progress.set_first_copy_for_ms(flow_.first_copy_sent || stage_ > Stage::kPrecopy ? 0 : to_ms(running_for));
  progress.set_memory_bytes_left(flow_.memory_left.count());
  progress.set_bytes_per_s(flow_.pause_rate.in(1s).count());
  progress.set_predicted_pause_us(streaming() ? to_us(situation.predicted_pause()) : 0);
  progress.set_throttle_percent(streaming() ? convergence_.throttle() : 0);
  *progress.mutable_tally() = tally();
  for (const DeviceWatch::Device& device : devices_.all()) {
    v1::DeviceProgress& entry = *progress.add_devices();
    entry.set_initial_bytes_left(device.initial.count());
    entry.set_dirty_bytes_left(device.dirty.count());
    entry.set_stop_copy_bytes(device.stop_copy.count());
    entry.set_unloaded_bytes(device.unloaded().count());
    entry.set_load_us(to_us(device.last_load));
    entry.set_loading_for_us(to_us(device.loading_for(now)));
  }
  if (readiness_) readiness_->report(progress);
  if (is_real_guest_) {
    progress.mutable_devices()->RemoveLast();
    auto& events = *progress.mutable_events();
    const auto is_of_stream = [this](const v1::DeviceEvent& event) { return is_qemus_stream(event.device()); };
    events.erase(std::remove_if(events.begin(), events.end(), is_of_stream), events.end());
  }
  return progress;
}

std::string Source::waiting_for(const Situation& situation) const {
  if (stage_ == Stage::kOffering && !readiness_)
    return fmt::format("waiting for {} to answer on its migration port", destination_.value);
  if (stage_ < Stage::kPrecopy) return fmt::format("waiting for {} to make room for the VM", destination_.value);
  if (stage_ > Stage::kGranted) return "cleaning up on the source";
  if (granted()) return fmt::format("waiting for {} to record whether it runs the VM", destination_.value);
  if (stage_ > Stage::kPrecopy) return "the VM is paused, and its last state is on its way";
  if (path_is_blocked_) return describe_blocked_path() + kWhatWouldHelp + blocked_path().failure().advice();
  if (interrupted()) {
    return fmt::format("waiting for a new link to {}, to resume the transfer: {}", destination_.value,
                       interruption_->why);
  }
  if (!claim_obstacle_.empty()) return claim_obstacle_;
  if (claim_is_too_slow_) return describe_slow_claim();
  if (convergence_.awaits_arming()) {
    return armed_ ? "waiting for the shared storage to record the claim before the guest is throttled"
                  : "waiting for the store to record the attempt before the guest is throttled";
  }
  if (flow_.destination_is_held_up)
    return fmt::format("waiting for {}, where the agent, the VM's process or the mount is silent", destination_.value);
  if (std::string obstacle = convergence_.obstacle(situation); !obstacle.empty()) return obstacle;
  if (awaits_voters_) return "waiting for most of the store's voters to hear of the attempt; see `baton cluster show`";
  if (!armed_) return "waiting for the store to record the attempt before the first pause";
  if (!claimed_) return "waiting for the shared storage to record the claim before the first pause";
  if (!situation.has_time_to_stop()) return "too little of its deadline is left for its devices to stop";
  if (postponed_at_ && situation.now < no_pause_before_) return "a host is short of CPU, so the pause is postponed";
  return "waiting for its turn to pause";
}

}  // namespace baton::migration
