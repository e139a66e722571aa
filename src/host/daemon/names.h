// How logs, histories, metrics and test points spell roles and phases.
#pragma once

#include <array>
#include <string_view>

#include "host/ports.h"

namespace baton::host {

constexpr std::string_view name_of(Role role) {
  return role == Role::kSource ? "source" : "destination";
}

constexpr std::string_view name_of(v1::Phase phase) {
  constexpr std::array<std::string_view, v1::Phase_ARRAYSIZE> kNames = {"setup", "precopy", "paused", "handover",
                                                                        "cleanup"};
  return kNames.at(phase);
}

}  // namespace baton::host
