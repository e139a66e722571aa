// What an operator should know of a VM that has a process: that or a device hangs, or the guest does not run, or keeps
// crashing.
#pragma once

#include <optional>
#include <string>
#include <utility>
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
  // What a real guest's process last said of whether the guest runs; and whether that is new since the last call.
  const std::optional<v1::Halt>& halt() const { return halt_; }
  bool take_news_of_halt() { return std::exchange(halt_is_news_, false); }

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
  std::optional<v1::Halt> halt_;
  bool halt_is_news_ = false;
};

}  // namespace baton::host
