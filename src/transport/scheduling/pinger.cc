// A ping with a stamp times the path. One without asks whether the destination can take the VMs that it names.
#include "transport/scheduling/pinger.h"

namespace baton::transport {

using migration::Urgency;

void Pinger::ping(Time now, LinkId link) {
  peer::Frame frame;
  frame.mutable_ping()->set_stamp(static_cast<uint64_t>(now.time_since_epoch().count()));
  peers_.send(link, frame);
  routes_.at(link).pinged_at = now;
}

void Pinger::on_pong(Time now, LinkId link, Time pinged_at, const peer::Ping& pong) {
  if (pong.stamp() == 0) return on_destinations_answer(now, link, pong);
  Route& route = routes_.at(link);
  route.answered_ping_at = pinged_at;
  // It has timed the silence, and not the path.
  if (pinged_at < route.silence_ended_at) return;
  Path& path = route.path;
  path.on_pong(now - pinged_at, pong.has_answered_at() ? route.return_queue.on_answer(now, pong.answered_at()) : 0s);
  route.distance = std::min(route.distance, now - pinged_at);
  if (link != probed_link_ || pinged_at != probed_at_) return;
  const Duration queue = now - pinged_at - path.idle_trip() - path.return_queue();
  others_queue_ = (others_queue(now) + std::clamp(queue, Duration::zero(), path.short_queue())) / 2;
  probe_answered_at_ = now;
}

void Pinger::probe_others_queue(Time now, LinkId link) {
  const auto is_clear = [](const auto& each) { return each.second.path.in_flight().none(); };
  if (now < probed_at_ + tuning_.ping_every || !std::ranges::all_of(routes_, is_clear)) return;
  probed_link_ = link;
  probed_at_ = now;
  ping(now, link);
}

Duration Pinger::others_queue(Time now) const {
  return now - probe_answered_at_ < 2 * tuning_.ping_every ? others_queue_ : Duration{};
}

// A queue that TCP keeps is short only just after it has backed off, and the usual pings are too rare to catch that.
Time Pinger::watch_queues(Time now) {
  Time due = kNever;
  for (const auto& entry : entries_) {
    const migration::Demand& demand = entry->outflow.demand();
    if (!demand.watches_queue || demand.urgency == Urgency::kPaused) continue;
    const Duration every = std::max(entry->route->path.round_trip() / 2, 20 * tuning_.slack);
    due = std::min(due, ping_every(now, *entry, every));
  }
  return due;
}

// A throttle spends a guest's whole allowance long before a silent link counts as down. Questions are counted, and not
// time, so that a spell in which this host stood still is not held against the other.
Time Pinger::watch_destinations(Time now) {
  Time due = kNever;
  for (const auto& entry : entries_) {
    if (!entry->outflow.demand().watches_destination) {
      entry->questions = 0;
      continue;
    }
    Route& route = *entry->route;
    if (now >= route.next_question) {
      route.next_question = now + std::max(tuning_.tick, route.path.round_trip()) / 2;
      ++route.unanswered_questions;
      ask_destination(entry->link);
    }
    due = std::min(due, route.next_question);
  }
  return due;
}

// This ping has no stamp, since the estimates of a path are made for far fewer samples.
void Pinger::ask_destination(LinkId link) {
  peer::Frame frame;
  for (const auto& entry : entries_) {
    if (entry->link != link || !entry->outflow.demand().watches_destination) continue;
    frame.mutable_ping()->add_watched(entry->vm.value);
    if (++entry->questions == kQuestionsToHoldUp) stirred_.push_back(entry->vm);
  }
  peers_.send(link, frame);
}

void Pinger::on_destinations_answer(Time now, LinkId link, const peer::Ping& pong) {
  Route& route = routes_.at(link);
  if (std::exchange(route.unanswered_questions, 0) >= kQuestionsToHoldUp) route.silence_ended_at = now;
  for (const auto& entry : entries_) {
    if (entry->link != link || std::ranges::count(pong.held_up(), entry->vm.value) > 0) continue;
    if (std::exchange(entry->questions, 0) >= kQuestionsToHoldUp) stirred_.push_back(entry->vm);
  }
}

Time Pinger::ping_every(Time now, const Entry& entry, Duration period) {
  if (now >= entry.route->pinged_at + period) ping(now, entry.link);
  return entry.route->pinged_at + period;
}

}  // namespace baton::transport
