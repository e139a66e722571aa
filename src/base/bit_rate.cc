// The units of bit rates are decimal.
#include "base/bit_rate.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace baton {
namespace {

struct Unit {
  std::string_view name;
  double bytes;
};

// Largest first.
constexpr std::array<Unit, 4> kUnits{{{"Tbit", 1e12 / 8}, {"Gbit", 1e9 / 8}, {"Mbit", 1e6 / 8}, {"kbit", 1e3 / 8}}};

}  // namespace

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
