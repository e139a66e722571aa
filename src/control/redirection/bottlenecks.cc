// Keeps a sliding window of each suspect's ingress rates.
#include "control/redirection/bottlenecks.h"

#include <utility>

namespace baton::control {
namespace {

// Sources and destinations each report twice a second, at times of their own.
constexpr Duration kReportStands = 750ms;
constexpr Duration kForgottenAfter = 3s;
constexpr double kShareOfReportsLimited = 0.75;
// A late report reads too high by up to this factor. A rate that is further above the mean shows more capacity.
constexpr double kReportError = 1.25;

}  // namespace

void Bottlenecks::on_limited(Time now, const std::string& host) {
  Destination& destination = destinations_[host];
  if (destination.samples.empty() || now - destination.heard_at > kForgottenAfter) {
    destination.samples.clear();
    destination.heard_at = now;
  }
  destination.limited_at = now;
}

std::optional<Bottlenecks::Finding> Bottlenecks::on_ingress(Time now, const std::string& host, Rate rate,
                                                            Duration patience) {
  const auto found = destinations_.find(host);
  if (found == destinations_.end()) return std::nullopt;
  auto& [limited_at, heard_at, samples] = found->second;
  if (now - limited_at > kForgottenAfter) {
    destinations_.erase(found);
    return std::nullopt;
  }
  samples.push_back({std::exchange(heard_at, now), rate, now - limited_at <= kReportStands});
  while (samples.size() > 1 && now - samples[1].from >= patience) samples.pop_front();
  if (now - samples.front().from < patience || !samples.back().limited) return std::nullopt;

  double sum = 0;
  double limited = 0;
  Rate highest;
  for (const Sample& sample : samples) {
    highest = std::max(highest, sample.rate);
    if (!sample.limited) continue;
    sum += sample.rate.bytes_per_s;
    ++limited;
  }
  if (limited < kShareOfReportsLimited * static_cast<double>(samples.size()) || !highest.known()) return std::nullopt;
  return Finding{{std::max(sum / limited, highest.bytes_per_s / kReportError)}, highest, samples.front().from};
}

std::optional<Rate> Bottlenecks::rate_if_limiting(Time now, const std::string& host) const {
  const auto found = destinations_.find(host);
  if (found == destinations_.end() || found->second.samples.empty()) return std::nullopt;
  const Destination& destination = found->second;
  return now - destination.limited_at <= kForgottenAfter ? std::optional{destination.samples.back().rate}
                                                         : std::nullopt;
}

}  // namespace baton::control
