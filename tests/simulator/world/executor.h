// The threads of simulated processes, and their clocks' alarms.
#pragma once

#include <deque>
#include <memory>

#include "simulation/model/event_queue.h"

namespace baton::simulator {

// Runs one process's tasks. While it is held, as by SIGSTOP, they wait.
class Executor final : public model::Scheduler {
 public:
  explicit Executor(model::EventQueue& queue) : queue_(queue) {}

  Time now() const override { return queue_.now(); }
  void at(Time time, std::function<void()> task) override {
    queue_.at(time, [this, task = std::move(task)]() mutable {
      if (holds_ == 0 && waiting_.empty()) return task();
      waiting_.push_back(std::move(task));
    });
  }

  void hold() { ++holds_; }
  void release() {
    --holds_;
    while (holds_ == 0 && !waiting_.empty()) {
      const auto task = std::move(waiting_.front());
      waiting_.pop_front();
      task();
    }
  }

 private:
  model::EventQueue& queue_;
  int holds_ = 0;
  std::deque<std::function<void()>> waiting_;
};

// A Clock's wake_at: each setting replaces the last. It falls silent when it is destroyed.
class Alarm {
 public:
  Alarm(Executor& executor, std::function<void()> ring)
      : state_(std::make_shared<State>(State{.executor = executor, .ring = std::move(ring)})) {}

  // Real time never stands still, so neither does this.
  void set(Time time) { arm(state_, state_->wanted = std::max(time, state_->executor.now() + 1us)); }

 private:
  struct State {
    Executor& executor;
    std::function<void()> ring;
    Time wanted = kNever;
    Time armed = kNever;
  };

  static void arm(const std::shared_ptr<State>& state, Time time) {
    if (time >= state->armed) return;
    state->armed = time;
    state->executor.at(time, [weak = std::weak_ptr{state}, time] {
      const auto alive = weak.lock();
      if (!alive || alive->armed != time) return;
      alive->armed = kNever;
      if (alive->wanted > alive->executor.now()) return arm(alive, alive->wanted);
      alive->wanted = kNever;
      alive->ring();
    });
  }

  std::shared_ptr<State> state_;
};

}  // namespace baton::simulator
