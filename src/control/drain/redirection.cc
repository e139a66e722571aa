// Finds the attempts that would finish late, and asks whether starting again would pay. See
// journal/drain-scheduling.md.
#include "control/drain/redirection.h"

namespace baton::control {
namespace {

// So that no VM is passed around.
constexpr uint32_t kMostAttempts = 3;
constexpr double kMostSentShare = 0.25;
// From the decision until the next attempt is sending.
constexpr Duration kChangeOver = 500ms;
// Rates are only roughly known.
constexpr double kMargin = 1.2;
// What a host's senders must be leaving unused, as a multiple of its peak. Tenants' flows alone make it about 0.5.
constexpr double kUnusedOverPeak = 1.5;
// The share of the drain's remaining time for which a plateau must have lasted. Other hosts have work for longer.
constexpr double kPatience = 0.1;
// Between two choices. Judging a source takes about a twentieth of this.
constexpr Duration kRestForEachSource = 200us;

}  // namespace

std::vector<const Vm*> Redirector::choose(std::span<const Host* const> sources) {
  const Duration rest = kRestForEachSource * std::ssize(sources);
  if (context_.now() < chosen_at_ + rest) return {};
  std::map<std::string, Arrivals> by_destination;
  std::map<std::string, std::vector<const Host*>> by_rack;
  for (const Host* source : sources) by_rack[source->spec().rack()].push_back(source);
  std::erase_if(rack_peaks_, [&](const auto& entry) { return !by_rack.contains(entry.first); });
  for (const auto& [rack, hosts] : by_rack) {
    const double share = share_that_uplink_allows(rack, hosts);
    // Where a rack's hosts take turns with reservations, their rates say nothing about destinations.
    const auto reserves = [this](const Host* host) { return reports_.of_host(host->name).traffic.reservation() != 0; };
    if (std::ranges::any_of(hosts, reserves)) continue;
    for (const Host* host : hosts) add_attempts_of(*host, {share * below_its_peak(*host).bytes_per_s}, by_destination);
  }

  const Duration elapsed = std::min(context_.now() - std::exchange(chosen_at_, context_.now()), kChangeOver + rest);
  std::erase_if(pressed_, [&](const auto& entry) { return !by_destination.contains(entry.first); });
  std::vector<const Vm*> chosen;
  for (auto& [name, arrivals] : by_destination) {
    const Host* destination = context_.fleet.host(name);
    const Rate capacity = destination ? capacity_of(*destination, arrivals.unused, elapsed) : Rate{};
    if (!capacity.known()) continue;
    std::ranges::stable_sort(arrivals.vms, {}, [&](const Vm* vm) { return share_sent(*vm); });
    const auto vm =
        std::ranges::find_if(arrivals.vms, [&](const Vm* each) { return should_move(*each, *destination, capacity); });
    if (vm != arrivals.vms.end()) chosen.push_back(*vm);
  }
  return chosen;
}

Rate Redirector::below_its_peak(const Host& source) const {
  const Rate peak = reports_.present_rates().of(source.name, context_.now(), {}).peak;
  const auto sending = static_cast<double>(reports_.of_host(source.name).traffic.bytes_per_s());
  return {std::max(peak.bytes_per_s - sending, 0.0)};
}

// Of what the sources are sending less than they have done. The rest has gone to their neighbours, by their weights,
// and says nothing about any destination.
double Redirector::share_that_uplink_allows(const std::string& rack, std::span<const Host* const> sources) {
  double sending = 0;
  double below_peaks = 0;
  for (const Host* source : sources) {
    sending += reports_.present_rates().of(source->name, context_.now(), {}).mean.bytes_per_s;
    below_peaks += below_its_peak(*source).bytes_per_s;
  }
  Rate& peak = rack_peaks_[rack];
  peak = std::max(peak, Rate{sending});
  return std::clamp((peak.bytes_per_s - sending) / std::max(below_peaks, 1.0), 0.0, 1.0);
}

// Paths that share a bottleneck get about equal rates. So any path could have what the source's fastest has, and
// `spare` too.
void Redirector::add_attempts_of(const Host& source, Rate spare,
                                 std::map<std::string, Arrivals>& by_destination) const {
  std::map<std::string, Rate> busy_paths;
  Rate fastest;
  for (const Vm* vm : source.vms) {
    const cluster::Attempt& attempt = vm->record.attempt();
    if (vm->owner != &source || !vm->record.has_attempt()) continue;
    const Reports::OfMigration& report = report_on(*vm);
    if (report.progress.attempt() != attempt.number()) continue;
    by_destination[attempt.destination()].vms.push_back(vm);
    if (report.path_rate.known()) busy_paths[attempt.destination()] = report.path_rate;
    fastest = std::max(fastest, report.path_rate);
  }
  const double offered = fastest.bytes_per_s + spare.bytes_per_s;
  for (const auto& [destination, rate] : busy_paths) {
    by_destination[destination].unused.bytes_per_s += offered - rate.bytes_per_s;
  }
}

// Unknown unless its link has been found to be full, and it has not received clearly more since. Only a host that would
// finish late even at its peak is judged at all, so that chance has few occasions to mislead.
Rate Redirector::capacity_of(const Host& host, Rate unused, Duration elapsed) {
  const auto [peak, plateau, received] = placement_.ingress(host);
  const Duration drain = placement_.time_left_in_drains();
  const Duration patience = std::max(scaled(drain, kPatience), kChangeOver);
  // A source's paths differ widely for a moment whenever one of them begins or ends.
  Duration& pressed = pressed_[host.name];
  pressed += unused.bytes_per_s > kUnusedOverPeak * peak.bytes_per_s ? elapsed : -elapsed;
  pressed = std::clamp(pressed, Duration::zero(), 2 * patience);
  if (plateau > patience) {
    const Rate rate = Rate::of(received, plateau);
    const bool late = peak.time_for(placement_.incoming(host)) > scaled(drain, kMargin);
    if (late && pressed > patience) capacities_[host.name] = rate;
    const Rate* known = find(capacities_, host.name);
    if (known && rate.bytes_per_s > kMargin * known->bytes_per_s) capacities_.erase(host.name);
  }
  const Rate* known = find(capacities_, host.name);
  return known ? *known : Rate{};
}

bool Redirector::should_move(const Vm& vm, const Host& destination, Rate capacity) const {
  const cluster::Attempt& attempt = vm.record.attempt();
  const Migration* migration = context_.fleet.migration(attempt.migration());
  if (!migration || migration->record.pinned() || migration->stored().attempts() >= kMostAttempts) return false;
  if (attempt.state() != cluster::Attempt::OPEN || share_sent(vm) >= kMostSentShare) return false;

  // It finishes with all else that its destination is to receive. One that waits for its turn may be its source's last.
  const Duration turn = placement_.time_to_send(*vm.owner);
  const Duration if_last = report_on(vm).path_rate.known() ? 0s : turn + capacity.time_for(vm.size);
  const Duration time_left = std::max(capacity.time_for(placement_.incoming(destination)), if_last);
  if (time_left <= placement_.time_left_in_drains()) return false;

  const Placement::Choice choice = placement_.choose(Wish::to_migrate(vm, context_.fleet));
  const Host* other = choice.host;
  if (!other || choice.doubts.any() || other->spec().protocol() == v1::PROTOCOL_LEGACY) return false;
  const Duration anew = std::max({placement_.time_to_receive(*other, vm.size), turn,
                                  kChangeOver + placement_.time_if_sent_alone(*other, vm.size),
                                  kChangeOver + reports_.load_time(vm).value_or(0s)});
  const Duration age = from_ms(report_on(vm).progress.at_ms());
  return scaled(anew, kMargin) < time_left && age + 2 * anew < from_ms(attempt.settings().deadline_ms());
}

const Reports::OfMigration& Redirector::report_on(const Vm& vm) const {
  return reports_.of_migration(vm.record.attempt().migration());
}

// What is on its way would be lost too, and shows only in what is left. But a guest that keeps writing is no reason to
// start again, so what has arrived is the least.
double Redirector::share_sent(const Vm& vm) const {
  const v1::Progress& progress = report_on(vm).progress;
  Bytes gone = Bytes{progress.total_bytes()} - Bytes{progress.left_bytes()};
  for (const v1::DeviceProgress& device : progress.devices()) gone += Bytes{device.unloaded_bytes()};
  if (progress.path_is_blocked()) gone = {};
  return std::max(gone, Bytes{progress.tally().sent_bytes()}).real() / std::max(vm.size.real(), 1.0);
}

}  // namespace baton::control
