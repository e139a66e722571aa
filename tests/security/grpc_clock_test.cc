// Every program that uses gRPC has its own syscall(). While the wall clock is right, no caller may be able to tell.
// tests/incidents/test_controller_clock_ahead.py shows what it does when that clock steps.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <future>
#include <limits>

#include "base/system_call.h"

namespace baton {
namespace {

// Returns 0 if the thread was woken, and otherwise the error.
int wait_until(uint32_t& word, const timespec& deadline) {
  const long result = ::syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE | FUTEX_CLOCK_REALTIME, 0, &deadline,
                                nullptr, FUTEX_BITSET_MATCH_ANY);
  return result == 0 ? 0 : errno;
}

timespec wall_time_in(Duration delay) {
  return to_timespec(std::chrono::system_clock::now().time_since_epoch() + delay);
}

TEST(OwnSyscall, IsTheOneThatLibrariesCall) {
  EXPECT_NE(::dlsym(RTLD_DEFAULT, "syscall"), ::dlsym(RTLD_NEXT, "syscall"));
}

TEST(OwnSyscall, PassesOnArgumentsResultsAndErrors) {
  EXPECT_EQ(::syscall(SYS_getpid), ::getpid());
  // Only the last of its six arguments is wrong: an offset must be a whole number of pages.
  EXPECT_EQ(::syscall(SYS_mmap, nullptr, 4096L, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 1L), -1);
  EXPECT_EQ(errno, EINVAL);
}

TEST(OwnSyscall, WaitsUntilTheDeadline) {
  uint32_t word = 0;
  const Time began = Time::clock::now();
  EXPECT_EQ(wait_until(word, wall_time_in(50ms)), ETIMEDOUT);
  EXPECT_GE(Time::clock::now() - began, 50ms);
}

TEST(OwnSyscall, DoesNotWaitForADeadlineThatHasPassed) {
  uint32_t word = 0;
  EXPECT_EQ(wait_until(word, timespec{}), ETIMEDOUT);
}

TEST(OwnSyscall, WaitsToBeWokenIfTheDeadlineIsTheEndOfTime) {
  uint32_t word = 0;
  auto waiter =
      std::async(std::launch::async, [&] { return wait_until(word, {.tv_sec = std::numeric_limits<time_t>::max()}); });
  while (waiter.wait_for(1ms) != std::future_status::ready) ::syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1);
  EXPECT_EQ(waiter.get(), 0);
}

}  // namespace
}  // namespace baton
