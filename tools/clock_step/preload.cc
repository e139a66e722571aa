// baton-clock-step.so: preloaded into a process, it gives that process a wall clock of its own.
//
// The file that BATON_CLOCK_FILE names holds one signed 64-bit integer: how many nanoseconds the clock is ahead. A
// change to it takes effect at once, as a step of the machine's clock would, even on a thread that is waiting on a
// futex. tools/workload/machine/wall_clock.py writes the file. A program that is linked statically, or written in Go,
// is not affected.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "base/system_call.h"

namespace baton {
namespace {

// A wait for a time on the wall clock notices a step within this long.
constexpr Duration kLookForStepsEvery = 20ms;

const std::atomic<int64_t>* ahead_ns = nullptr;

__attribute__((constructor)) void map_clock_file() {
  const char* path = std::getenv("BATON_CLOCK_FILE");  // NOLINT(concurrency-mt-unsafe): no thread has started yet.
  const int file = path ? ::open(path, O_RDONLY | O_CLOEXEC) : -1;
  const void* mapped = ::mmap(nullptr, sizeof *ahead_ns, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) {
    std::perror("baton-clock-step.so cannot map the file that BATON_CLOCK_FILE should name");
    ::_exit(1);
  }
  ::close(file);
  ahead_ns = static_cast<const std::atomic<int64_t>*>(mapped);
}

long wait_for_wall_deadline(const SystemCall& call) {
  while (true) {
    const Duration left = call.time_to_wall_deadline();
    const long result = call.wait_for(std::min(left, kLookForStepsEvery));
    if (result == 0 || errno != ETIMEDOUT || left <= kLookForStepsEvery) return result;
  }
}

timespec wall_now() {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  return now;
}

}  // namespace
}  // namespace baton

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  static std::atomic<int (*)(clockid_t, timespec*)> cache;
  const int result = baton::hidden_definition(cache, "clock_gettime")(clock, now);
  if (result == 0 && baton::ahead_ns && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    *now = baton::to_timespec(baton::to_duration(*now) + baton::Duration{baton::ahead_ns->load()});
  }
  return result;
}

extern "C" int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  const timespec exact = baton::wall_now();
  TIMESPEC_TO_TIMEVAL(now, &exact);
  return 0;
}

extern "C" time_t time(time_t* now) noexcept {
  const time_t seconds = baton::wall_now().tv_sec;
  if (now) *now = seconds;
  return seconds;
}

extern "C" long syscall(long number, ...) noexcept {
  va_list arguments;
  va_start(arguments, number);
  const baton::SystemCall call(number, arguments);
  va_end(arguments);
  return call.has_wall_deadline() ? baton::wait_for_wall_deadline(call) : call.make();
}
