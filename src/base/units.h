// Distinct types for sizes, rates and times, so that one cannot be passed for another.
#pragma once

#include <algorithm>
#include <chrono>
#include <compare>
#include <cstdint>
#include <string>

namespace baton {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr Time kNever = Time::max();

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr Duration from_seconds(double seconds) {
  constexpr double kAboutAYear = 3e7;
  return Duration{static_cast<int64_t>(std::clamp(seconds, -kAboutAYear, kAboutAYear) * 1e9)};
}
constexpr Duration scaled(Duration duration, double factor) {
  return from_seconds(to_seconds(duration) * factor);
}
// These four convert to and from the unsigned fields of messages. Absurd values are clamped.
constexpr uint64_t to_us(Duration duration) {
  return static_cast<uint64_t>(std::max(duration, Duration::zero()) / 1us);
}
constexpr uint64_t to_ms(Duration duration) {
  return to_us(duration) / 1000;
}
constexpr Duration from_us(uint64_t us) {
  return std::chrono::microseconds{std::min(us, uint64_t{1} << 45)};
}
constexpr Duration from_ms(uint64_t ms) {
  return std::chrono::milliseconds{std::min(ms, uint64_t{1} << 35)};
}

// A size. Subtraction stops at zero.
class Bytes {
 public:
  constexpr Bytes() = default;
  constexpr explicit Bytes(uint64_t count) : count_(count) {}

  constexpr uint64_t count() const { return count_; }
  constexpr double real() const { return static_cast<double>(count_); }
  constexpr bool none() const { return count_ == 0; }

  constexpr auto operator<=>(const Bytes&) const = default;
  constexpr Bytes operator+(Bytes other) const { return Bytes{count_ + other.count_}; }
  constexpr Bytes operator-(Bytes other) const { return Bytes{count_ - std::min(count_, other.count_)}; }
  constexpr Bytes operator*(uint64_t factor) const { return Bytes{count_ * factor}; }
  constexpr Bytes operator/(uint64_t divisor) const { return Bytes{count_ / divisor}; }
  constexpr Bytes& operator+=(Bytes other) { return *this = *this + other; }
  constexpr Bytes& operator-=(Bytes other) { return *this = *this - other; }

 private:
  uint64_t count_ = 0;
};

constexpr Bytes operator""_KiB(unsigned long long count) {
  return Bytes{count << 10};
}
constexpr Bytes operator""_MiB(unsigned long long count) {
  return Bytes{count << 20};
}
constexpr Bytes operator""_GiB(unsigned long long count) {
  return Bytes{count << 30};
}

struct Rate {
  double bytes_per_s = 0;

  static constexpr Rate of(Bytes bytes, Duration time) {
    return {bytes.real() / to_seconds(std::max(time, Duration{1}))};
  }
  constexpr bool known() const { return bytes_per_s > 0; }
  constexpr Bytes in(Duration time) const {
    return Bytes{static_cast<uint64_t>(std::max(0.0, bytes_per_s * to_seconds(time)))};
  }
  constexpr Duration time_for(Bytes bytes) const { return from_seconds(bytes.real() / std::max(bytes_per_s, 1.0)); }
  constexpr auto operator<=>(const Rate&) const = default;
};

// Of two limits, either of which may be unknown.
constexpr Rate lower(Rate left, Rate right) {
  return left.known() && right.known() ? std::min(left, right) : std::max(left, right);
}

// For people: "1.5 MiB", "250 ms", "24 MiB/s".
std::string to_string(Bytes bytes);
std::string to_string(Duration duration);
std::string to_string(Rate rate);

}  // namespace baton
