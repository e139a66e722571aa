// Writes the rates of links as network engineers do, in bits a second.
#pragma once

#include <string>

#include "base/units.h"

namespace baton {

// 100 kbit/s and 100 Tbit/s. A capacity or cap outside these is taken for a mistake of units.
inline constexpr Rate kSlowestLink{1e5 / 8};
inline constexpr Rate kFastestLink{1e14 / 8};

// 0 stands for none, and so is plausible too.
constexpr bool is_plausible_link_rate(Rate rate) {
  return !rate.known() || (rate >= kSlowestLink && rate <= kFastestLink);
}

// "25 Gbit/s".
std::string format_bit_rate(Rate rate);
// For a rate that was measured: the same, to three digits.
std::string format_rough_bit_rate(Rate rate);

}  // namespace baton
