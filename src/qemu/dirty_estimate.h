// How much QEMU would have to send if its guest stopped now.
//
// QEMU knows only what was dirty when its present pass began, and begins no other while it is parked. The rest is the
// guest's recent rate of writing, times the time since then.
#pragma once

#include "base/units.h"

namespace baton::qemu {

class DirtyEstimate {
 public:
  // From query-migrate.
  struct Counters {
    // Pages of zeros count in full, though they take only a few bytes of the stream.
    Bytes sent;
    Bytes remaining;
    Time pass_began;
  };

  DirtyEstimate() = default;
  explicit DirtyEstimate(Bytes memory) : memory_(memory), remaining_(memory) {}

  void on_counters(const Counters& counters);
  void on_read(Bytes bytes, Time now);
  Bytes at(Time now, Time pass_began) const;

 private:
  Bytes memory_;
  Bytes remaining_;
  // All that QEMU had found to send, as of the pass that began then.
  Bytes found_;
  Time found_at_ = kNever;
  Rate rate_;
  Time read_at_{};
};

}  // namespace baton::qemu
