// What VMs use up on a host: slots, memory and devices. It serves for a host's limits, a VM's needs, and what is free.
#pragma once

#include <map>
#include <string>

#include "baton/v1/api.pb.h"

namespace baton::control {

// An amount that is free is negative if the host was given lower limits while it held VMs.
struct Resources {
  // Nothing that is added to this or taken from it changes it.
  static constexpr int64_t kUnlimited = int64_t{1} << 60;

  // Of all models together.
  int64_t devices = 0;
  // A model that is absent counts as 0.
  std::map<std::string, int64_t> of_model;
  int64_t memory_bytes = 0;
  int64_t slots = 0;

  static Resources of(const v1::VmSpec& vm);
  static Resources of(const v1::HostSpec& host);

  Resources& operator+=(const Resources& other) { return add(other, 1); }
  Resources& operator-=(const Resources& other) { return add(other, -1); }
  friend Resources operator+(Resources left, const Resources& right) { return std::move(left += right); }
  friend Resources operator-(Resources left, const Resources& right) { return std::move(left -= right); }
  // Only for sorting: the fewest devices first.
  auto operator<=>(const Resources&) const = default;

  int64_t devices_of(const std::string& model) const;
  // It has enough of everything that `request` asks for.
  bool covers(const Resources& request) const;

 private:
  Resources& add(const Resources& other, int64_t sign);
};

}  // namespace baton::control
