// What a source does of its own accord in each stage. The gate is here: it is checked in precopy(), before the
// guest is paused, and in check_again(), once no device can regrow. A long pause may leave out the first check.
#include <fmt/core.h>

#include "base/check.h"
#include "migration/allowance.h"
#include "migration/ending.h"
#include "migration/protocol/source.h"

namespace baton::migration {
namespace {

// Undoing a pause costs about a millisecond and waiting in it costs a load. So wait only once undoing has failed.
constexpr uint32_t kUndoneBeforeWaiting = 2;
// If that many pauses have had to be undone, the hosts may be slow for good, and need the whole budget.
constexpr uint32_t kUndoneBeforeNoMargin = 2;
// A pause is postponed while a host has lately been late by this fraction of the budget. An ordinary busy host is not.
constexpr int kLatenessesInABudget = 5;
// Long enough for the worst lateness to fade. A host that is still late then is always late, and must be drained too.
constexpr Duration kLongestPostponement = 3s;
// An attempt that only waits is woken by what it waits for. It is looked at this seldom, for its deadline's sake.
constexpr int kTicksWhileWaiting = 10;
// A destination has measured its storage again by then.
constexpr Duration kWaitForFasterStorage = 1s;

// Late hosts answer pings late, which lengthens the prediction. That part of it is no work that the pause has to do,
// and must not use up the margin that is kept for those very stalls.
Duration pause_without_stalls(const Situation& situation, Duration lateness) {
  return situation.predicted_pause() - 2 * std::min(situation.flow.round_trip - situation.flow.distance, lateness);
}

cluster::Ending never_accepted(const HostName& destination) {
  return failed_ending(v1::REASON_DEADLINE, Retry::kUseless,
                       fmt::format("time ran out before {} accepted the VM", destination.value),
                       "check that host, and its connection to a controller");
}

cluster::Ending never_connected(const HostName& destination) {
  cluster::Ending ending =
      failed_ending(v1::REASON_DEADLINE, Retry::kUseless,
                    fmt::format("time ran out with no answer from the migration port of {}", destination.value),
                    "check the address that it advertises, and any firewall on the way; or allow a longer deadline");
  ending.set_never_connected(true);
  return ending;
}

}  // namespace

void Source::check_invariants() const {
  const auto is_from = [this](Stage first) { return stage_ >= first && stage_ <= Stage::kGranted; };
  BATON_CHECK(!is_from(Stage::kStarting) || readiness_);
  BATON_CHECK(ending_ || is_from(Stage::kPausing) == pause_.has_value());
  BATON_CHECK(!is_from(Stage::kFinishing) || pause_->stopped);
  BATON_CHECK(granted() == grant_.has_value());
  BATON_CHECK((stage_ > Stage::kGranted) == ending_.has_value());
}

Time Source::advance(Time now, const Flow& flow, Actions& actions) {
  check_invariants();
  began_ = std::min(began_, now);
  if (interrupted() || flow.destination_is_held_up) devices_.on_silence(now);
  if (interrupted()) return await_link(situation(now), actions);
  if (streaming()) {
    if (flow.arrived > flow_.arrived) path_is_blocked_ = false;
    if (flow.path_is_blocked && !std::exchange(path_is_blocked_, true))
      actions.note("path_blocked", describe_blocked_path());
    flow_ = flow;
    // Bytes in a socket's buffer are no progress. A destination that has prepared the VM has had all that was sent.
    tally_.set_sent_bytes((stage_ >= Stage::kGivingUp ? flow.sent : flow.arrived).count());
    tally_.set_saved_bytes(flow.saved.count());
  }
  keep_time(now, actions);
  const Time next_step = take_step(now, actions);
  return std::min(next_step, next_limit(now));
}

// While the source waits for the VM's process, in setup and in a pause. Offers and precopy look at the time themselves.
void Source::keep_time(Time now, Actions& actions) {
  if (!waits_for_process()) return;
  const bool pause_is_over = stage_ >= Stage::kPausing && now >= pause_is_over_at();
  if (pause_is_over) {
    // Nothing more can come of this pause, so it must not keep the link or the host's turn from other VMs.
    demand_.urgency = Urgency::kLaterRound;
    demand_.pause_transfer = {};
    demand_.reservation_ticket = 0;
    demand_.keeps_link = false;
  }
  if (now >= cut_short_at()) {
    return end(
        failed_ending(v1::REASON_PAUSE_BUDGET, Retry::kMayHelp,
                      fmt::format("its budget was lowered to {} during the pause, which was undone after {}",
                                  to_string(limits_.pause_budget - excess_budget()), to_string(now - pause_->began)),
                      kAllowALongerPause),
        actions);
  }
  if (now < due()) return;
  if (stage_ < Stage::kGivingUp) return end(out_of_time(now), actions);
  // The process may have given up, but no grant has gone, and none will. The destination's refusal settles it.
  if (pause_is_over && !std::exchange(abandoned_, true))
    *actions.to_peer(attempt_).mutable_abort() = abort_of(out_of_time(now));
}

Time Source::next_limit(Time now) const {
  if (!waits_for_process()) return kNever;
  const Time pause_ends = stage_ >= Stage::kPausing && now < pause_is_over_at() ? pause_is_over_at() : kNever;
  return std::min({pause_ends, cut_short_at(), now < due() ? due() : kNever});
}

Duration Source::excess_budget() const {
  if (stage_ < Stage::kPausing || stage_ > Stage::kGivingUp) return {};
  const Duration allowed = std::min(operators_budget_, limits_.allowance - pause_->lost_before);
  return limits_.pause_budget - std::clamp(allowed, Duration::zero(), limits_.pause_budget);
}

// A pause that is not predicted to fit would only cost the guest more.
Time Source::cut_short_at() const {
  if (excess_budget() == Duration::zero() || stage_ == Stage::kResuming || stage_ == Stage::kGivingUp) return kNever;
  const Duration longest = scaled(limits_.pause_budget - excess_budget(), 0.8);
  return pause_->began + (from_us(tally_.predicted_pause_us()) > longest ? Duration::zero() : longest);
}

cluster::Ending Source::out_of_time(Time now) const {
  const bool silent = stage_ == Stage::kStarting || now >= pause_is_over_at();
  return failed_ending(
      v1::REASON_DEADLINE, Retry::kUseless,
      fmt::format("time ran out after {}: {}", to_string(now - queue_left_at_),
                  silent
                      ? "the VM's process on the source had yet to answer"
                      : fmt::format("the VM had been paused for {}, and was resumed", to_string(now - pause_->began))),
      silent ? fmt::format("check that VM's process on {}", host_.name.value) : "allow a longer deadline");
}

cluster::Ending Source::out_of_allowance(const Situation& situation) const {
  return failed_ending(
      v1::REASON_PAUSE_BUDGET, Retry::kUseless,
      fmt::format("the guest has lost {} of the {} that it may, and the pause would take {}", to_string(guest_lost()),
                  to_string(limits_.allowance), to_string(situation.predicted_pause())),
      kAllowMoreLoss);
}

Time Source::take_step(Time now, Actions& actions) {
  switch (stage_) {
    case Stage::kOffering:
      return offer(situation(now), actions);
    case Stage::kPrecopy:
      return precopy(situation(now), actions);
    case Stage::kChecking:
      return check_again(situation(now), actions);
    case Stage::kStopping:
      if (!demand_.to_the_end) return begin_last_round(now);
      finish(now, actions);
      return kNever;
    case Stage::kFinishing:
      // If it was queues that called for the reservation, they must stay empty for the grant too.
      if (flow_.round_landed && demand_.hold != Hold::kIdle) demand_.reservation_ticket = 0;
      return kNever;
    case Stage::kGranted:
      return repeat_grant(now, actions);
    default:
      // The VM's process answers, or its watchdog does.
      return kNever;
  }
}

// The destination hears of the attempt from its own controller, so an offer may come too early.
Time Source::offer(const Situation& situation, Actions& actions) {
  if (situation.age >= situation.limits.deadline) {
    end(readiness_ ? never_accepted(destination_) : never_connected(destination_), actions);
    return kNever;
  }
  if (auto refusal = refuse_slow_devices(situation)) {
    end(std::move(*refusal), actions);
    return kNever;
  }
  if (!readiness_) return host_.next_tick(situation.now, kTicksWhileWaiting);
  if (situation.now >= offers_.next) {
    peer::Offer& offer = *actions.to_peer(attempt_).mutable_offer();
    offer.set_resumable(readiness_->dialect() == Dialect::kReusable);
    offer.set_lineage(lineage_);
    offer.set_allows_claiming_first(is_real_guest_);
    offers_.interval = std::clamp<Duration>(2 * offers_.interval, host_.tick / 16, 2 * host_.tick);
    offers_.next = situation.now + offers_.interval;
  }
  return offers_.next;
}

Time Source::await_link(const Situation& situation, Actions& actions) {
  convergence_.await_link(interruption_->since, situation, actions);
  const Duration waited = situation.now - interruption_->since;
  if (waited < longest_interruption(limits_.deadline) && situation.now < due()) return host_.next_tick(situation.now);
  end_for_lost_link(fmt::format("{}; no new link came up in {}", interruption_->why, to_string(waited)), actions);
  return kNever;
}

Time Source::precopy(const Situation& situation, Actions& actions) {
  const Time next_tick = host_.next_tick(situation.now);
  if (flow_.round == 0 && situation.now < due()) return next_tick;
  const bool is_put_off = situation.now < no_pause_before_;
  const bool is_cleared = armed_ && claimed_ && !(claim_is_too_slow_ && is_put_off);
  const bool may_pause = is_cleared && !is_put_off && !situation.waits_for_cap() && situation.has_time_to_stop() &&
                         !situation.waits_for_flush();
  const bool converged = convergence_.advance(situation, is_cleared, may_pause, demand_, actions);
  demand_.load_rate = devices_.load_rate();
  std::optional<cluster::Ending> verdict = legacy_verdict();
  if (!verdict) verdict = convergence_.verdict(situation);
  const bool is_late = verdict && verdict->failure().reason() == v1::REASON_DEADLINE;
  if (is_late && awaits_voters_ && convergence_.obstacle(situation).empty()) {
    verdict =
        failed_ending(v1::REASON_DEADLINE, Retry::kUseless,
                      fmt::format("time ran out after {}: most of the store's voters had yet to hear of the attempt",
                                  to_string(situation.age)),
                      "see \"Hosts are awaited\" in the runbook");
  }
  if (is_late && situation.waits_for_flush()) {
    verdict =
        failed_ending(v1::REASON_DEADLINE, Retry::kUseless,
                      fmt::format("time ran out after {}: flushing the guest's disks takes too long for a pause of {}",
                                  to_string(situation.age), to_string(limits_.pause_budget)),
                      "check the shared storage, or allow a longer pause");
  }
  if (is_late && !claim_obstacle_.empty()) {
    verdict = failed_ending(v1::REASON_DEADLINE, Retry::kUseless,
                            fmt::format("time ran out after {}: {}", to_string(situation.age), claim_obstacle_),
                            "see \"A VM waits for its claim\" in the runbook");
  }
  if (is_late && claim_is_too_slow_) {
    verdict = failed_ending(v1::REASON_DEADLINE, Retry::kUseless,
                            fmt::format("time ran out after {}: {}", to_string(situation.age), describe_slow_claim()),
                            "check that host's mount of the shared storage, or allow a longer pause");
  }
  if (is_late && path_is_blocked_) verdict = blocked_path();
  if (verdict) {
    end(std::move(*verdict), actions);
    return kNever;
  }

  // An armed record can be closed only by its two hosts, so arm late; but not so late that the pause waits for it.
  const Duration on_its_path = flow_.path_rate.known() ? flow_.path_rate.time_for(situation.copyable()) : 0s;
  const Duration to_send = std::max(situation.time_to_send(situation.copyable()), on_its_path);
  const bool nearly_sent = flow_.round_sent || (!flow_.held_back && to_send < 10 * host_.tick);
  wants_arm_ |=
      converged || convergence_.awaits_arming() || (nearly_sent && devices_.expected_wait(situation.now).has_value());

  const bool all_else_ready = converged && may_pause;
  const bool will_wait = situation.can_wait_in_pause() && devices_.unbelievable().empty();
  if (all_else_ready && devices_.waiting().empty() && !will_wait) readiness_->on_all_else_ready(actions);
  const bool gate_open = all_else_ready && (readiness_->open() || will_wait);
  const bool waits_for_link = flow_.held_back && flow_.round == 1 && demand_.reservation_ticket == 0;
  const bool waits_for_first_load = !devices_.expected_wait(situation.now) && flow_.round_landed;
  // A throttle's lease must be renewed at every tick.
  const bool waits = !gate_open && convergence_.throttle() == 0 && (waits_for_link || waits_for_first_load);
  return std::min(waits ? host_.next_tick(situation.now, kTicksWhileWaiting) : next_tick,
                  take_turn(situation, gate_open, actions));
}

Time Source::take_turn(const Situation& situation, bool gate_open, Actions& actions) {
  const Duration transfer = situation.time_to_send(situation.left());
  if (const bool first = !postponed_at_; gate_open && postpone_for_late_hosts(situation)) {
    if (first) actions.note("pause_postponed", "a host has lately been late by " + to_string(stall()));
    give_turn_back(actions);
    return no_pause_before_;
  }
  if (!turn_) {
    if (!gate_open) return situation.now < no_pause_before_ ? no_pause_before_ : kNever;
    // The destination has real-time priority throughout a turn, even one that cannot be used. The first request is what
    // tells the link how much room this pause needs.
    if (turns_ > 0 && !flow_.room_to_pause) return situation.now + host_.tick / 16;
    turn_ = Turn{.number = ++turns_, .asked_at = situation.now};
    demand_.pause_transfer = transfer;
    demand_.pause_size = situation.left();
    demand_.pause_budget = limits_.pause_budget;
    demand_.clear_path_until = situation.now + host_.tick;
    peer::TurnRequest& request = *actions.to_peer(attempt_).mutable_turn_request();
    request.set_number(turn_->number);
    request.set_needs_quiet(flow_.lossy || grant_needs_quiet(situation));
    request.set_shared_claim(claimed_.value_or(0));
    request.set_transfer_us(to_us(transfer));
    request.set_budget_us(to_us(limits_.pause_budget + host_.tick));
    return kNever;
  }
  if (!turn_->granted_at) {
    // A destination that has not heard of a longer deadline forgets the request. To ask again loses its place, so
    // that is done less and less often.
    if (situation.age < shortest_deadline_ || situation.now < turn_->asked_at + wait_for_turn_) return kNever;
    wait_for_turn_ *= 2;
    give_turn_back(actions);
    return situation.now;
  }
  if (situation.now - *turn_->granted_at >= host_.tick) {
    give_turn_back(actions);
    return situation.now;
  }
  demand_.clear_path_until = *turn_->granted_at + host_.tick;
  const bool clearing = !flow_.path_is_clear && situation.now - *turn_->granted_at < host_.tick * 3 / 4;
  if (!gate_open || !flow_.room_to_pause || clearing) return situation.now + host_.tick / 16;
  // The prediction leaves a fifth of the budget spare, and a claim may have half of that.
  const Duration excess = claim_time_ + lock_time_ - limits_.pause_budget / 10;
  claim_is_too_slow_ = excess > Duration::zero() && !situation.fits(situation.pause_with_flush() + excess);
  if (claim_is_too_slow_) {
    give_turn_back(actions);
    return no_pause_before_ = situation.now + kWaitForFasterStorage;
  }
  if (situation.predicted_pause() > scaled(limits_.allowance - guest_lost(), 0.8)) {
    end(out_of_allowance(situation), actions);
    return kNever;
  }
  pause(situation, actions);
  return kNever;
}

// An attempt that begins to send fills a window at once, perhaps after the last ping has measured the grant's way.
// Windows are large where round trips are long, and a long pause has little time to wait behind even a small one.
// Other migrations stand still meanwhile, so a pause with much time to spare does not ask for that. A fast path
// needs less to spare.
// Once a pause has overrun, their bursts are suspect too: in a short queue they cost it packets, and each a timeout.
bool Source::grant_needs_quiet(const Situation& situation) const {
  constexpr Duration kAmpleSpare = 500ms;
  constexpr Duration kShortPause = 500ms;
  constexpr Bytes kManyFirstWindows = 2_MiB;
  const Duration length = pause_without_stalls(situation, lateness());
  const Duration spare = limits_.pause_budget - length;
  const bool suspect = flow_.path_failed_a_pause || undone_earlier_ > 0;
  if (suspect && (length < kShortPause || spare < kAmpleSpare)) return true;
  const bool windows_are_brief = flow_.path_rate.in(spare / 4) > kManyFirstWindows;
  return flow_.round_trip - 2 * lateness() > limits_.pause_budget / 10 ||
         spare < std::min(limits_.pause_budget / (windows_are_brief ? 3 : 2), kAmpleSpare);
}

// Starvation comes in bursts, so a host that has just been late is likely to be late again.
bool Source::postpone_for_late_hosts(const Situation& situation) {
  // A legacy peer has spent its only acknowledgment by now, and any regrowth during a wait would end the attempt.
  const bool may_wait = readiness_->dialect() == Dialect::kReusable && !situation.past_half_time();
  if (!may_wait || stall() < limits_.pause_budget / kLatenessesInABudget) return false;
  const Duration patience = std::min(kLongestPostponement, limits_.deadline / 20);
  // The wait would use up the throttle that this pause depends on.
  if (convergence_.throttle() > 0 && limits_.allowance_for_throttling() - guest_lost() < patience) return false;
  postponed_at_ = postponed_at_.value_or(situation.now);
  if (situation.now >= *postponed_at_ + patience) return false;
  // Each request for a turn raises the destination's priority for a while, so the next waits until it can succeed.
  const Duration excess = turn_ ? turn_->stall - limits_.pause_budget / kLatenessesInABudget : Duration{};
  const Duration wait = std::max(HostFacts::kFadingTime * excess, patience / 10);
  no_pause_before_ = std::min(situation.now + wait, *postponed_at_ + patience);
  return true;
}

void Source::pause(const Situation& situation, Actions& actions) {
  BATON_CHECK(stage_ == Stage::kPrecopy && turn_ && turn_->granted_at && armed_);
  BATON_CHECK(guest_lost() < limits_.allowance);
  stage_ = Stage::kPausing;
  pause_ = Pause{.began = situation.now, .trip_before = flow_.round_trip, .lost_before = guest_lost()};
  limits_.pause_budget = std::min(limits_.pause_budget, limits_.allowance - guest_lost());
  convergence_.on_pause(situation.now);
  tally_.set_predicted_pause_us(to_us(situation.pause_with_flush() + claim_time_ + lock_time_));
  demand_.urgency = Urgency::kPaused;
  demand_.watches_destination = false;
  demand_.pause_transfer = situation.time_to_send(situation.left());
  demand_.pause_size = situation.left();
  demand_.stop_time = devices_.stop_time();
  demand_.keeps_link = grant_needs_quiet(situation);
  // A longer pause is mostly a wait for its devices.
  demand_.clear_path_until = situation.now + 2 * host_.tick;
  pause_->margin = margin_for_a_stall(situation);
  vm::Pause& command = *actions.to_vm(attempt_).mutable_pause();
  command.set_budget_us(to_us(limits_.pause_budget));
  command.set_until_deadline_us(to_us(std::max<Duration>(due() - situation.now, 1us)));
  // A host that is late to run the agent will be late to run the watchdog. A long pause has no time to give it.
  const Duration spare = scaled(limits_.pause_budget, 0.8) - 2 * pause_without_stalls(situation, lateness());
  command.set_early_us(to_us(std::max(std::min({stall(), limits_.pause_budget / 3, spare}), pause_->margin)));
}

// A light pause that has taken half its budget has met a stalled host, and one more stall would break the promise.
// It is undone then, provided that there is time for another attempt.
Duration Source::margin_for_a_stall(const Situation& situation) const {
  const bool can_repeat = situation.age + 2 * flow_.ordinary_rate.time_for(state_size_) < situation.half_time();
  if (!can_repeat || limits_.long_pause || pauses_undone() >= kUndoneBeforeNoMargin) return {};
  const Duration spare = scaled(limits_.pause_budget, 0.8) - 4 * pause_without_stalls(situation, lateness());
  // Hosts that are known to be late may well stall twice more.
  const Duration most = limits_.pause_budget / 3 + std::min(stall(), limits_.pause_budget / kLatenessesInABudget);
  return std::clamp(spare, Duration::zero(), most);
}

std::string Source::describe_slow_claim() const {
  if (lock_time_ > claim_time_) {
    return fmt::format("{} takes {} to give up its locks on the shared storage, which a pause of {} has no time for",
                       host_.name.value, to_string(lock_time_), to_string(limits_.pause_budget));
  }
  return fmt::format("{} takes {} to write a claim to the shared storage, which a pause of {} has no time for",
                     destination_.value, to_string(claim_time_), to_string(limits_.pause_budget));
}

std::string Source::describe_blocked_path() const {
  return fmt::format("{} answers pings, but no state reaches it, so the path may drop large packets",
                     destination_.value);
}

cluster::Ending Source::blocked_path() const {
  return failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, describe_blocked_path(),
                       fmt::format("check the MTU of the path from {} to {}, and any firewall on it", host_.name.value,
                                   destination_.value));
}

