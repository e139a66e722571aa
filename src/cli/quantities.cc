// Reads sizes, rates and durations. A bare number is refused, since "300" could mean seconds or milliseconds.
#include "cli/quantities.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <charconv>
#include <map>
#include <optional>

#include "base/bit_rate.h"
#include "cli/error.h"

namespace baton::cli {
namespace {

std::optional<Bytes> to_size(std::string_view text) {
  static const std::map<std::string_view, double> kUnits{{"B", 1},        {"KiB", 0x1p10}, {"MiB", 0x1p20},
                                                         {"GiB", 0x1p30}, {"TiB", 0x1p40}, {"kB", 1e3},
                                                         {"MB", 1e6},     {"GB", 1e9},     {"TB", 1e12}};
  constexpr double kLargest = 0x1p62;
  if (text == "0") return Bytes{};
  double number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const auto unit = kUnits.find(text.substr(rest - text.data()));
  if (error != std::errc{} || unit == kUnits.end()) return std::nullopt;
  const double bytes = number * unit->second;
  // Zero often means no limit.
  if (bytes > 0 && bytes < 1) return Bytes{1};
  if (bytes >= 0 && bytes <= kLargest) return Bytes{static_cast<uint64_t>(bytes)};
  return std::nullopt;
}

}  // namespace

Bytes parse_size(std::string_view text) {
  if (const auto size = to_size(text)) return *size;
  throw Error(Exit::kBadInput, fmt::format("'{}' is not a size; write one like 512KiB, 64MiB or 2GiB", text));
}

Rate parse_rate(std::string_view text) {
  if (text == "0") return {};
  if (const auto rate = parse_bit_rate(text)) return *rate;
  if (text.ends_with("/s")) {
    if (const auto size = to_size(text.substr(0, text.size() - 2))) return {size->real()};
  }
  throw Error(Exit::kBadInput, fmt::format("'{}' is not a rate; write one like 4MiB/s or 25Gbit/s", text));
}

Duration parse_duration(std::string_view text) {
  const absl::Duration longest = absl::Hours(24 * 30);
  absl::Duration duration;
  if (!absl::ParseDuration(std::string(text), &duration) || duration < absl::ZeroDuration() || duration > longest) {
    throw Error(Exit::kBadInput,
                fmt::format("'{}' is not a duration of up to 30 days; write one like 300ms, 20s or 5m", text));
  }
  return absl::ToChronoNanoseconds(duration);
}

}  // namespace baton::cli
