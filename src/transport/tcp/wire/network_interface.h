// The network interface by which a host's migrations leave it, and that its tenants' traffic shares.
#pragma once

#include <optional>
#include <string>

#include "base/units.h"

namespace baton::transport {

class NetworkInterface {
 public:
  static bool exists(const std::string& name);

  // If `name` is empty, the first call of `find_by` decides.
  explicit NetworkInterface(const std::string& name);

  // Takes the interface that has this connected socket's own address, unless that is the loopback.
  void find_by(int socket);
  // The kernel's count. It is 0 if there is no such interface.
  Bytes sent() const;

 private:
  std::optional<std::string> name_;
};

}  // namespace baton::transport
