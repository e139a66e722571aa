// Writes units for people.
#include "base/units.h"

#include <fmt/core.h>

#include <array>

namespace baton {
namespace {

std::string figure(double value, std::string_view unit) {
  const bool fraction_matters = value < 9.95 && value != static_cast<int>(value);
  return fmt::format("{:.{}f} {}", value, fraction_matters ? 1 : 0, unit);
}

}  // namespace

std::string to_string(Bytes bytes) {
  static constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB"};
  double value = bytes.real();
  size_t unit = 0;
  for (; value >= 1024 && unit + 1 < kUnits.size(); ++unit) value /= 1024;
  return figure(value, kUnits[unit]);
}

std::string to_string(Duration duration) {
  const double seconds = to_seconds(duration);
  if (duration < 2s) return figure(seconds * 1000, "ms");
  if (duration < 10min) return figure(seconds, "s");
  return figure(seconds / 60, "min");
}

std::string to_string(Rate rate) {
  return to_string(rate.in(1s)) + "/s";
}

}  // namespace baton
