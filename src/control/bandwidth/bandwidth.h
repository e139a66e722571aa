// Converts between rates and the API's Bandwidth message.
#pragma once

#include <string>

#include "base/bit_rate.h"
#include "baton/v1/api.pb.h"

namespace baton::control {

inline v1::Bandwidth bandwidth_of(Rate capacity, Rate cap) {
  v1::Bandwidth bandwidth;
  bandwidth.set_capacity_bytes_per_s(capacity.in(1s).count());
  bandwidth.set_cap_bytes_per_s(cap.in(1s).count());
  return bandwidth;
}

// "cap 5 Gbit/s", or "cap unset".
inline std::string audit_text(const std::string& what, uint64_t bytes_per_s) {
  return what + " " + (bytes_per_s == 0 ? "unset" : format_bit_rate(Rate::of(Bytes{bytes_per_s}, 1s)));
}

// Names only the fields that are present.
inline std::string audit_text(const v1::Bandwidth& change) {
  const std::string capacity = audit_text("capacity", change.capacity_bytes_per_s());
  const std::string cap = audit_text("cap", change.cap_bytes_per_s());
  if (change.has_capacity_bytes_per_s() && change.has_cap_bytes_per_s()) return capacity + ", " + cap;
  return change.has_cap_bytes_per_s() ? cap : capacity;
}

}  // namespace baton::control
