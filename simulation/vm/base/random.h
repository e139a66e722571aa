// Random numbers that are functions of their keys, so that any of them can be had without those before it.
#pragma once

#include <cstdint>

namespace baton::sim {

// The nth number of the SplitMix64 sequence that starts from `key`.
constexpr uint64_t draw(uint64_t key, uint64_t n) {
  uint64_t bits = key + (n + 1) * 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

// At least 0, and less than 1.
constexpr double draw_fraction(uint64_t key, uint64_t n) {
  return static_cast<double>(draw(key, n) >> 11) * 0x1p-53;
}

// The unrelated things that are drawn from one seed.
enum class Purpose : uint64_t { kMemory, kHotSet, kWrites, kInitial, kBulk, kFinal, kDevices, kSchedule };

constexpr uint64_t key_for(uint64_t seed, Purpose purpose) {
  return draw(draw(seed, 0), static_cast<uint64_t>(purpose));
}

}  // namespace baton::sim
