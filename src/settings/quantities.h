// Reads sizes, rates and durations as people write them. Each function throws std::invalid_argument for anything else.
#pragma once

#include <string_view>

#include "base/units.h"

namespace baton::settings {

// "2GiB", "2 GiB", "2Gi" and "2G" are binary; "1.5MB" and "2gb" are decimal. "0".
Bytes parse_size(std::string_view text);
// "4MiB/s" and "4MBps" are bytes; "25Gbit/s", "25Gb/s" and "25gbps" are bits. "0".
Rate parse_rate(std::string_view text);
// "300ms", "300 ms", "5min", "1h30m", "1d", "0".
Duration parse_duration(std::string_view text);

}  // namespace baton::settings
