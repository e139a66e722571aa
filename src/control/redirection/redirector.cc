// Compares when an attempt would finish where it is with when it would on the host that placement offers.
#include "control/redirection/redirector.h"

namespace baton::control {
namespace {

// So that no VM is passed around.
constexpr uint32_t kMostAttempts = 3;
// From the decision until the next attempt is sending.
constexpr Duration kChangeOver = 500ms;
// Rates are only roughly known.
constexpr double kMargin = 1.2;
// The peaks of equal hosts differ by less than the first. What one takes at times is within the second of its peak.
constexpr double kFasterLink = 1.6;
constexpr double kFall = 3;
// Slowness may pass. So it must have lasted this long, and longer by a part of the work that leaving would waste.
constexpr Duration kLeastPatience = 1s;
constexpr double kPatienceForWorkDone = 1.0 / 3;
// A long drain gives chance more occasions to mislead, and can afford to wait for this part of its time left.
constexpr double kPatienceInADrain = 0.1;
constexpr Duration kMostPatienceInADrain = 5s;
// An attempt that its drain would not have to wait for leaves only if it gains this much.
constexpr int kGainThatAlwaysPays = 3;
// Hosts behind one full uplink get parts of it that differ by up to this factor.
constexpr double kUnevenUplink = 4;
// A slow host is sent little, so nothing would show that it has recovered.
constexpr Duration kFindingStands = 60s;
constexpr size_t kMostLoadsRemembered = 10'000;

}  // namespace

Redirector::Redirector(Context& context, const Membership& membership, const Reports& reports, Placement& placement,
                       Planner& planner)
    : context_(context), membership_(membership), reports_(reports), placement_(placement), planner_(planner) {
  context.fleet.add_listener(*this);
}

void Redirector::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  if (!vm || !vm->record.has_attempt()) slow_loads_.erase(before.name());
}

void Redirector::on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat) {
  const SlowHost* slow = find(slow_hosts_, host.name);
  const Rate ingress = Rate::of(Bytes{heartbeat.received_bytes_per_s()}, 1s);
  if (slow && (context_.now() > slow->confirmed_at + kFindingStands ||
               ingress.bytes_per_s > kFasterLink * slow->finding.highest.bytes_per_s)) {
    slow_hosts_.erase(host.name);
    placement_.set_measured_capacity(host, {});
  }
  if (!membership_.planning()) return;
  for (const auto& report : heartbeat.vms()) {
    const Vm* vm = report.has_progress() ? context_.fleet.vm(report.vm()) : nullptr;
    if (!vm || vm->owner != &host || !progress_of(*vm)) continue;
    if (report.limited_by_destination()) bottlenecks_.on_limited(context_.now(), vm->record.attempt().destination());
    judge_devices(*vm, report);
  }
  if (heartbeat.has_received_bytes_per_s()) on_ingress(host, ingress);
}

void Redirector::on_ingress(const Host& host, Rate rate) {
  const Duration patience =
      std::clamp(scaled(placement_.time_left_in_drains(), kPatienceInADrain), kLeastPatience, kMostPatienceInADrain);
  std::optional<Bottlenecks::Finding> finding = bottlenecks_.on_ingress(context_.now(), host.name, rate, patience);
  if (finding && is_unlike_the_rest(host, finding->highest)) {
    const SlowHost* known = find(slow_hosts_, host.name);
    if (known && known->finding.highest.bytes_per_s < kFall * finding->highest.bytes_per_s)
      finding->since = known->finding.since;
    finding->rate = allowing_for_uplink(host, finding->rate);
    slow_hosts_[host.name] = {*finding, context_.now()};
    placement_.set_measured_capacity(host, finding->rate);
  }
  if (const SlowHost* slow = find(slow_hosts_, host.name)) judge_arrivals(host, slow->finding);
}

// The best rate that any host has had is no measure, since under load no other host would reach it either.
// A host that has once kept up must have fallen further, since chance brings equal hosts slow moments.
bool Redirector::is_unlike_the_rest(const Host& host, Rate rate) const {
  const double usual = placement_.usual_ingress().bytes_per_s;
  const bool has_kept_up = kFasterLink * placement_.peak_ingress(host).bytes_per_s >= usual;
  return (has_kept_up ? kFall : kFasterLink) * rate.bytes_per_s < usual;
}

// If its neighbours limit their sources too, the bottleneck may be their rack's uplink. The host will then get more of
// that as they finish, and all will be done at about the same time.
Rate Redirector::allowing_for_uplink(const Host& host, Rate rate) const {
  Rate together;
  Bytes incoming;
  for (const std::string& name : context_.fleet.hosts_in_rack(host.spec().rack())) {
    const std::optional<Rate> its_rate = bottlenecks_.rate_if_limiting(context_.now(), name);
    if (!its_rate) continue;
    together.bytes_per_s += its_rate->bytes_per_s;
    incoming += placement_.incoming(context_.fleet.hosts().at(name));
  }
  const Rate its_part = Rate::of(placement_.incoming(host), together.time_for(incoming));
  return std::clamp(its_part, rate, Rate{kUnevenUplink * rate.bytes_per_s});
}

