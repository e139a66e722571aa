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
// The usual rate is of about as many bytes as this many reports from every host stand for, at the fleet's peak.
constexpr double kReportsRemembered = 12;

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
  const double change = rate.bytes_per_s - std::exchange(host.latest, rate.bytes_per_s);
  rack.latest = std::max(0.0, rack.latest + change);
  fleet_.latest = std::max(0.0, fleet_.latest + change);
  if (!rate.known()) return false;

  host.peak.raise(host.latest, kFading);
  rack.peak.raise(rack.latest / assumed_width(hosts_in_rack), kFading / assumed_width(hosts_in_rack));
  fleet_.peak.raise(fleet_.latest, kBestFading);
  best_host_.raise(host.peak.rate, kBestFading);
  best_rack_.raise(rack.peak.rate, kBestFading);
  const double memory = kReportsRemembered * fleet_.peak.rate;
  weight_of_mean_ = weight_of_mean_ * std::exp(-host.latest / memory) + host.latest;
  mean_report_ += (host.latest - mean_report_) * host.latest / weight_of_mean_;
  return true;
}

Rate Intakes::usual() const {
  if (best_host_.rate == 0) return fastest_declared_;
  return {mean_report_ * std::max(1.0, fastest_declared_.bytes_per_s / best_host_.rate)};
}

Rate Intakes::peak(const std::string& host) const {
  const Gauge* gauge = find(hosts_, host);
  return {gauge ? gauge->peak.rate : 0};
}

bool Intakes::on_declared_link(Rate capacity) {
  return capacity > std::exchange(fastest_declared_, std::max(fastest_declared_, capacity));
}

double Intakes::capped(double width, Rate cap) const {
  return cap.known() && unit().known() ? std::min(width, width_of(cap)) : width;
}

// A declared capacity holds until the host has received more.
double Intakes::host_width(const std::string& host, const Declared& link) const {
  const Gauge* gauge = find(hosts_, host);
  if (gauge && gauge->capacity.known()) return capped(width_of(gauge->capacity), link.cap);
  if (link.capacity.known()) return capped(width_of(std::max(link.capacity, peak(host))), link.cap);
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

}  // namespace baton::control
