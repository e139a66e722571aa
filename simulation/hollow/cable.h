// A link's capacity, enforced by arithmetic.
#pragma once

#include "base/units.h"

namespace baton::hollow {

// One direction of a host's link or a rack's uplink. It carries chunks one after another.
//
// A chunk books every pipe on its path as it is sent, and arrives when the slowest is done with it. So no pipe ever
// gets ahead of its rate, and none idles because another is busy.
class Pipe {
 public:
  // An unknown rate is no cap.
  explicit Pipe(Rate rate) : rate_(rate) {}

  // Returns when the last of these bytes will have passed.
  Time book(Time now, Bytes bytes) {
    if (!rate_.known()) return now;
    return free_at_ = std::max(free_at_, now) + rate_.time_for(bytes);
  }

  // What is already booked keeps its time.
  void set_rate(Rate rate) { rate_ = rate; }

 private:
  Rate rate_;
  Time free_at_;
};

struct Cable {
  explicit Cable(Rate rate) : out(rate), in(rate) {}

  Pipe out;
  Pipe in;
};

constexpr Rate from_mbit(double mbit) {
  return {mbit * 1e6 / 8};
}

}  // namespace baton::hollow
