// What an operator should know of a VM that runs all the same: a device that hangs, a storage that fails, or a guest
// that keeps crashing.
#pragma once

#include <string>
#include <vector>

#include "base/units.h"
#include "baton/vm.pb.h"

namespace baton::host {

class VmHealth {
 public:
  void on_event(const vm::Event& event);
  // `crashed`: the process had run, and nobody had asked it to end.
  void on_exit(Time now, bool crashed);

  // Empty if there is nothing to say.
  std::string warning(Time now) const;
  const std::vector<uint32_t>& hung_devices() const { return hung_devices_; }

 private:
  std::vector<uint32_t> hung_devices_;
  std::string storage_trouble_;
  // The recent ones, oldest first.
  std::vector<Time> crashes_;
};

}  // namespace baton::host
