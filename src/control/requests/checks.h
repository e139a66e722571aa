// A run of checks on one message. It remembers the first thing that is wrong.
#pragma once

#include <absl/status/status.h>
#include <fmt/core.h>

#include <cmath>

#include "base/units.h"
#include "control/requests/validation.h"

namespace baton::control {

inline constexpr Bytes kMostState = 16384_GiB;

class Checks {
 public:
  void that(bool holds, std::string_view otherwise) {
    if (!holds && status_.ok()) status_ = absl::InvalidArgumentError(std::string(otherwise));
  }
  void within(std::string_view field, double value, double least, double most) {
    if (value >= least && value <= most) return;
    that(false, fmt::format("{} is {}; it must be from {} to {}", field, value, least, most));
  }
  void amount(std::string_view field, double value) {
    if (std::isfinite(value) && value >= 0) return;
    that(false, fmt::format("{} is {}; it must be 0 or more", field, value));
  }
  void size(std::string_view field, uint64_t bytes) { within(field, Bytes{bytes}.real(), 0, kMostState.real()); }
  void name(std::string_view what, const std::string& name) { status_.Update(validate_name(what, name)); }
  void also(const absl::Status& status) { status_.Update(status); }
  const absl::Status& status() const { return status_; }

 private:
  absl::Status status_;
};

}  // namespace baton::control
