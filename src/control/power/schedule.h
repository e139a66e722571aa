// Visits hosts when they are due, a bounded number in each turn of the core thread, and only at the planner.
#pragma once

#include <unordered_map>

#include "control/cluster/membership.h"

namespace baton::control {

class HostSchedule {
 public:
  HostSchedule(Context& context, const Membership& membership, std::function<void(const Host&)> visit)
      : context_(context),
        membership_(membership),
        visit_(std::move(visit)),
        alarm_(context.timers, [this] { run(); }) {}

  // Does nothing if the host is due sooner anyway.
  void visit_within(const Host& host, Duration delay) {
    const Time time = context_.now() + delay;
    const auto place = places_.find(&host);
    if (place != places_.end() && place->second->first <= time) return;
    if (place != places_.end()) queue_.erase(place->second);
    places_[&host] = queue_.emplace(time, &host);
    if (membership_.planning()) alarm_.ring_by(time);
  }
  void on_planner_changed() {
    if (!queue_.empty()) alarm_.ring_soon();
  }

 private:
  using Queue = std::multimap<Time, const Host*>;
  static constexpr size_t kVisitsInOneTurn = 200;

  void run() {
    for (size_t visits = 0; membership_.planning() && !queue_.empty(); ++visits) {
      const auto [time, host] = *queue_.begin();
      if (time > context_.now() || visits == kVisitsInOneTurn) return alarm_.ring_by(std::max(time, context_.now()));
      queue_.erase(queue_.begin());
      places_.erase(host);
      visit_(*host);
    }
  }

  Context& context_;
  const Membership& membership_;
  std::function<void(const Host&)> visit_;
  Queue queue_;
  std::unordered_map<const Host*, Queue::iterator> places_;
  Alarm alarm_;
};

}  // namespace baton::control
