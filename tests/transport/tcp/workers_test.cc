// The priority of the channels' threads.
#include "transport/tcp/workers.h"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <future>

namespace baton::transport {
namespace {

bool is_real_time(boost::asio::io_context& worker) {
  std::packaged_task<int()> ask([] { return ::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK; });
  std::future<int> policy = ask.get_future();
  boost::asio::post(worker, [ask = std::move(ask)]() mutable { ask(); });
  return policy.get() == SCHED_RR;
}

// False if the calling thread has fewer, or may not take real-time priority.
bool keep_to_two_processors() {
  cpu_set_t usable;
  if (::sched_getaffinity(0, sizeof usable, &usable) != 0 || CPU_COUNT(&usable) < 2) return false;
  for (int processor = 0; CPU_COUNT(&usable) > 2; ++processor) CPU_CLR(processor, &usable);
  return ::sched_setaffinity(0, sizeof usable, &usable) == 0 && set_haste(Haste::kInPause) && set_haste(Haste::kNone);
}

TEST(Workers, HaveRealTimePriorityInAPauseUnlessTheyOutnumberHalfTheProcessors) {
  std::jthread([] {
    if (!keep_to_two_processors()) GTEST_SKIP() << "it needs two processors, and leave to take real-time priority";
    boost::asio::io_context home;
    Workers workers(8);
    boost::asio::io_context& first = workers.next_or(home);
    EXPECT_FALSE(is_real_time(first));
    workers.hurry(Haste::kInPause);
    EXPECT_TRUE(is_real_time(first));

    boost::asio::io_context& second = workers.next_or(home);
    workers.hurry(Haste::kShortTurns);
    EXPECT_FALSE(is_real_time(first) || is_real_time(second));
    workers.hurry(Haste::kInPause);
    EXPECT_FALSE(is_real_time(first) || is_real_time(second));
  }).join();
}

}  // namespace
}  // namespace baton::transport
