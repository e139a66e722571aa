// Chooses the loopback ports of a local cluster.
#pragma once

#include <cstdint>
#include <filesystem>
#include <random>
#include <string>
#include <vector>

#include "base/descriptor.h"

namespace baton::cli {

// A cluster's ports are unbound until its programs start, and while they are stopped. So that nothing takes one then,
// they lie below those that the kernel gives to outgoing connections, and each is claimed among this user's clusters
// by a link to the cluster's directory. A claim lapses with that directory.
class FreePorts {
 public:
  explicit FreePorts(std::filesystem::path cluster_dir);

  // The first of `count` in a row.
  uint16_t next(int count = 1);
  std::string address();

  static void release_all_of(const std::filesystem::path& cluster_dir);

 private:
  bool hold(uint16_t port);
  bool claim(uint16_t port) const;

  std::filesystem::path cluster_dir_;
  std::random_device random_;
  std::vector<Descriptor> held_;
};

}  // namespace baton::cli
