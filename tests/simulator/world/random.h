// The simulator's only source of chance. The standard distributions differ between libraries, so it uses none.
#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <random>

#include "base/units.h"

namespace baton::simulator {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t bits() { return engine_(); }
  // In [0, 1).
  double share() { return static_cast<double>(bits() >> 11) * 0x1p-53; }
  bool chance(double of) { return of > 0 && share() < of; }
  uint64_t below(uint64_t bound) { return bits() % bound; }
  // Both ends included.
  uint32_t between(uint32_t low, uint32_t high) { return low + static_cast<uint32_t>(below(high - low + 1)); }
  Duration up_to(Duration most) { return scaled(most, share()); }

  // Every order of magnitude between the two is as likely.
  double spread(double low, double high) { return low * std::pow(high / low, share()); }
  Duration spread(Duration low, Duration high) { return from_seconds(spread(to_seconds(low), to_seconds(high))); }
  Bytes spread(Bytes low, Bytes high) { return Bytes{static_cast<uint64_t>(spread(low.real(), high.real()))}; }

  template <typename Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[below(values.size())];
  }
  template <typename Values>
  auto& pick(Values& values) {
    return *std::next(values.begin(), static_cast<ptrdiff_t>(below(values.size())));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace baton::simulator
