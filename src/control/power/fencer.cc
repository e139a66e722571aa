// Follows each silent host, and takes its next step.
#include "control/power/fencer.h"

#include <fmt/core.h>

#include "control/fencing/fence.h"
#include "control/hosts/fenced_runs.h"
#include "control/state/keys.h"
#include "host/beat/beat_file.h"

namespace baton::control {
namespace {

constexpr Duration kReviewEvery = 1s;
constexpr Duration kReadEvery = 10s;
// So that reading thousands of hosts that are cut off, again and again, takes no more than two or three processors.
constexpr Duration kRestForEachSuspect = 50ms;
// A fence or a cut follows what was seen this soon, or not at all.
constexpr Duration kFreshFor = 3s;
constexpr Duration kRestAfterAllFailed = 30s;
constexpr Duration kRestAfterHoldWrite = 5s;
constexpr size_t kMostHoldWrites = 100;
// Hosts that lose their power together are missed up to this far apart.
constexpr Duration kMissedApart = 10s;
// In a larger one, some host of another rack would too often fail just as one is cut.
constexpr size_t kHostsOfALargeFleet = 1000;

std::string identity_of(const Host& host, const PowerTable& table) {
  std::string identity = fmt::format("{} {}", host.record.run(), host.record.reachability_changed_at());
  for (const v1::PowerMethod& method : table.of(host).record.methods())
    identity += fmt::format(";{} {}", describe(method), table.is_checked(method, host));
  return identity;
}

int32_t highest_priority_on(const Host& host) {
  int32_t highest = INT32_MIN;
  for (const Vm* vm : host.vms) {
    if (vm->owner == &host && should_run(vm->record)) highest = std::max(highest, vm->record.policy().priority());
  }
  return highest;
}

bool is_on_record_as_off(const Host& host, const PowerTable& table) {
  const uint64_t absence = table.of(host).record.read_off_in();
  return absence != 0 && absence == host.record.reachability_changed_at();
}

// It is probably being rebooted or flashed.
bool is_expected_to_be_silent(const Host& host, const Fleet& fleet) {
  return host.vms.empty() && is_out_for_maintenance(host, fleet);
}

// From its loss of power until its record says that it is unreachable.
Duration time_to_miss_a_host(const Fleet& fleet) {
  const Pulse pulse = Pulse::for_fleet(fleet.hosts().size());
  return pulse.patience + pulse.silence + pulse.spread + kReviewEvery;
}

// One that was missed when a cut of `host` may have taken effect, and is still away.
const Host* host_lost_with_cut_of(const Host& host, const PowerTable& table, const Fleet& fleet) {
  const uint64_t absence = host.record.reachability_changed_at();
  // The record does not say whose each cut was.
  const std::vector<uint64_t> cuts = table.recent_cuts();
  const auto first_cut = std::ranges::lower_bound(cuts, absence);
  const uint64_t from = first_cut == cuts.end() ? absence : *first_cut;
  const uint64_t until = host.record.cut_pending_until() + to_ms(time_to_miss_a_host(fleet));
  for (const std::string& name : fleet.hosts_not_up()) {
    const Host& other = fleet.hosts().at(name);
    const uint64_t missed_at = other.record.reachability_changed_at();
    const bool is_near = fleet.hosts().size() < kHostsOfALargeFleet || other.spec().rack() == host.spec().rack();
    if (&other != &host && is_near && other.record.unreachable() && missed_at > from && missed_at <= until &&
        !is_expected_to_be_silent(other, fleet))
      return &other;
  }
  return nullptr;
}

}  // namespace

const MethodResult* Fencer::Suspect::off_by() const {
  if (std::ranges::any_of(reading, &MethodResult::machine_is_on)) return nullptr;
  const auto off = std::ranges::find_if(reading, &MethodResult::all_off);
  return off == reading.end() ? nullptr : &*off;
}

bool Fencer::Suspect::confirmed_cut_is_pending() const {
  return confirmed_cut && confirmed_cut->second == host.record.cut_pending_until();
}

Fencer::Fencer(Context& context, Helpers helpers)
    : context_(context),
      helpers_(helpers),
      schedule_(context, helpers.membership, [this](const Host& host) { review(host); }) {
  context.fleet.add_listener(*this);
}

// After a restore, the records of a host that has not reported may be of another run or another machine.
void Fencer::on_host(const Host& host) {
  if (!helpers_.calls.available()) return;
  const bool silent = host.in_service() && !host.up() && host.accounted_for;
  const std::string identity = silent ? identity_of(host, helpers_.table) : "";
  if (const auto old = suspects_.find(&host); old != suspects_.end() && old->second->identity != identity) {
    set_about_to_be_fenced(*old->second, false);
    suspects_.erase(old);
    helpers_.brakes.set_unexplained(host, false);
    helpers_.second_opinion.forget(host);
  }
  if (!silent) return;
  std::shared_ptr<Suspect>& suspect = suspects_[&host];
  if (!suspect) suspect = std::make_shared<Suspect>(Suspect{host, identity});
  count(*suspect);
  if (helpers_.table.has_devices(host)) schedule_.visit_within(host, 0s);
}

void Fencer::on_host_load(const Host& host) {
  if (const auto suspect = suspects_.find(&host); suspect != suspects_.end()) count(*suspect->second);
}

void Fencer::count(Suspect& suspect) {
  const bool off = suspect.off_by() != nullptr;
  helpers_.brakes.set_unexplained(suspect.host, !off && !is_expected_to_be_silent(suspect.host, context_.fleet));
}

// A controller waits for at least this long before it calls a host unreachable.
Duration Fencer::wait_left(const Host& host) const {
  const Duration unrecorded = std::min<Duration>(Pulse::for_fleet(context_.fleet.hosts().size()).silence, 4s);
  return helpers_.table.wait() - unrecorded - context_.clock.since(host.record.reachability_changed_at());
}

void Fencer::review(const Host& host) {
  const auto found = suspects_.find(&host);
  if (found == suspects_.end() || !helpers_.table.has_devices(host)) return;
  Suspect& suspect = *found->second;
  const Duration left = wait_left(host);
  schedule_.visit_within(host, left > 0s ? std::min(left, kReviewEvery) : kReviewEvery);
  count(suspect);
  if (is_expected_to_be_silent(host, context_.fleet)) return record_hold(suspect, {});
  const std::optional<PowerHold> hold = advance(suspect);
  if (hold) suspect.ready_since.reset();
  // Otherwise its fence is at hand, and that write would only be in the way.
  if (hold || left > 0s) record_read_as_off(suspect);
  if (hold && left <= 0s) record_hold(suspect, holds_up_a_vm(host) ? *hold : PowerHold{});
}

std::optional<PowerHold> Fencer::advance(Suspect& suspect) {
  const Host& host = suspect.host;
  const PowerTable& table = helpers_.table;
  const Time now = context_.now();
  const SecondOpinion::Opinion opinion = helpers_.second_opinion.on(host);
  if (helpers_.reports.refused_agent(host.name)) suspect.called_at = now;
  const Duration time_to_tell = SecondOpinion::time_to_tell(std::max(table.beat_interval(), opinion.interval));
  const Host* later_name = table.machines().later_name_of(host);
  const bool seems_alive =
      later_name || std::max(opinion.alive_at, suspect.called_at) > now - std::max(table.wait(), time_to_tell);
  const bool is_due = wait_left(host) <= 0s && !seems_alive;
  set_about_to_be_fenced(suspect, suspect.off_by() && !seems_alive && wait_left(host) <= kMissedApart);
  std::optional<PowerHold> partition = suspect.off_by() ? std::nullopt : partition_around(suspect);
  // Only a host that might be cut, so that an outage of thousands costs no dials.
  if (!suspect.off_by() && !suspect.was_in_partition && holds_up_a_vm(host)) helpers_.second_opinion.knock_at(host);

  const MethodResult* off = suspect.off_by();
  // Only the operator's word says that it is this host's, so a beat gets the time to show that it is not.
  const bool may_be_contradicted = off && is_trusted(off->method) && opinion.watched_for <= time_to_tell;
  const Duration rest = std::max(kReadEvery, kRestForEachSuspect * std::ssize(suspects_));
  if (!suspect.busy && off && is_due && !may_be_contradicted) {
    if (ensure_fresh(suspect, *off) && !doubt_cut(suspect)) fence(suspect);
  } else if (!suspect.busy && suspect.confirmed_cut_is_pending() && is_cut_pending(host, context_)) {
    record_cut_as_done(suspect);
  } else if (!suspect.busy && suspect.read_at < now - rest) {
    read(suspect);
  }

  if (later_name) {
    return PowerHold{v1::HostPower::SEEN_ALIVE,
                     fmt::format("its machine is now host {}; see the runbook on renaming a host", later_name->name)};
  }
  if (partition) return partition;
  if (seems_alive) {
    return PowerHold{v1::HostPower::SEEN_ALIVE,
                     opinion.alive_at != Time::min()
                         ? "the machine or its guests are seen to run; mend its agent, or that agent's network"
                         : "an agent is asking for its name; `baton host show` says why it is refused"};
  }
  return is_due && !suspect.off_by() ? cut_unless_braked(suspect, opinion) : std::nullopt;
}

// If a trusted device has turned off another host instead, that one is soon missed. This host's guests may then only be
// frozen, so the device's check no longer holds.
bool Fencer::doubt_cut(Suspect& suspect) {
  const Host& host = suspect.host;
  const auto proves_it = [](const MethodResult& result) { return result.all_off() && !is_trusted(result.method); };
  if (!has_been_cut(host) || std::ranges::any_of(suspect.reading, proves_it)) return false;
  if (const Duration left = time_to_miss_a_host(context_.fleet) - (context_.now() - suspect.off_since); left > 0s) {
    schedule_.visit_within(host, std::min(left, kReviewEvery));
    return true;
  }
  const Host* lost = host_lost_with_cut_of(host, helpers_.table, context_.fleet);
  if (!lost) return false;
  const std::string off = describe(suspect.off_by()->method);
  const std::string problem = fmt::format(
      "{}: host {} fell silent when this was cut, so it may feed that host instead; check the cables", off, lost->name);
  cluster::PowerRecord record = helpers_.table.of(host).record;
  for (v1::PowerMethod& method : *record.mutable_methods()) {
    if (describe(method) != off) continue;
    method.set_checked(false);
    method.set_problem(problem);
  }
  write_row(suspect, record, problem);
  return true;
}

// The last hosts to come back from a partition get the whole wait.
std::optional<PowerHold> Fencer::partition_around(Suspect& suspect) const {
  std::optional<PowerHold> hold = helpers_.brakes.partition_around(suspect.host);
  if (std::exchange(suspect.was_in_partition, hold.has_value()) && !hold)
    suspect.partition_ends = helpers_.brakes.last_return() + helpers_.table.wait();
  if (hold || context_.now() >= suspect.partition_ends) return hold;
  return PowerHold{v1::HostPower::PARTITION, "a partition is just ending, so the wait has begun again"};
}

// A planner that is new gives it the whole time again.
bool Fencer::may_be_booting(const Suspect& suspect, const SecondOpinion::Opinion& opinion) const {
  const Duration time_to_boot = SecondOpinion::time_to_tell(from_ms(host::BeatFile::kNoticeMs));
  const bool was_off = suspect.was_read_as_off || is_on_record_as_off(suspect.host, helpers_.table);
  return (opinion.gave_notice || was_off) &&
         (opinion.watched_for < time_to_boot || opinion.alive_at > context_.now() - time_to_boot);
}

std::optional<PowerHold> Fencer::cut_unless_braked(Suspect& suspect, const SecondOpinion::Opinion& opinion) {
  if (!holds_up_a_vm(suspect.host)) return PowerHold{};
  if (suspect.busy) return std::nullopt;
  if (suspect.reading.empty()) {
    return PowerHold{v1::HostPower::NO_USABLE_DEVICE,
                     "none of its power devices has passed its check; cut its power yourself, and fence it"};
  }
  // A device that does not answer is sent no cut, which it might carry out at any later time.
  std::vector<const MethodResult*> answering;
  for (const MethodResult& result : suspect.reading) {
    if (result.error.empty() && result.on > 0) answering.push_back(&result);
  }
  if (answering.empty()) {
    return PowerHold{v1::HostPower::POWER_UNKNOWN, "its power cannot be read; if you know that it is off, fence it. " +
                                                       suspect.reading.front().error};
  }
  // No check is made while a host is silent, and its outlet may have gone to another machine.
  if (context_.clock.since(suspect.host.record.reachability_changed_at()) > helpers_.table.wait() + kCheckEvery)
    std::erase_if(answering, [](const MethodResult* result) { return is_trusted(result->method); });
  if (answering.empty()) {
    return PowerHold{
        v1::HostPower::NO_USABLE_DEVICE,
        "it has been silent for over a day, so its trusted devices may be another machine's by now; cut its "
        "power yourself, and fence it"};
  }
  if (auto hold = helpers_.brakes.on_cutting(suspect.host)) return hold;
  if (may_be_booting(suspect, opinion)) {
    return PowerHold{v1::HostPower::MAINTENANCE,
                     fmt::format("{}, so it may be rebooting; wait, or cut its power yourself and fence it",
                                 opinion.gave_notice ? "its agent was told to stop" : "its power has come back")};
  }
  if (opinion.is_withdrawn) {
    return PowerHold{v1::HostPower::NO_SECOND_OPINION,
                     "it has no beat, as when its agent ends while no guest runs, so it may be sound; start its agent, "
                     "or cut its power yourself and fence it"};
  }
  if (!opinion.has_stopped) {
    if (opinion.watched_for < 2 * SecondOpinion::time_to_tell(helpers_.table.beat_interval())) return std::nullopt;
    return PowerHold{v1::HostPower::NO_SECOND_OPINION,
                     "no other host can read its beat on the shared storage, so its guests may be running"};
  }
  if (auto hold = helpers_.brakes.on_storage_for_vms_of(suspect.host)) {
    suspect.ready_since.reset();
    // One with no reason only awaits an answer, which must not withdraw the hold that is on record.
    return hold->why.empty() ? std::nullopt : hold;
  }
  if (!opinion.has_been_dialled) return std::nullopt;
  if (context_.now() < suspect.next_cut) {
    return PowerHold{v1::HostPower::POWER_UNKNOWN,
                     "it still reads on after a cut; cut its power yourself, and fence it"};
  }
  const std::shared_ptr<Suspect> other = being_cut_.lock();
  if (other && (other->busy || (other->off_by() && other->read_at > context_.now() - kFreshFor))) {
    suspect.ready_since.reset();
    return std::nullopt;
  }
  const MethodResult& result = *answering[suspect.cuts_tried % answering.size()];
  // It may have gone off meanwhile, and a needless cut that fails would keep it out for minutes.
  if (!ensure_others_are_still_off(suspect) || !ensure_fresh(suspect, result)) return std::nullopt;
  suspect.ready_since.reset();
  if (++suspect.cuts_tried % answering.size() == 0) suspect.next_cut = context_.now() + kRestAfterAllFailed;
  record_intent(suspect, result.method);
  return std::nullopt;
}

// A reading is as old as its start. If one of all the methods takes too long, as beside a BMC that is silent, the
// method that matters is read again alone. A method that is slow in itself has then said the same twice running.
bool Fencer::ensure_fresh(Suspect& suspect, const MethodResult& result) {
  const Time oldest = context_.now() - kFreshFor;
  const bool has_just_ended = suspect.read_at > oldest;
  const std::string method = describe(result.method);
  if (result.began > oldest || (has_just_ended && suspect.read_alone == method)) return true;
  read(suspect, has_just_ended && suspect.read_alone.empty() ? method : "");
  return false;
}

// Those that are off do not count toward a partition, but their power may have come back.
bool Fencer::ensure_others_are_still_off(Suspect& suspect) {
  const Time since = suspect.ready_since.value_or(context_.now());
  suspect.ready_since = since;
  std::set<const Host*, ByName> outdated;
  for (const auto& [host, other] : suspects_) {
    const MethodResult* off = other->off_by();
    if (off && off->began < since && !is_expected_to_be_silent(*host, context_.fleet)) outdated.insert(host);
  }
  for (const Host* host : outdated) {
    if (Suspect& other = *suspects_.at(host); !other.busy) read(other);
  }
  return outdated.empty();
}

void Fencer::read(Suspect& suspect, const std::string& alone) {
  suspect.busy = true;
  const auto methods = [this, &host = suspect.host, ref = ref(suspect), alone] {
    std::vector<v1::PowerMethod> usable = helpers_.table.usable_methods(host);
    std::erase_if(usable,
                  [&](const auto& each) { return ref.expired() || (!alone.empty() && describe(each) != alone); });
    return usable;
  };
  helpers_.calls.read(suspect.host, DeviceCalls::kFencing, methods, [this, ref = ref(suspect), alone](auto results) {
    const std::shared_ptr<Suspect> suspect = ref.lock();
    if (!suspect) return;
    suspect->busy = false;
    const auto earlier = std::ranges::find(suspect->reading, alone, [](auto& each) { return describe(each.method); });
    if (earlier != suspect->reading.end() && !results.empty()) {
      *earlier = std::move(results.front());
    } else {
      suspect->reading = std::move(results);
    }
    suspect->read_at = context_.now();
    suspect->read_alone = alone;
    suspect->was_read_as_off |= suspect->off_by() != nullptr;
    suspect->off_since = suspect->off_by() ? std::min(suspect->off_since, context_.now()) : kNever;
    count(*suspect);
    schedule_.visit_within(suspect->host, 0s);
  });
}

void Fencer::record_intent(Suspect& suspect, const v1::PowerMethod& method) {
  const Host& host = suspect.host;
  const PowerTable& table = helpers_.table;
  const Fleet& fleet = context_.fleet;
  suspect.busy = true;
  suspect.confirmed_cut.reset();
  being_cut_ = ref(suspect);

  cluster::HostRecord record = host.record;
  record.set_cut_run(record.run());
  record.set_cut_pending_until(context_.clock.now_ms() + to_ms(kLongestCut + kLongestDeviceDelay));
  cluster::FencingRecord fencing = table.fencing();
  const std::vector<uint64_t> recent = table.recent_cuts();
  fencing.mutable_cuts()->Assign(recent.begin(), recent.end());
  if (!has_been_cut(host)) fencing.add_cuts(context_.clock.now_ms());

  store::Transaction transaction{.conditions = {helpers_.membership.term(),
                                                context_.store.in_this_timeline(),
                                                {.key = keys::kPower + host.name, .revision = table.of(host).revision},
                                                // A cordon that the mirror lacks has written one of these two.
                                                fleet.no_new_cordons(),
                                                {.key = keys::kBooking + host.name,
                                                 .revision = std::min(host.booking.revision, fleet.caught_up())}}};
  swap_in(transaction, keys::kHost + host.name, host.revision, record);
  swap_in(transaction, keys::kFencing, table.fencing_revision(), fencing);
  const std::pair pending{host.record.cut_pending_until(), record.cut_pending_until()};
  auto on_outcome = [this, ref = ref(suspect), method, pending, decided = context_.now()](const auto& outcome) {
    const std::shared_ptr<Suspect> suspect = ref.lock();
    if (!suspect) return;
    const bool still_wanted = context_.now() < decided + kFreshFor &&
                              !is_out_for_maintenance(suspect->host, context_.fleet) &&
                              !helpers_.reports.refused_agent(suspect->host.name) &&
                              helpers_.second_opinion.on(suspect->host).alive_at < decided;
    if (committed(outcome) && still_wanted) return cut(*suspect, method, decided + kLongestCut, pending);
    suspect->busy = false;
    suspect->next_cut = Time::min();
    --suspect->cuts_tried;
  };
  context_.commit(std::move(transaction), std::move(on_outcome));
}

void Fencer::cut(Suspect& suspect, const v1::PowerMethod& method, Time deadline,
                 std::pair<uint64_t, uint64_t> pending) {
  context_.observer.on_note("power_cut", suspect.host.name, describe(method));
  helpers_.calls.cut(suspect.host, method, deadline, [this, ref = ref(suspect), pending](const auto& results) {
    const std::shared_ptr<Suspect> suspect = ref.lock();
    if (!suspect) return;
    if (results.front().all_off()) {
      suspect->confirmed_cut = pending;
      suspect->off_since = context_.now();
    } else {
      context_.observer.on_note("power_cut_failed", suspect->host.name, results.front().error);
    }
    read(*suspect);
  });
}

// No fence is at hand to say so, and the host may be turned on first. The time stays, as a sign that it has been cut.
void Fencer::record_cut_as_done(Suspect& suspect) {
  const Host& host = suspect.host;
  suspect.busy = true;
  cluster::HostRecord record = host.record;
  record.set_cut_pending_until(std::max(suspect.confirmed_cut->first, context_.clock.now_ms()));
  store::Transaction transaction{.conditions = {helpers_.membership.term()}};
  swap_in(transaction, keys::kHost + host.name, host.revision, record);
  context_.commit(std::move(transaction), [ref = ref(suspect)](const store::Outcome&) {
    if (const std::shared_ptr<Suspect> suspect = ref.lock()) suspect->busy = false;
  });
}

void Fencer::set_about_to_be_fenced(Suspect& suspect, bool soon) {
  if (const auto rank = std::exchange(suspect.rank, std::nullopt)) ranks_.erase(*rank);
  if (soon) suspect.rank = ranks_.insert(highest_priority_on(suspect.host));
}

void Fencer::fence(Suspect& suspect) {
  const Host& host = suspect.host;
  suspect.busy = true;
  cluster::HostRecord record = host.record;
  record.set_fenced_through(describe(suspect.off_by()->method));
  // That cut has arrived. An earlier one still may.
  if (suspect.confirmed_cut_is_pending()) record.set_cut_pending_until(suspect.confirmed_cut->first);
  store::Transaction transaction = fence_write(host, std::move(record), context_);
  transaction.conditions.push_back(helpers_.membership.term());
  transaction.conditions.push_back({.key = keys::kPower + host.name, .revision = helpers_.table.of(host).revision});
  context_.commit(std::move(transaction), [this, &host, ref = ref(suspect)](const store::Outcome& outcome) {
    if (committed(outcome)) context_.observer.on_note("host_fenced", host.name, host.record.fenced_through());
    if (const std::shared_ptr<Suspect> suspect = ref.lock()) suspect->busy = false;
  });
}

void Fencer::record_hold(Suspect& suspect, const PowerHold& hold) {
  const Host& host = suspect.host;
  const PowerTable::Row& row = helpers_.table.of(host);
  const uint64_t absence = host.record.reachability_changed_at();
  if (hold.why == (row.record.absence() == absence ? row.record.why() : "")) return;
  cluster::PowerRecord record = row.record;
  record.set_hold(hold.kind);
  record.set_why(hold.why);
  record.set_absence(absence);
  write_row(suspect, record, hold.why);
}

// So that the next planner knows too that the host is booting, should its power come back.
void Fencer::record_read_as_off(Suspect& suspect) {
  if (!suspect.was_read_as_off || is_on_record_as_off(suspect.host, helpers_.table)) return;
  cluster::PowerRecord record = helpers_.table.of(suspect.host).record;
  record.set_read_off_in(suspect.host.record.reachability_changed_at());
  write_row(suspect, record, "");
}

void Fencer::write_row(Suspect& suspect, const cluster::PowerRecord& record, const std::string& why) {
  // Such a check is dated by the revision of its record.
  if (helpers_.table.has_undated_check(suspect.host)) return;
  if (context_.now() < suspect.next_hold_write || hold_writes_ == kMostHoldWrites) return;
  suspect.next_hold_write = context_.now() + kRestAfterHoldWrite;
  const Host& host = suspect.host;
  store::Transaction transaction{.conditions = {helpers_.membership.term()}};
  swap_in(transaction, keys::kPower + host.name, helpers_.table.of(host).revision, record);
  ++hold_writes_;
  context_.commit(std::move(transaction), [this, &host, why](const store::Outcome& outcome) {
    --hold_writes_;
    if (committed(outcome) && !why.empty()) context_.observer.on_note("fence_held", host.name, why);
  });
}

}  // namespace baton::control
