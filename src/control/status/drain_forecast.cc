// Finds the host and the rack that need longest, and then looks for what holds them back among the things that
// operators have set or declared. Rates alone cannot tell a full link from other traffic or a lack of CPU, so nothing
// is inferred.
#include "control/status/drain_forecast.h"

#include <fmt/core.h>

#include <limits>

#include "base/bit_rate.h"
#include "control/bandwidth/allocator.h"

namespace baton::control {
namespace {

using v1::Bottleneck;

// A cap or a capacity accounts for a rate that reaches this share of it. Handovers leave gaps.
constexpr double kNearlyFull = 0.8;
// Rates or times within this factor count as the same. Shares are never exact, and a rate beside tenants' TCP swings so
// far.
constexpr double kWidestSwing = 1.25;
// A host that has always shared an uplink has not shown all that it can do.
constexpr double kBeyondAPeak = 1.1;
// Rates say nothing until they have been measured for this long, nor of a load that takes longer than this.
constexpr Duration kTimeToMeasure = 3s;
constexpr Duration kBetweenReports = 500ms;
// With this many sources for each destination, it is the destinations that they compete for.
constexpr size_t kSendersInACrowd = 2;

Rate within(Rate rate, Rate cap) {
  return cap.known() ? std::min(rate, payload_of(cap)) : rate;
}

bool fills(Rate sent, Rate on_the_wire) {
  return on_the_wire.known() && sent.bytes_per_s >= kNearlyFull * payload_of(on_the_wire).bytes_per_s;
}

bool reaches(size_t count, size_t limit) {
  return limit > 0 && count >= limit;
}

struct Place {
  std::string host;
  std::string rack;
};

Bottleneck named(Bottleneck::Kind kind, const Place& place, Rate sent, const std::string& what) {
  const Rate on_the_wire{sent.bytes_per_s / payload_of(Rate{1}).bytes_per_s};
  Bottleneck bottleneck;
  bottleneck.set_kind(kind);
  bottleneck.set_host(place.host);
  bottleneck.set_rack(place.rack);
  bottleneck.set_bytes_per_s(on_the_wire.in(1s).count());
  bottleneck.set_description(fmt::format("{}; migrations get {}", what, format_rough_bit_rate(on_the_wire)));
  return bottleneck;
}

}  // namespace

DrainForecast::DrainForecast(const Context& context, const Reports& reports, const Drain& drain)
    : context_(context),
      reports_(reports),
      drain_(drain),
      began_(context.now() - context.clock.since(drain.record.created().cluster_ms())) {}

void DrainForecast::Group::add(const Group& host) {
  work.left += host.work.left;
  work.moving += host.work.moving;
  work.queued += host.work.queued;
  work.loading += host.work.loading;
  work.loading_for = std::max(work.loading_for, host.work.loading_for);
  work.longest_finished_load = std::max(work.longest_finished_load, host.work.longest_finished_load);
  sent.bytes_per_s += host.sent.bytes_per_s;
  usually_sent.bytes_per_s += host.usually_sent.bytes_per_s;
  peak.bytes_per_s += host.peak.bytes_per_s;
  possible = std::max(possible, host.possible);
  hosts_with_work += host.hosts_with_work;
  senders += host.senders;
  idle_senders += host.idle_senders;
  competing |= host.competing;
}

// The longer mean is the steadier, unless something has changed.
Rate DrainForecast::Group::expected() const {
  const auto [lower, higher] = std::minmax(sent, usually_sent);
  return higher.bytes_per_s > kWidestSwing * lower.bytes_per_s ? sent : usually_sent;
}

double DrainForecast::Group::seconds_at(Rate rate) const {
  return rate.known() ? work.left.real() / rate.bytes_per_s : std::numeric_limits<double>::infinity();
}

void DrainForecast::add_host(const Host& host, const Work& work) {
  const SendRates::Recent recent = reports_.present_rates().of(host.name, context_.now(), began_);
  if (work.left.none() && work.moving == 0 && !recent.mean.known()) return;
  const SendRates::Recent usual = reports_.usual_rates().of(host.name, context_.now(), began_);
  const Group group{.work = work,
                    .sent = recent.mean,
                    .usually_sent = usual.mean,
                    .peak = recent.peak,
                    .possible = work.left.none() ? Rate{} : recent.peak,
                    .hosts_with_work = work.left.none() ? 0U : 1U,
                    .senders = work.moving > 0 ? 1U : 0U,
                    .idle_senders = work.moving > 0 && recent.idle ? 1U : 0U,
                    .competing = recent.competing || usual.competing};
  racks_[host.spec().rack()].add(group);
  all_.add(group);
  hosts_.emplace_back(&host, group);
}

void DrainForecast::add_progress(Bytes done, Bytes sent) {
  done_ += done;
  sent_ += sent;
}

bool DrainForecast::is_at_its_limit_of_migrations() const {
  return all_.work.queued > 0 && (reaches(all_.work.moving, drain_.stored().limits().parallel()) ||
                                  reaches(context_.fleet.running_migrations(), context_.options.fleet_limit));
}

bool DrainForecast::destinations_are_crowded() const {
  return !destinations_.empty() && all_.senders >= kSendersInACrowd * destinations_.size();
}

DrainForecast::Slowest DrainForecast::find_slowest() const {
  Slowest slowest{.of_drain = all_};
  for (auto [host, group] : hosts_) {
    group.possible = within(group.possible, context_.fleet.host_cap(*host));
    if (slowest.host && group.seconds() <= slowest.of_host.seconds()) continue;
    slowest.host = host;
    slowest.of_host = group;
  }
  // Racks then take turns, and what one has lately sent says little about what it could.
  const bool take_turns = is_at_its_limit_of_migrations() || destinations_are_crowded();
  slowest.of_drain.possible = within(std::max(all_.possible, all_.expected()), context_.fleet.drain_cap(drain_));
  for (auto [name, rack] : racks_) {
    rack.possible = std::max({rack.possible, rack.expected(), take_turns ? all_.expected() : Rate{}});
    rack.possible = within(rack.possible, context_.fleet.rack_cap(name));
    if (!slowest.rack.empty() && rack.seconds() <= slowest.of_rack.seconds()) continue;
    slowest.rack = name;
    slowest.of_rack = rack;
  }
  return slowest;
}

std::optional<Bottleneck> DrainForecast::operators_limit(const Slowest& slowest) const {
  const auto& [host, of_host, rack, of_rack, of_drain] = slowest;
  if (const Rate cap = context_.fleet.drain_cap(drain_); fills(of_drain.sent, cap)) {
    return named(Bottleneck::DRAIN_CAP, {}, of_drain.sent, "the drain's cap of " + format_bit_rate(cap));
  }
  const bool host_is_slower = of_host.seconds() > kWidestSwing * of_rack.seconds();
  if (const Rate cap = context_.fleet.rack_cap(rack); fills(of_rack.sent, cap) && !host_is_slower) {
    return named(Bottleneck::RACK_CAP, {.rack = rack}, of_rack.sent,
                 fmt::format("the cap of {} on rack {}", format_bit_rate(cap), rack));
  }
  const bool rack_is_slower = of_rack.seconds() > kWidestSwing * of_host.seconds();
  if (const Rate cap = context_.fleet.host_cap(*host); fills(of_host.sent, cap) && !rack_is_slower) {
    return named(Bottleneck::HOST_CAP, {.host = host->name}, of_host.sent,
                 fmt::format("the cap of {} on host {}", format_bit_rate(cap), host->name));
  }

  // The lowest cap of a host's drains holds.
  const bool waits_for_loads = of_host.mostly_idle() && 2 * of_host.work.loading > of_host.work.moving;
  for (const Cordon* cordon : host->cordons) {
    const Drain* other = context_.fleet.drain(cordon->name);
    if (waits_for_loads || !other || other == &drain_ || is_over(other->stored())) continue;
    Rate sent;
    for (const std::string& name : other->hosts)
      sent.bytes_per_s += reports_.present_rates().of(name, context_.now(), began_).mean.bytes_per_s;
    if (const Rate cap = context_.fleet.drain_cap(*other); fills(sent, cap)) {
      return named(Bottleneck::DRAIN_CAP, {}, sent,
                   fmt::format("the cap of {} on drain {}", format_bit_rate(cap), other->name));
    }
  }

  // A limit on migrations matters only while it leaves links with nothing to carry.
  const v1::DrainLimits& limits = drain_.stored().limits();
  const auto starves_links = [](const Group& group) {
    return group.work.queued > 0 && (group.senders < group.hosts_with_work || group.mostly_idle());
  };
  if (is_at_its_limit_of_migrations() && starves_links(of_drain)) {
    const bool own = reaches(of_drain.work.moving, limits.parallel());
    return named(Bottleneck::MIGRATION_LIMIT, {}, of_drain.sent,
                 fmt::format("the {} limit on migrations at once, which is {}", own ? "drain's" : "fleet's",
                             own ? limits.parallel() : context_.options.fleet_limit));
  }
  if (reaches(of_rack.work.moving, limits.per_rack()) && starves_links(of_rack)) {
    return named(Bottleneck::MIGRATION_LIMIT, {.rack = rack}, of_rack.sent,
                 fmt::format("the limit on migrations at once from rack {}, which is {}", rack, limits.per_rack()));
  }
  if (reaches(of_host.work.moving, limits.per_host()) && starves_links(of_host)) {
    return named(
        Bottleneck::MIGRATION_LIMIT, {.host = host->name}, of_host.sent,
        fmt::format("the limit on migrations at once from host {}, which is {}", host->name, limits.per_host()));
  }
  return std::nullopt;
}

std::optional<Bottleneck> DrainForecast::declared_capacity(const Slowest& slowest) const {
  const auto& [host, of_host, rack, of_rack, of_drain] = slowest;
  // A rate far above a declared capacity shows that the declaration is wrong.
  const auto explains = [](Rate capacity, Rate sent) {
    return fills(sent, capacity) && kNearlyFull * sent.bytes_per_s <= capacity.bytes_per_s;
  };
  const bool host_is_slower = of_host.seconds() > kWidestSwing * of_rack.seconds();
  const Rate link = context_.fleet.link_capacity(*host);
  const bool link_is_full = explains(link, of_host.sent);
  const Rate uplink = context_.fleet.uplink_capacity(rack);
  if (explains(uplink, of_rack.sent) && !(host_is_slower && link_is_full)) {
    return named(Bottleneck::RACK_UPLINK, {.rack = rack}, of_rack.sent,
                 fmt::format("the {} uplink of rack {}", format_bit_rate(uplink), rack));
  }
  if (link_is_full) {
    return named(Bottleneck::HOST_LINK, {.host = host->name}, of_host.sent,
                 fmt::format("the {} link of host {}", format_bit_rate(link), host->name));
  }
  Rate links;
  for (const Host* destination : destinations_) {
    const Rate capacity = context_.fleet.link_capacity(*destination);
    if (!capacity.known()) return std::nullopt;
    links.bytes_per_s += capacity.bytes_per_s;
  }
  if (!explains(links, of_drain.sent)) return std::nullopt;
  return named(Bottleneck::DESTINATIONS, {}, of_drain.sent,
               fmt::format("the destinations' links, which are {} together", format_bit_rate(links)));
}

Bottleneck DrainForecast::loads_or_unknown(const Slowest& slowest) {
  const auto& [host, of_host, rack, of_rack, of_drain] = slowest;
  const bool one_host = of_host.seconds() > kWidestSwing * of_rack.seconds() || of_rack.hosts_with_work == 1;
  const Group& group = one_host ? of_host : of_rack;
  const Place place = one_host ? Place{.host = host->name} : Place{.rack = rack};
  const std::string name = one_host ? "host " + host->name : "rack " + rack;
  if (group.mostly_idle() && 2 * group.work.loading > group.work.moving) {
    return named(Bottleneck::DEVICE_LOADS, place, group.sent,
                 fmt::format("device loads for the VMs of {}, of which the oldest has lasted {} so far", name,
                             to_string(group.work.loading_for)));
  }
  return named(Bottleneck::UNKNOWN, place, group.sent,
               fmt::format("not known, since no cap or declared capacity explains the rate of {}", name));
}

// At their declared sizes, and if no host's link is slower than the fastest's unless it is declared to be.
double DrainForecast::seconds_for_bytes(const Slowest& slowest) const {
  Rate fastest = all_.possible;
  // A busy host that has never sent half as fast shows that they share a link, so even the best rate is only a share.
  // Any clear difference shows that, if the host says that the network holds it back and its destinations do not.
  const auto is_held_back = [&](const auto& entry) {
    const auto& [host, group] = entry;
    const bool says_so = reports_.of_host(host->name).traffic.limit() == cluster::Traffic::NETWORK;
    const double behind_by = says_so ? kWidestSwing : 2;
    return group.senders > group.idle_senders && behind_by * group.peak.bytes_per_s < fastest.bytes_per_s;
  };
  if (std::ranges::any_of(hosts_, is_held_back)) fastest.bytes_per_s *= kBeyondAPeak;
  if (destinations_are_crowded()) {
    // No source has yet shown what it can do. Its link is taken to be like a destination's.
    fastest = std::max(fastest, Rate{all_.expected().bytes_per_s / static_cast<double>(destinations_.size())});
  }
  double seconds = std::max(slowest.of_rack.seconds(), slowest.of_drain.seconds());
  for (const auto& [host, group] : hosts_) {
    const Rate link = std::max(within(fastest, context_.fleet.link_capacity(*host)), group.possible);
    if (link.known()) seconds = std::max(seconds, group.seconds_at(within(link, context_.fleet.host_cap(*host))));
  }
  return seconds;
}

// Whether the drain would take about that long if nobody's rate changed, going by the short mean and by the long one.
// But hosts that finish early leave their rates to the others, as far as those have shown that they can send faster.
bool DrainForecast::rates_bear_out(double seconds, bool hosts_take_turns) const {
  return std::ranges::all_of(std::array{&Group::sent, &Group::usually_sent}, [&](Rate Group::*rate) {
    double measured = all_.seconds_at(all_.*rate);
    double sending = 0;
    double lasting = 0;
    for (const auto& [host, group] : hosts_) {
      if (group.hosts_with_work == 0) continue;
      const double alone = group.seconds_at(group.*rate);
      sending += (group.*rate).bytes_per_s;
      lasting += (group.*rate).bytes_per_s * (alone < seconds ? alone / seconds : 1);
    }
    for (const auto& [host, group] : hosts_) {
      if (hosts_take_turns || group.hosts_with_work == 0) continue;
      const double own = (group.*rate).bytes_per_s;
      const double inherited = std::min(own * sending / std::max(lasting, 1.0), kBeyondAPeak * group.peak.bytes_per_s);
      // A share far below a host's peak is a window of a few chunks, so its rate swings by a half.
      const double a_step_up = own < group.peak.bytes_per_s / 3 && own < sending / 8 ? 1.5 * own : own;
      measured = std::max(measured, group.seconds_at(Rate{std::max(a_step_up, inherited)}));
    }
    return std::max(measured, seconds) <= kWidestSwing * std::min(measured, seconds);
  });
}

void DrainForecast::write_to(v1::Drain& view) const {
  if (view.state() != v1::Drain::RUNNING || all_.work.moving == 0 || !all_.peak.known()) return;
  const Slowest slowest = find_slowest();
  std::optional<Bottleneck> declared = operators_limit(slowest);
  if (!declared) declared = declared_capacity(slowest);
  *view.mutable_bottleneck() = declared ? *declared : loads_or_unknown(slowest);
  if (context_.now() - std::max(began_, reports_.present_rates().busy_since()) < kTimeToMeasure) return;

  // Other traffic may take more or less at any moment.
  if (all_.competing) return;
  const double sent_for_each_byte = sent_.none() || done_.none() ? 1 : sent_.real() / done_.real();
  const double seconds = seconds_for_bytes(slowest);
  if (!rates_bear_out(seconds, view.bottleneck().kind() == Bottleneck::MIGRATION_LIMIT)) return;
  // A load may outlast the bytes. One that has outlasted all others may take any time at all.
  const Work& work = all_.work;
  if (to_seconds(std::max(work.loading_for, work.longest_finished_load)) > seconds) return;
  if (work.loading_for > std::max(work.longest_finished_load, kTimeToMeasure)) return;
  // The hosts have gone on sending since they counted their bytes. Only half of that is taken off, since the bytes
  // leave out the last handover.
  const Duration since = std::min(context_.now() - slowest.of_host.work.reported_at, kBetweenReports);
  view.set_seconds_left(std::max(sent_for_each_byte * seconds - to_seconds(since) / 2, 0.0));
}

}  // namespace baton::control
