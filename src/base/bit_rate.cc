// The units of bit rates are decimal.
#include "base/bit_rate.h"

#include <fmt/core.h>

#include <array>
#include <charconv>
#include <cmath>

namespace baton {
namespace {

struct Unit {
  std::string_view name;
  double bytes;
};

// Largest first.
constexpr std::array<Unit, 4> kUnits{{{"Tbit", 1e12 / 8}, {"Gbit", 1e9 / 8}, {"Mbit", 1e6 / 8}, {"kbit", 1e3 / 8}}};
// So that every result fits a 64-bit field.
constexpr double kMostBytesPerS = 0x1p62;

}  // namespace

std::optional<Rate> parse_bit_rate(std::string_view text) {
  if (text.ends_with("/s")) text.remove_suffix(2);
  double number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const auto* unit = std::ranges::find(kUnits, text.substr(rest - text.data()), &Unit::name);
  if (error != std::errc{} || unit == kUnits.end()) return std::nullopt;
  const Rate rate{number * unit->bytes};
  if (rate.bytes_per_s >= 0 && rate.bytes_per_s <= kMostBytesPerS) return rate;
  return std::nullopt;
}

std::string format_bit_rate(Rate rate) {
  const auto* unit =
      std::find_if(kUnits.begin(), kUnits.end() - 1, [&](const Unit& each) { return rate.bytes_per_s >= each.bytes; });
  return fmt::format("{:.4g} {}/s", rate.bytes_per_s / unit->bytes, unit->name);
}

std::string format_rough_bit_rate(Rate rate) {
  const double bits = 8 * rate.bytes_per_s;
  const double step = bits < 1 ? 1 : std::pow(10, std::floor(std::log10(bits)) - 2);
  return format_bit_rate({std::round(bits / step) * step / 8});
}

}  // namespace baton
