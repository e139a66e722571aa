// For a program or library that defines syscall() itself, so as to change how other libraries wait on a futex.
#pragma once

#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <cstdarg>
#include <ctime>

#include "base/units.h"

namespace baton {

// The definition of a C function that this program's or library's own hides. It takes no lock, since locks use futexes.
template <typename Function>
Function* hidden_definition(std::atomic<Function*>& cache, const char* name) {
  if (cache.load() == nullptr) cache = reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
  return cache;
}

inline Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}
inline timespec to_timespec(Duration time) {
  return {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
}

class __attribute__((visibility("hidden"))) SystemCall {
 public:
  // Like the C library, it takes six arguments however many were passed.
  __attribute__((no_sanitize("address"))) SystemCall(long number, va_list arguments) : number_(number) {
    for (long& argument : arguments_) argument = va_arg(arguments, long);
  }

  // Whether it waits on a futex until the wall clock reaches some time.
  bool has_wall_deadline() const {
    // The caller passed an int, so the rest of the register may hold anything.
    const int operation = static_cast<int>(arguments_[kOperation]);
    return number_ == SYS_futex && (operation & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET &&
           (operation & FUTEX_CLOCK_REALTIME) != 0 && arguments_[kDeadline] != 0;
  }
  Duration time_to_wall_deadline() const {
    timespec now{};
    ::clock_gettime(CLOCK_REALTIME, &now);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): a system call's arguments are all integers.
    const timespec& deadline = *reinterpret_cast<const timespec*>(arguments_[kDeadline]);
    const time_t seconds = std::clamp(deadline.tv_sec, time_t{0}, now.tv_sec + kLongestWaitSeconds) - now.tv_sec;
    return to_duration({.tv_sec = seconds, .tv_nsec = deadline.tv_nsec - now.tv_nsec});
  }

  long make() const {
    static std::atomic<long (*)(long, ...)> cache;
    const auto& [a, b, c, d, e, f] = arguments_;
    return hidden_definition(cache, "syscall")(number_, a, b, c, d, e, f);
  }
  // Makes that wait with a deadline on the monotonic clock instead.
  long wait_for(Duration timeout) const {
    const timespec deadline = to_timespec(Time::clock::now().time_since_epoch() + std::max(timeout, Duration{}));
    SystemCall changed = *this;
    changed.arguments_[kOperation] &= ~FUTEX_CLOCK_REALTIME;
    changed.arguments_[kDeadline] = reinterpret_cast<long>(&deadline);
    return changed.make();
  }

 private:
  // Positions among the arguments of futex(2).
  static constexpr size_t kOperation = 1;
  static constexpr size_t kDeadline = 3;
  // A century. A caller may give the largest time_t to mean "never", which would overflow a count of nanoseconds.
  static constexpr time_t kLongestWaitSeconds = std::chrono::years{100} / 1s;

  long number_;
  std::array<long, 6> arguments_{};
};

}  // namespace baton
