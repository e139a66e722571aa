// Counts regrowths, and times what lies between them.
#include "migration/convergence/regrowth_meter.h"

#include <utility>

namespace baton::migration {

void RegrowthMeter::restart(Time now, const DeviceWatch& devices) {
  *this = {};
  started_ = true;
  since_ = observed_at_ = lull_began_ = loaded_at_ = now;
  if (devices.regrowths() == 0) return;
  for (const DeviceWatch::Device& device : devices.all()) counts_.push_back({.before = device.regrowths});
}

void RegrowthMeter::observe(Time now, const DeviceWatch& devices) {
  if (!started_) return restart(now, devices);
  observed_at_ = now;
  if (now > loaded_at_) ready_ += now - std::exchange(loaded_at_, now);
  if (devices.regrowths() == 0) return;

  counts_.resize(devices.all().size());
  const uint32_t earlier = std::exchange(count_, 0);
  for (auto count = counts_.begin(); const DeviceWatch::Device& device : devices.all()) {
    count->since = device.regrowths - count->before;
    count_ += count->since;
    if (count->since > 0) loaded_at_ = std::max(loaded_at_, device.last_regrowth_at + device.whole_load_time);
    ++count;
  }
  if (count_ == earlier) return;
  if (earlier > 0) longest_lull_ = std::max(longest_lull_, lull());
  lull_began_ = now;
}

Duration RegrowthMeter::cycle() const {
  std::optional<uint32_t> fewest;
  for (const Count& count : counts_) {
    if (count.since >= 2) fewest = std::min(count.since, fewest.value_or(count.since));
  }
  return length() / fewest.value_or(1);
}

double RegrowthMeter::ready_fraction() const {
  return loaded_at_ == since_ ? 1 : to_seconds(ready_) / to_seconds(loaded_at_ - since_);
}

}  // namespace baton::migration