void Source::give_turn_back(Actions& actions) {
  demand_.clear_path_until = {};
  if (std::exchange(turn_, std::nullopt)) actions.to_peer(attempt_).mutable_turn_over();
}

Time Source::check_again(const Situation& situation, Actions& actions) {
  const Duration pause =
      situation.now - pause_->began + pause_without_stalls(situation, lateness()) - devices_.stop_time();
  // The first check left a fifth of the budget spare. Some of that may go now, rather than the whole pause.
  const bool fits = situation.fits(scaled(pause, 0.96) + pause_->margin) && devices_.unbelievable().empty();
  if (limits_.long_pause && devices_.waiting().empty()) readiness_->on_all_else_ready(actions);
  if (fits && readiness_->open()) {
    stage_ = Stage::kStopping;
    pause_->last_round_by = situation.now + situation.time_to_send(flow_.memory_left) + flow_.round_trip;
    // The watchdog may yet return the attempt to precopy. But chunks may now be repeated on other channels, and then a
    // count for each channel no longer says which have landed.
    resumable_ = false;
    actions.to_vm(attempt_).mutable_stop_copy();
    return begin_last_round(situation.now);
  }

  const std::optional<Duration> wait = devices_.expected_wait(situation.now);
  const bool may_wait = readiness_->dialect() == Dialect::kReusable && pauses_undone() >= kUndoneBeforeWaiting;
  // A wait is chosen, so it leaves more of the budget to a host that is slow to run. A long pause has no other choice.
  const double caution = limits_.long_pause ? 0.9 : 1.25;
  const Duration with_wait = pause + wait.value_or(Duration{}) + flow_.round_trip;
  const bool will_wait = limits_.long_pause ? pause_->began + with_wait < due() : may_wait;
  if (fits && wait && will_wait && situation.fits(scaled(with_wait, caution))) {
    if (!std::exchange(waited_in_pause_, true)) actions.note("waited_in_pause");
    return situation.now + host_.tick / 8;
  }
  stage_ = Stage::kResuming;
  actions.to_vm(attempt_).mutable_resume();
  return kNever;
}

