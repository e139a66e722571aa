// When each machine was faulty, which decides what a checker excuses.
#pragma once

#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace baton::simulator {

class FaultHistory {
 public:
  // Stands for the controllers and the store.
  static inline const HostName kControlPlane{};

  // Returns the fault's number. Without a `time`, it may have begun at any time before.
  size_t begin(const HostName& host, Time time = Time::min()) {
    faults_.push_back({.host = host, .began = time});
    return faults_.size() - 1;
  }
  void end(size_t fault, Time time) { faults_[fault].end = time; }

  bool hit(const HostName& host, Time since) const {
    return std::ranges::any_of(faults_, [&](const Fault& fault) { return fault.host == host && fault.felt(since); });
  }
  bool hit_between(const HostName& host, Time since, Time until) const {
    return std::ranges::any_of(
        faults_, [&](const Fault& fault) { return fault.host == host && fault.began <= until && fault.felt(since); });
  }
  bool hit_anything(Time since) const {
    return std::ranges::any_of(faults_, [&](const Fault& fault) { return fault.felt(since); });
  }

 private:
  // A fault is felt for this long after it heals: packets wait to be resent, and peers to be dialled again.
  static constexpr Duration kAftermath = 2s;

  struct Fault {
    HostName host;
    Time began;
    Time end = kNever;

    bool felt(Time since) const { return end >= since - kAftermath; }
  };

  std::vector<Fault> faults_;
};

}  // namespace baton::simulator
