// Peaks fade only while bytes are arriving, so what one drain learns is there for the next.
#include "control/placement/intakes.h"

#include <cmath>

#include "control/state/fleet.h"

namespace baton::control {
namespace {

// With each report. Hosts report about twice a second.
constexpr double kFading = 0.005;
// The best is reported on by every host.
constexpr double kBestFading = 0.0001;
constexpr double kNarrowest = 0.02;
// A report, as a multiple of its host's peak.
constexpr double kNear = 0.75;
constexpr double kClearlyAbove = 1.15;
// A full link's reports differ by about 2%. Those of a host behind a full uplink follow its senders as they come and
// go.
constexpr double kSteady = 0.05;
// How many times its rate the sources must have had for it, and in how many reports. In a rack that receives about as
// much as any, the uplink may be what is full, and a few steady reports may be chance.
constexpr double kOverload = 2;
constexpr uint32_t kReportsInAQuietRack = 2;
constexpr uint32_t kReportsInABusyRack = 6;
// In reports of the destination, which may come more often than those of its sources.
constexpr uint32_t kSlowPathLasts = 2;

// A rack is limited by its uplink or by its hosts' links. Until we know which: somewhere between the two.
double assumed_width(size_t hosts_in_rack) {
  return std::pow(static_cast<double>(std::max<size_t>(hosts_in_rack, 1)), 0.75);
}

}  // namespace

void Intakes::Peak::raise(double sample, double fading) {
  rate = std::max(sample, rate * (1 - fading));
}

double Intakes::Peak::share_of(const Peak& best) const {
  return rate == 0 ? 1 : std::clamp(rate / best.rate, kNarrowest, 1.0);
}

bool Intakes::on_report(const std::string& host_name, const std::string& rack_name, size_t hosts_in_rack, Rate rate) {
  if (!rate.known() && !hosts_.contains(host_name)) return false;
  Gauge& host = hosts_[host_name];
  Gauge& rack = racks_[rack_name];
  const double previous = std::exchange(host.latest, rate.bytes_per_s);
  const double change = host.latest - previous;
  rack.latest = std::max(0.0, rack.latest + change);
  fleet_.latest = std::max(0.0, fleet_.latest + change);
  if (!rate.known()) return false;
  busiest_rack_.raise(rack.latest, kBestFading);
  host.weigh_evidence(previous, rack.latest < busiest_rack_.rate / 2 ? kReportsInAQuietRack : kReportsInABusyRack);

  host.peak.raise(host.latest, kFading);
  rack.peak.raise(rack.latest / assumed_width(hosts_in_rack), kFading / assumed_width(hosts_in_rack));
  fleet_.peak.raise(fleet_.latest, kBestFading);
  best_host_.raise(host.peak.rate, kBestFading);
  best_rack_.raise(rack.peak.rate, kBestFading);
  return true;
}

void Intakes::on_slow_path(const std::string& host, const std::string& source, Rate other) {
  const auto gauge = hosts_.find(host);
  if (gauge != hosts_.end()) gauge->second.slow_paths[source] = {other};
}

// Call with each report, before it raises the peak.
void Intakes::Gauge::weigh_evidence(double previous, uint32_t reports_needed) {
  // What it would receive if these sources' paths to it were as good as their others.
  double offered = 0;
  for (auto& [source, path] : slow_paths) {
    offered += path.other.bytes_per_s;
    ++path.age;
  }
  std::erase_if(slow_paths, [](const auto& entry) { return entry.second.age >= kSlowPathLasts; });
  if (latest > kClearlyAbove * peak.rate) has_shown_its_limit = false;
  // Well below its peak, it is something else on the way that is full.
  const bool steady = latest > kNear * peak.rate && std::abs(latest - previous) < kSteady * latest;
  reports_at_limit = steady ? reports_at_limit + (offered > kOverload * latest ? 1 : 0) : 0;
  has_shown_its_limit |= reports_at_limit >= reports_needed;
}

bool Intakes::on_declared_link(Rate capacity) {
  return capacity > std::exchange(fastest_declared_, std::max(fastest_declared_, capacity));
}

double Intakes::capped(double width, Rate cap) const {
  return cap.known() && unit().known() ? std::min(width, width_of(cap)) : width;
}

// A declared capacity holds until the host has received more, or has shown that it can take only far less.
double Intakes::host_width(const std::string& host, const Declared& link) const {
  const Gauge* gauge = find(hosts_, host);
  const Rate peak{gauge ? gauge->peak.rate : 0};
  const bool disproved =
      gauge && gauge->has_shown_its_limit && kSlowerBy * peak.bytes_per_s < link.capacity.bytes_per_s;
  if (link.capacity.known() && !disproved) return capped(width_of(std::max(link.capacity, peak)), link.cap);
  return capped(best_width() * (gauge ? gauge->peak.share_of(best_host_) : 1), link.cap);
}

double Intakes::rack_width(const std::string& rack, size_t hosts_in_rack, double links, const Declared& uplink) const {
  const Gauge* gauge = find(racks_, rack);
  const double assumed = assumed_width(hosts_in_rack);
  if (uplink.capacity.known() && unit().known()) {
    const Rate peak{gauge ? gauge->peak.rate * assumed : 0};
    return capped(std::min(links, width_of(std::max(uplink.capacity, peak))), uplink.cap);
  }
  const double width =
      gauge ? best_width() * gauge->peak.share_of(best_rack_) : links / std::max<double>(hosts_in_rack, 1);
  return capped(assumed * width, uplink.cap);
}

bool Intakes::is_slow(const std::string& host, const Declared& link) const {
  const Gauge* gauge = find(hosts_, host);
  const bool known = link.capacity.known() || (gauge && gauge->has_shown_its_limit);
  const double width = known ? host_width(host, link) : capped(best_width(), link.cap);
  return looks_slow(width);
}

}  // namespace baton::control
