// How much of the time since some moment the devices would all have been loaded, had they begun with nothing to load.
//
// Old batches, however many or slow, keep gaps from showing. This says whether gaps will come once those are gone.
#pragma once

#include "migration/convergence/situation.h"

namespace baton::migration {

class Room {
 public:
  explicit Room(Time since = {}) : since_(since), counted_to_(since) {}

  void observe(const Situation& situation) {
    clear_ += std::max(situation.now - counted_to_, Duration::zero());
    counted_to_ = std::max(counted_to_, situation.now);
    for (const DeviceWatch::Device& device : situation.devices.all()) {
      if (device.last_regrowth_at <= since_) continue;
      counted_to_ = std::max(counted_to_, device.last_regrowth_at + device.whole_load_time);
    }
  }

  // A little comes by chance even in a storm that never lets up, and is too little to work old batches off in.
  bool ample() const { return clear_ >= scaled(counted_to_ - since_, kAmple); }

 private:
  static constexpr double kAmple = 0.45;

  Time since_;
  // Ahead of the present while a load is under way.
  Time counted_to_;
  Duration clear_{};
};

}  // namespace baton::migration