// Those that have the least to lose go first, and each that goes leaves more of the link to the rest.
void Redirector::judge_arrivals(const Host& host, const Bottlenecks::Finding& finding) {
  std::vector<std::pair<Bytes, const Vm*>> arrivals;
  for (const Vm* vm : host.vms) {
    if (vm->record.attempt().destination() == host.name && progress_of(*vm)) arrivals.emplace_back(bytes_done(*vm), vm);
  }
  std::ranges::stable_sort(arrivals, {}, [](const auto& arrival) { return arrival.first; });
  Prospect prospect{.slow_since = finding.since, .capacity = finding.rate};
  const Bytes incoming = placement_.incoming(host);
  for (const auto& [done, vm] : arrivals) {
    const Bytes left = vm->size - done;
    const Bytes all_left = incoming - prospect.leaving;
    // One that is being sent shares the link with the others. One that waits for its turn may be its source's last.
    const bool is_being_sent = reports_.of_migration(vm->record.attempt().migration()).path_rate.known();
    prospect.time_left = is_being_sent ? finding.rate.time_for(std::min(all_left, left * arrivals.size()))
                                       : std::max(finding.rate.time_for(all_left),
                                                  placement_.time_to_send(*vm->owner) + finding.rate.time_for(left));
    if (leave_if_sooner(*vm, prospect)) prospect.leaving += left;
  }
}

void Redirector::judge_devices(const Vm& vm, const cluster::HostHeartbeat::VmReport& report) {
  if (best_loads_.size() >= kMostLoadsRemembered) best_loads_.clear();
  Prospect prospect;
  std::optional<uint32_t> slowest;
  for (const cluster::HostHeartbeat::DeviceLoad& load : report.device_loads()) {
    const Rate rate = Rate::of(Bytes{load.bytes_per_s()}, 1s);
    Rate& best = best_loads_[{vm.likeness, load.device()}];
    best = std::max(best, rate);
    if (!load.backed_up()) continue;
    const Bytes left{load.bytes_left()};
    prospect.load_elsewhere = std::max(prospect.load_elsewhere, best.time_for(left + Bytes{load.bytes_taken()}));
    if (kFall * rate.bytes_per_s >= best.bytes_per_s || rate.time_for(left) <= prospect.time_left) continue;
    prospect.time_left = rate.time_for(left);
    slowest = load.device();
  }
  if (!slowest) return void(slow_loads_.erase(vm.name));
  SlowLoad& slow = slow_loads_[vm.name];
  if (slow.attempt != vm.record.attempt().number()) slow = {vm.record.attempt().number(), context_.now()};
  prospect.slow_since = slow.since;
  // The VM may be slower than those that look like it. It must not leave its next host on the same evidence.
  if (leave_if_sooner(vm, prospect)) best_loads_.erase({vm.likeness, *slowest});
}

bool Redirector::leave_if_sooner(const Vm& vm, const Prospect& prospect) {
  const cluster::Attempt& attempt = vm.record.attempt();
  const v1::Progress& progress = *progress_of(vm);
  const Migration* migration = context_.fleet.migration(attempt.migration());
  if (!migration || migration->record.pinned() || migration->stored().attempts() >= kMostAttempts) return false;
  if (attempt.unwanted() || progress.phase() > v1::PHASE_PRECOPY || !planner_.may_start()) return false;

  const Placement::Choice choice = placement_.choose(Wish::to_migrate(vm, context_.fleet));
  const Host* other = choice.host;
  if (!other || choice.doubts.any() || other->spec().protocol() == v1::PROTOCOL_LEGACY) return false;
  // A neighbour may be behind the same full uplink.
  const bool may_share_uplink = context_.fleet.hosts_in_rack(other->spec().rack()).contains(attempt.destination());
  const double faster = may_share_uplink ? kUnevenUplink : kFasterLink;
  if (placement_.ingress_capacity(*other).bytes_per_s < faster * prospect.capacity.bytes_per_s) return false;

  const auto time_to_send = [&](Bytes bytes) { return placement_.time_if_sent_alone(*vm.owner, *other, bytes); };
  const Duration wasted = time_to_send(bytes_done(vm));
  if (context_.now() - prospect.slow_since < kLeastPatience + scaled(wasted, kPatienceForWorkDone)) return false;

  const Duration load = std::max(prospect.load_elsewhere, reports_.load_time(vm).value_or(0s));
  const Duration anew =
      std::max({placement_.time_to_receive(*other, prospect.leaving + vm.size),
                placement_.time_to_send(*vm.owner) + wasted, kChangeOver + std::max(time_to_send(vm.size), load)});
  // A deadline that it would meet where it is must not be put at risk.
  const Duration to_deadline = from_ms(attempt.settings().deadline_ms()) - from_ms(progress.at_ms());
  if (prospect.time_left < to_deadline && 2 * anew > to_deadline) return false;
  const Duration awaited = std::min(placement_.time_left_in_drains(), kGainThatAlwaysPays * anew);
  if (prospect.time_left <= std::max(scaled(anew, kMargin) + wasted, awaited)) return false;
  return planner_.redirect(vm);
}

// Null until the source has reported on the present attempt.
const v1::Progress* Redirector::progress_of(const Vm& vm) const {
  const v1::Progress& progress = reports_.of_migration(vm.record.attempt().migration()).progress;
  return vm.record.has_attempt() && progress.attempt() == vm.record.attempt().number() ? &progress : nullptr;
}

// What would have to be sent again. State that has since become dirty has to be in any case.
Bytes Redirector::bytes_done(const Vm& vm) const {
  const v1::Progress& progress = *progress_of(vm);
  const Bytes gone = Bytes{progress.total_bytes()} - Bytes{progress.left_bytes()};
  return std::min(gone, Bytes{progress.tally().sent_bytes()});
}

}  // namespace baton::control
