// The one thread that runs the controller, as gRPC's threads see it.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <functional>

#include "control/state/ports.h"

namespace baton::control {

class CoreThread : public Clock {
 public:
  explicit CoreThread(std::function<void()> on_wake) : on_wake_(std::move(on_wake)) {}

  boost::asio::io_context& io() { return io_; }

  // These four may be called from any thread.
  void run(auto work) {
    const Time posted = now();
    if (waiting_++ == 0) head_posted_ = posted;
    boost::asio::post(io_, [this, posted, work = std::move(work)]() mutable {
      head_posted_ = posted;
      --waiting_;
      work();
    });
  }
  // Whatever can be refused or left out should be.
  bool overloaded() const { return full() || (waiting_ > kBacklog && now() - head_posted_.load() > kLongestWait); }
  bool full() const { return waiting_ > kMostWaiting; }
  // Sending a message means encoding, encrypting and a system call, none of which needs the core.
  void hand_off(auto work) { boost::asio::post(senders_, std::move(work)); }

  Time now() const override { return std::chrono::steady_clock::now(); }
  uint64_t wall_ms() const override { return to_ms(std::chrono::system_clock::now().time_since_epoch()); }
  void wake_at(Time time) override {
    if (time <= now()) return boost::asio::post(io_, on_wake_);
    timer_.expires_at(time);
    timer_.async_wait([this](const boost::system::error_code& cancelled) {
      if (!cancelled) on_wake_();
    });
  }

 private:
  static constexpr size_t kMostWaiting = 50'000;
  // A long wait behind less than this comes from one long turn or a paused process, and shedding would not shorten it.
  static constexpr size_t kBacklog = 1000;
  // Half of what a client allows its first try.
  static constexpr Duration kLongestWait = 500ms;

  std::function<void()> on_wake_;
  boost::asio::io_context io_;
  boost::asio::steady_timer timer_{io_};
  boost::asio::thread_pool senders_{1};
  std::atomic<size_t> waiting_ = 0;
  // About when the oldest of them was.
  std::atomic<Time> head_posted_;
};

}  // namespace baton::control
