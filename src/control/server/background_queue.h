// Work for the core thread that may wait, so that API calls, hosts' writes and the store's answers need not.
//
// It runs in order, in slices between whatever else is waiting. A slice is short, unless the thread is so busy that
// this would leave the queue less than a third of it.
#pragma once

#include <deque>
#include <mutex>

#include "control/server/core_thread.h"

namespace baton::control {

// Any thread may use it.
class BackgroundQueue {
 public:
  explicit BackgroundQueue(CoreThread& core) : core_(core) {}

  // Dropped if too much is waiting.
  void add(std::function<void()> work) {
    const std::scoped_lock lock{mutex_};
    if (waiting_.size() == kMostWaiting) return;
    waiting_.push_back({core_.now(), std::move(work)});
    if (!std::exchange(scheduled_, true)) schedule();
  }

  Duration longest_wait() const {
    const std::scoped_lock lock{mutex_};
    return waiting_.empty() ? Duration::zero() : core_.now() - waiting_.front().added;
  }

 private:
  struct Item {
    Time added;
    std::function<void()> work;
  };

  static constexpr size_t kMostWaiting = 5000;
  static constexpr Duration kShortestSlice = 1ms;
  static constexpr Duration kLongestSlice = 50ms;

  void schedule() {
    core_.run([this, scheduled_at = core_.now()] {
      run_until(core_.now() + std::clamp<Duration>((core_.now() - scheduled_at) / 2, kShortestSlice, kLongestSlice));
    });
  }

  void run_until(Time end) {
    std::unique_lock lock{mutex_};
    do {
      const std::function<void()> work = std::move(waiting_.front().work);
      waiting_.pop_front();
      lock.unlock();
      work();
      lock.lock();
    } while (!waiting_.empty() && core_.now() < end);
    scheduled_ = !waiting_.empty();
    if (scheduled_) schedule();
  }

  CoreThread& core_;
  mutable std::mutex mutex_;
  std::deque<Item> waiting_;
  bool scheduled_ = false;
};

}  // namespace baton::control
