// Divides a destination's link among the sources that send to it, as a controller divides a rack's uplink.
#pragma once

#include <map>
#include <utility>

#include "base/ids.h"
#include "base/units.h"

namespace baton::transport {

class IngressShares {
 public:
  explicit IngressShares(Duration interval) : interval_(interval) {}

  void on_arrived(Time now, LinkId link, Bytes bytes) {
    if (now >= began_ + interval_) {
      last_ = std::exchange(present_, {});
      most_ = std::max(most_, Rate::of(last_.bytes, now - std::exchange(began_, now)));
    }
    present_.by_link[link] += bytes;
    present_.bytes += bytes;
  }

  // An equal part of the most that has ever arrived; or the part that the link has been using, if that is more.
  // Unknown during the first interval.
  Rate of(LinkId link) const {
    if (last_.bytes.none()) return {};
    const auto found = last_.by_link.find(link);
    const double used = found == last_.by_link.end() ? 0 : found->second.real() / last_.bytes.real();
    return {most_.bytes_per_s * std::max(used, 1.0 / static_cast<double>(last_.by_link.size()))};
  }

 private:
  struct Interval {
    std::map<LinkId, Bytes> by_link;
    Bytes bytes;
  };

  Duration interval_;
  Time began_{};
  Interval present_;
  Interval last_;
  Rate most_;
};

}  // namespace baton::transport
