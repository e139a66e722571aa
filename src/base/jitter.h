// Seeded randomness, for parts that must not act in step with their peers and yet must replay in the simulator.
#pragma once

#include <random>

#include "base/units.h"

namespace baton {

class Jitter {
 public:
  explicit Jitter(uint64_t seed) : engine_(static_cast<uint32_t>(seed % (Engine::modulus - 1)) + 1) {}

  // It drops the low bits, which are the least random.
  size_t number() { return engine_() >> 8; }
  // At least 0, and less than `longest`.
  Duration below(Duration longest) { return scaled(longest, static_cast<double>(number() % 1024) / 1024); }

 private:
  // One word of state, and the same sequence in every standard library, which no distribution promises.
  using Engine = std::minstd_rand;

  Engine engine_;
};

}  // namespace baton
