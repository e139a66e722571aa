// The Clock port of a real host: the monotonic clock, and a timer on the agent's loop.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>

#include "base/descriptor.h"
#include "base/lifetime.h"
#include "base/scheduling.h"
#include "host/ports.h"

namespace baton::host {

class AsioClock final : public Clock {
 public:
  // `hurry_others` is for the other threads that a pause waits for.
  AsioClock(
      boost::asio::io_context& io, std::function<void()> on_wake,
      std::function<void(Haste)> hurry_others = [](Haste) {});

  Time now() const override { return Time::clock::now(); }
  void wake_at(Time time) override;
  void hurry(bool on) override;
  Duration time_behind_ordinary_work() override;

 private:
  void schedule();
  void wake_if_due();

  boost::asio::io_context& io_;
  const std::function<void()> on_wake_;
  const std::function<void(Haste)> hurry_others_;
  boost::asio::steady_timer timer_;
  Time wanted_ = kNever;
  // The agent moves its wake after nearly every event, and moving the timer costs a system call. So the timer only
  // ever moves earlier, and is set again if it rings too soon.
  Time rings_at_ = kNever;
  bool posted_ = false;
  // The calling thread's scheduler statistics. Not open if real-time priority is refused.
  Descriptor statistics_;
  Lifetime lifetime_;
};

}  // namespace baton::host
