// How a VM's devices have regrown since some moment. Every decision about regrowth rests on one of these.
#pragma once

#include "migration/convergence/device_watch.h"

namespace baton::migration {

class RegrowthMeter {
 public:
  // The first call starts it. The other methods speak of the time up to the last.
  void observe(Time now, const DeviceWatch& devices);
  void restart(Time now, const DeviceWatch& devices);

  Duration length() const { return observed_at_ - since_; }
  uint32_t count() const { return count_; }
  uint32_t count(size_t device) const { return device < counts_.size() ? counts_[device].since : 0; }
  // The mean time between regrowths of any device; and the time in which each that keeps regrowing does so once.
  Duration interval() const { return length() / std::max(count_, 1U); }
  Duration cycle() const;
  // The time since the last regrowth, and the longest between two.
  Duration lull() const { return observed_at_ - lull_began_; }
  Duration longest_lull() const { return longest_lull_; }
  // The share of the time in which the devices would all have been loaded, had they begun with nothing to load. Old
  // batches, however many or slow, keep switchover windows from showing. This says whether any will come after them.
  double ready_fraction() const;

 private:
  struct Count {
    uint32_t before = 0;
    uint32_t since = 0;
  };

  bool started_ = false;
  Time since_{};
  Time observed_at_{};
  uint32_t count_ = 0;
  // Empty until a device regrows, which most never do.
  std::vector<Count> counts_;
  Time lull_began_{};
  Duration longest_lull_{};
  // Ahead of the present while a load is under way.
  Time loaded_at_{};
  Duration ready_{};
};

}  // namespace baton::migration
