// Runs due tasks in slices, so that the sockets get their turn.
#include "simulation/hollow/timeline.h"

#include <algorithm>

namespace baton::hollow {

void Timeline::Lane::thaw() {
  frozen_ = false;
  // One of them may freeze it again.
  for (auto& task : std::exchange(held_, {})) run(std::move(task));
}

void Timeline::Lane::run(std::function<void()> task) {
  frozen_ ? held_.push_back(std::move(task)) : task();
}

void Timeline::add(Time time, Lane& lane, std::function<void()> task) {
  if (time == kNever) return;
  heap_.push_back({time, ++last_number_, &lane, std::move(task)});
  std::ranges::push_heap(heap_, std::greater{});
  if (!running_) set_timer();
}

void Timeline::set_timer() {
  if (heap_.empty()) return;
  const Time due = std::max(heap_.front().time, rest_until_);
  if (due >= timer_set_for_) return;
  timer_set_for_ = due;
  timer_.expires_at(timer_set_for_);
  timer_.async_wait([this](const boost::system::error_code& cancelled) {
    if (!cancelled) run_due_tasks();
  });
}

void Timeline::run_due_tasks() {
  // After this long the sockets get their turn.
  constexpr Duration kSlice = 2ms;
  // Waking costs more than most tasks do, so they are left to pile up for this long.
  constexpr Duration kRest = 2ms;
  running_ = true;
  const Time began = std::chrono::steady_clock::now();
  for (Time now = began; now < began + kSlice; now = std::chrono::steady_clock::now()) {
    if (heap_.empty() || heap_.front().time > now) break;
    std::ranges::pop_heap(heap_, std::greater{});
    Entry entry = std::move(heap_.back());
    heap_.pop_back();
    worst_lag_ = std::max(worst_lag_, now - entry.time);
    entry.lane->run(std::move(entry.task));
  }
  running_ = false;
  rest_until_ = began + kRest;
  timer_set_for_ = kNever;
  set_timer();
}

}  // namespace baton::hollow
