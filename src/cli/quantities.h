// Reads sizes, rates and durations as people write them. Each function throws Error for anything else.
#pragma once

#include <string_view>

#include "base/units.h"

namespace baton::cli {

// "2GiB", "1.5MB", "0".
Bytes parse_size(std::string_view text);
// "4MiB/s", "25Gbit/s", "0".
Rate parse_rate(std::string_view text);
// "300ms", "2m", "1h30m", "0".
Duration parse_duration(std::string_view text);

}  // namespace baton::cli
