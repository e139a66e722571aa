// A bare number is refused, since "300" could mean seconds or milliseconds.
#include "settings/quantities.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <stdexcept>
#include <vector>

namespace baton::settings {
namespace {

// So that every result fits a 64-bit field.
constexpr double kLargest = 0x1p62;
constexpr Duration kLongest = std::chrono::days{30};

// How many bytes, bytes a second or nanoseconds a unit stands for. 0 if it is not known.
using Scale = double (*)(std::string_view unit);

// For k, m, g or t, the first to the fourth power of `base`.
double prefix_scale(std::string_view prefix, double base) {
  const size_t index = prefix.size() == 1 ? std::string_view("kmgt").find(prefix) : std::string_view::npos;
  return index == std::string_view::npos ? 0 : std::pow(base, index + 1);
}

double size_scale(std::string_view unit) {
  const std::string lower = absl::AsciiStrToLower(std::string(unit));
  if (lower == "b" || lower == "byte" || lower == "bytes") return 1;
  if (lower.empty()) return 0;
  const std::string suffix = lower.substr(1);
  const bool is_binary = suffix.empty() || suffix == "i" || suffix == "ib";
  return is_binary || suffix == "b" ? prefix_scale(lower.substr(0, 1), is_binary ? 1024 : 1000) : 0;
}

double rate_scale(std::string_view unit) {
  // Whoever writes "mb" for a size may mean bytes by these, and whoever writes "Mb" means bits.
  if (unit == "mb/s" || unit == "gb/s" || unit == "tb/s") return 0;
  const bool per_second = unit.ends_with("/s") || unit.ends_with("ps");
  if (per_second) unit.remove_suffix(2);
  if (unit == "B") return per_second ? 1 : 0;
  // "Mib" is the standard's mebibit, and a common slip for "MiB".
  if (unit.ends_with("ib") && absl::ascii_isupper(unit.front())) return 0;
  // "10G/s" says neither bits nor bytes.
  if (unit.size() < 2) return 0;
  const std::string lower = absl::AsciiStrToLower(std::string(unit));
  const bool is_bits = lower.substr(1) == "bit" || lower.substr(1) == "bits" || (per_second && unit.substr(1) == "b");
  if (is_bits) return prefix_scale(lower.substr(0, 1), 1000) / 8;
  return per_second ? size_scale(unit) : 0;
}

double time_scale(std::string_view unit) {
  static const std::vector<std::pair<Duration, std::vector<std::string_view>>> kUnits{
      {1ns, {"ns"}},
      {1us, {"us", "µs", "usec"}},
      {1ms, {"ms", "msec", "millisecond", "milliseconds"}},
      {1s, {"s", "sec", "secs", "second", "seconds"}},
      {1min, {"m", "min", "mins", "minute", "minutes"}},
      {1h, {"h", "hr", "hrs", "hour", "hours"}},
      {24h, {"d", "day", "days"}}};
  const std::string lower = absl::AsciiStrToLower(std::string(unit));
  for (const auto& [length, names] : kUnits) {
    if (std::ranges::count(names, lower) != 0) return static_cast<double>(length / 1ns);
  }
  return 0;
}

std::string_view trimmed(std::string_view text) {
  const absl::string_view rest = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {rest.data(), rest.size()};
}

// Removes a number and its unit from the front of `text`.
std::optional<double> take_term(std::string_view& text, Scale scale) {
  double number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  text.remove_prefix(rest - text.data());
  const std::string_view unit = text.substr(0, text.find_first_of("0123456789."));
  text.remove_prefix(unit.size());
  const double factor = scale(trimmed(unit));
  if (error == std::errc{} && factor != 0 && number >= 0 && number * factor <= kLargest) return number * factor;
  return std::nullopt;
}

std::optional<double> sum_of_terms(std::string_view text, Scale scale, int most_terms) {
  text = trimmed(text);
  if (text == "0") return 0;
  double sum = 0;
  for (int count = 0; count < most_terms; ++count) {
    const std::optional<double> term = take_term(text, scale);
    if (!term) break;
    sum += *term;
    if (text.empty()) return sum;
  }
  return std::nullopt;
}

}  // namespace

Bytes parse_size(std::string_view text) {
  const std::optional<double> bytes = sum_of_terms(text, size_scale, 1);
  if (!bytes)
    throw std::invalid_argument(fmt::format("'{}' is not a size; write one like 512KiB, 64MiB or 2GiB", text));
  // Zero often means no limit.
  return Bytes{*bytes > 0 && *bytes < 1 ? 1 : static_cast<uint64_t>(*bytes)};
}

Rate parse_rate(std::string_view text) {
  if (const std::optional<double> bytes_per_s = sum_of_terms(text, rate_scale, 1)) return {*bytes_per_s};
  throw std::invalid_argument(fmt::format("'{}' is not a rate; write one like 4MiB/s or 25Gbit/s", text));
}

Duration parse_duration(std::string_view text) {
  constexpr int kOneOfEachUnit = 7;
  const std::optional<double> ns = sum_of_terms(text, time_scale, kOneOfEachUnit);
  if (ns && *ns * 1ns <= kLongest) return std::llround(*ns) * 1ns;
  throw std::invalid_argument(
      fmt::format("'{}' is not a duration of up to 30 days; write one like 300ms, 20s or 5m", text));
}

}  // namespace baton::settings
