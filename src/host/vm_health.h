// What an operator should know of a VM that has a process: that or a device hangs, or the guest keeps crashing.
#pragma once

#include <optional>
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
  // Call it regularly. Returns a ping for the process, if one is due.
  std::optional<vm::Command> look(Time now);

  // Empty if there is nothing to say.
  std::string warning(Time now) const;
  const std::vector<uint32_t>& hung_devices() const { return hung_devices_; }
  // As of the last look.
  bool unresponsive() const { return unresponsive_; }

 private:
  void stop_looking();

  std::vector<uint32_t> hung_devices_;
  std::string network_trouble_;
  // The recent ones, oldest first.
  std::vector<Time> crashes_;
  // kNever unless the process answers pings.
  Time next_look_ = kNever;
  // The first of them pinged it.
  uint32_t looks_since_answer_ = 0;
  bool unresponsive_ = false;
};

}  // namespace baton::host
