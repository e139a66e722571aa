// Reads what a host's network gives real guests: v1.HostSpec.levels.
#pragma once

#include <future>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "qemu/settings/levels.h"

namespace baton::host {

class NetworkLevels {
 public:
  NetworkLevels() = default;
  explicit NetworkLevels(std::vector<std::string> bridges);

  // Of v1.HostSpec.features.
  std::set<std::string> features() const;
  // Leaves out what cannot be read, such as the MTU of a bridge that is gone.
  qemu::Levels read() const;

 private:
  std::vector<std::string> bridges_;
  qemu::Levels of_kernel_;
  // To read these waits for the kernel's lock on all network devices, so another thread does it.
  mutable qemu::Levels of_vlans_;
  mutable std::shared_future<qemu::Levels> next_of_vlans_;
  mutable Time read_vlans_at_{};
};

}  // namespace baton::host
