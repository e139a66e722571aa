// Reads what a host's network gives real guests: v1.HostSpec.levels.
#pragma once

#include <string>
#include <vector>

#include "qemu/settings/levels.h"

namespace baton::host {

class NetworkLevels {
 public:
  NetworkLevels() = default;
  explicit NetworkLevels(std::vector<std::string> bridges);

  // Leaves out what cannot be read, such as the MTU of a bridge that is gone.
  qemu::Levels read() const;

 private:
  std::vector<std::string> bridges_;
  qemu::Levels of_kernel_;
};

}  // namespace baton::host
