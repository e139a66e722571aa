// A Scheduler whose time passes only when its owner says so.
#pragma once

#include <algorithm>
#include <vector>

#include "model/environment.h"

namespace baton::model {

class EventQueue final : public Scheduler {
 public:
  Time now() const override { return now_; }

  void at(Time time, std::function<void()> task) override {
    if (time == kNever) return;
    events_.push_back({std::max(time, now_), scheduled_++, std::move(task)});
    std::ranges::push_heap(events_, later);
  }

  bool empty() const { return events_.empty(); }
  // When the first task is due.
  Time next() const { return events_.empty() ? kNever : events_.front().time; }

  // Runs the first task, unless it is due after `limit`.
  bool run_one(Time limit) {
    if (events_.empty() || next() > limit) return false;
    std::ranges::pop_heap(events_, later);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    event.task();
    return true;
  }

  void run_until(Time limit) {
    while (run_one(limit)) {
    }
    now_ = std::max(now_, limit);
  }

 private:
  struct Event {
    Time time;
    uint64_t order;
    std::function<void()> task;
  };

  static bool later(const Event& a, const Event& b) { return a.time != b.time ? a.time > b.time : a.order > b.order; }

  // Not zero, which code may take to mean "not set".
  Time now_{1h};
  uint64_t scheduled_ = 0;
  std::vector<Event> events_;
};

}  // namespace baton::model