// Most of what is dirty is hot, and would be sent twice if it went before the last writes are known: again only once
// it had landed. The link idles for no longer than that would cost.
Time Source::begin_last_round(Time now) {
  if (awaits_last_writes_ && now < pause_->last_round_by) return pause_->last_round_by;
  ++demand_.round;
  demand_.to_the_end = true;
  return kNever;
}

void Source::finish(Time now, Actions& actions) {
  if (!pause_->stopped || flow_.round != demand_.round || !flow_.round_sent) return;
  if (!flow_.memory_left.none()) {
    ++demand_.round;
    return;
  }
  stage_ = Stage::kFinishing;
  if (!demand_.keeps_link) demand_.pause_transfer = {};
  demand_.clear_path_until = {};
  peer::Finish& finish = *actions.to_peer(attempt_).mutable_finish();
  *finish.mutable_seal() = pause_->stopped->seal();
  finish.set_machine_state(pause_->stopped->machine_state());
  finish.set_paused_for_us(to_us(now - pause_->began));
  finish.set_guest_lost_us(tally().guest_lost_us());
  finish.set_memory_chunks(flow_.memory_chunks);
  for (const DeviceWatch::Device& device : devices_.all()) finish.add_stream_ends(device.offset);
}

// One lost packet costs TCP 200 ms unless another follows it.
Time Source::repeat_grant(Time now, Actions& actions) {
  Repeats& repeats = grant_->repeats;
  if (abandoned_ || grant_->destination_runs) return now + host_.tick;
  if (now >= repeats.next) {
    *actions.to_peer(attempt_, /*twice=*/true).mutable_grant() = pause_->stopped->seal();
    repeats.next = now + repeats.interval;
    repeats.interval = std::min(scaled(repeats.interval, 1.5), host_.tick);
  }
  return repeats.next;
}

bool Source::in_pause(Time now) const {
  if (!granted()) return stage_ >= Stage::kPausing && stage_ <= Stage::kGivingUp && now < pause_is_over_at();
  return !grant_->destination_runs && now < pause_->began + limits_.pause_budget;
}

bool Source::wants_to_ask(Time now) const {
  if (!grant_) return false;
  // A destination that runs the VM will say so unasked. Asking then only shows operators who is waited for.
  const Duration patience = grant_->destination_runs ? 2s : std::max(limits_.pause_budget / 2, 4 * flow_.round_trip);
  return abandoned_ || now - grant_->given_at >= patience;
}

std::optional<cluster::Ending> Source::legacy_verdict() const {
  const std::vector<uint32_t> regrown = readiness_->voided_by();
  if (regrown.empty()) return std::nullopt;
  return legacy_regrowth_ending(regrown, destination_);
}

}  // namespace baton::migration
