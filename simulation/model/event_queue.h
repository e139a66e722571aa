// A Scheduler whose time passes only when its owner says so.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "simulation/model/environment.h"

namespace baton::model {

class EventQueue final : public Scheduler {
 public:
  Time now() const override { return now_; }

  void at(Time time, std::function<void()> task) override {
    if (time == kNever) return;
    if (free_slots_.empty()) {
      free_slots_.push_back(tasks_.size());
      tasks_.emplace_back();
    }
    const size_t slot = free_slots_.back();
    free_slots_.pop_back();
    tasks_[slot] = std::move(task);
    events_.push_back({std::max(time, now_), scheduled_++, slot});
    std::ranges::push_heap(events_, Later{});
  }

  bool empty() const { return events_.empty(); }
  // When the first task is due.
  Time next() const { return events_.empty() ? kNever : events_.front().time; }

  // Runs the first task, unless it is due after `limit`.
  bool run_one(Time limit) {
    if (events_.empty() || next() > limit) return false;
    std::ranges::pop_heap(events_, Later{});
    const Event event = events_.back();
    events_.pop_back();
    now_ = event.time;
    free_slots_.push_back(event.slot);
    std::exchange(tasks_[event.slot], nullptr)();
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
    size_t slot;
  };

  struct Later {
    bool operator()(const Event& a, const Event& b) const {
      return a.time != b.time ? a.time > b.time : a.order > b.order;
    }
  };

  // Not zero, which code may take to mean "not set".
  Time now_{1h};
  uint64_t scheduled_ = 0;
  std::vector<Event> events_;
  // Kept out of the heap, whose entries move often.
  std::vector<std::function<void()>> tasks_;
  std::vector<size_t> free_slots_;
};

}  // namespace baton::model
