// Exponentially weighted means, from the count of delivered bytes in each report.
#include "control/hosts/send_rates.h"

#include <cmath>

namespace baton::control {
namespace {

constexpr Duration kPeakInterval = 900ms;
// A host whose link has become slower is believed within about this time.
constexpr Duration kPeakMemory = 60s;
// A host with a migration reports at least once a second.
constexpr Duration kLongestSilence = 2s;

double kept_after(Duration age, Duration memory) {
  return std::exp(-to_seconds(age) / to_seconds(memory));
}

}  // namespace

double SendRates::weight_of(Duration span) const {
  return to_seconds(memory_) * (1 - kept_after(span, memory_));
}

void SendRates::Sums::fade(double kept) {
  for (double* sum : {&bytes, &bytes_around_rests, &seconds, &idle_seconds, &competing_seconds}) *sum *= kept;
}

void SendRates::on_traffic(Time now, const std::string& host, const cluster::Traffic& traffic) {
  if (senders_.empty() || now - heard_at_ > kLongestSilence) busy_since_ = now;
  heard_at_ = now;
  const auto [entry, added] = senders_.try_emplace(host);
  Sender& sender = entry->second;
  const Bytes delivered{traffic.delivered_bytes()};
  const Bytes more = delivered - std::exchange(sender.delivered, delivered);
  const Duration elapsed = now - std::exchange(sender.heard_at, now);
  const bool was_resting = std::exchange(sender.resting, false);
  const bool after_a_gap = was_resting || elapsed > kLongestSilence;
  if (!added) sender.sums.fade(kept_after(elapsed, memory_));
  if (was_resting && !added) sender.sums.bytes_around_rests += more.real();

  if (after_a_gap || now - sender.interval_began >= kPeakInterval) {
    const Duration interval = now - std::exchange(sender.interval_began, now);
    const Bytes bytes = delivered - std::exchange(sender.delivered_before_interval, delivered);
    if (after_a_gap) return;
    const Rate faded{sender.peak.bytes_per_s * kept_after(interval, kPeakMemory)};
    sender.peak = std::max(faded, Rate::of(bytes, interval));
  }
  const double weight = weight_of(elapsed);
  sender.sums.bytes += Rate::of(more, elapsed).bytes_per_s * weight;
  sender.sums.seconds += weight;
  if (traffic.limit() == cluster::Traffic::IDLE) sender.sums.idle_seconds += weight;
  if (traffic.competing()) sender.sums.competing_seconds += weight;
}

void SendRates::on_rest(const std::string& host) {
  if (const auto sender = senders_.find(host); sender != senders_.end()) sender->second.resting = true;
}

SendRates::Recent SendRates::of(const std::string& host, Time now, Time since) const {
  const auto found = senders_.find(host);
  if (found == senders_.end()) return {};
  const Sender& sender = found->second;
  const Duration silence = now - sender.heard_at;
  Sums sums = sender.sums;
  const Rate while_busy{sums.seconds > 0 ? sums.bytes / sums.seconds : 0};
  sums.fade(kept_after(silence, memory_));
  // Until its next report is overdue, a busy host is taken to go on sending. Means add up only if all end now.
  const Duration unreported = !sender.resting && silence < kLongestSilence / 2 ? silence : Duration{};
  const double seconds = std::max(weight_of(now - std::max(since, busy_since_)), sums.seconds + weight_of(unreported));
  if (seconds - weight_of(unreported) < to_seconds(kPeakInterval) / 2) return {};
  const Rate mean{(sums.bytes + sums.bytes_around_rests + while_busy.bytes_per_s * weight_of(unreported)) / seconds};
  return {.mean = mean,
          .peak = std::max({mean, while_busy, sender.peak}),
          .idle = sums.idle_seconds > sums.seconds / 2,
          .competing = sums.competing_seconds > sums.seconds / 10};
}

}  // namespace baton::control
