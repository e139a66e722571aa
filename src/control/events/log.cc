// Cursors, pages and retention.
#include "control/events/log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <ranges>

#include "control/requests/paging.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr size_t kMostLookedAt = 10'000;
// What a stock etcd takes in one transaction.
constexpr size_t kErasuresAtOnce = 100;
constexpr Duration kTrimEvery = 10s;
constexpr size_t kMostOfAVmInAnHour = 120;
// Sorts after every event's name.
constexpr char kAfterAllNames[] = "z";

// Failures and other events are erased apart, so a read from the beginning may pass events that are older than one
// which is already gone. It has missed nothing until more are erased, so its page tokens end with this mark.
std::string mark_of(Revision horizon_revision) {
  return fmt::format(".{:x}", horizon_revision);
}

bool matches(const v1::EventFilter& filter, const v1::FleetEvent& event) {
  return (filter.host().empty() || filter.host() == event.host()) &&
         (filter.vm().empty() || filter.vm() == event.vm()) &&
         (filter.kinds().empty() || std::ranges::count(filter.kinds(), event.kind()) > 0) &&
         (event.failure() || !filter.only_failures()) && event.at() >= filter.since();
}

}  // namespace

EventLog::EventLog(Context& context, const Membership& membership)
    : context_(context), membership_(membership), alarm_(context.timers, [this] { trim(); }) {
  context.fleet.add_listener(*this);
}

void EventLog::on_other_record(const std::string& key, const std::string* value, Revision revision) {
  if (value && key == keys::kEventHorizon && revision > horizon_revision_) {
    horizon_.ParseFromString(*value);
    horizon_revision_ = revision;
  }
  if (!key.starts_with(keys::kEvent)) return;
  const std::string name = key.substr(keys::kEvent.size());
  if (value) {
    if (!revisions_.try_emplace(name, revision).second) return;
    events_[{revision, name}].ParseFromString(*value);
    index({revision, name}, true);
    alarm_.ring_within(kTrimEvery);
  } else if (const auto known = revisions_.extract(name)) {
    index({known.mapped(), name}, false);
    events_.erase({known.mapped(), name});
  }
}

void EventLog::index(const Position& position, bool present) {
  const v1::FleetEvent& event = events_.at(position).event();
  const auto set = [&](std::set<Position>& positions) {
    present ? void(positions.insert(position)) : void(positions.erase(position));
  };
  set(by_class_[event.failure()]);
  if (event.vm().empty()) return;
  set(by_vm_[event.vm()]);
  if (by_vm_[event.vm()].empty()) by_vm_.erase(event.vm());
}

std::string EventLog::cursor_of(const Position& position) const {
  return fmt::format("{:x}.{:x}.{}", context_.store.position().generation(), position.first, position.second);
}

absl::StatusOr<EventLog::Position> EventLog::position_of(const std::string& cursor) const {
  const std::vector<std::string> parts = absl::StrSplit(cursor, '.');
  uint64_t generation = 0;
  Revision revision = 0;
  if (parts.size() < 3 || parts.size() > 4 || !absl::SimpleHexAtoi(parts[0], &generation) ||
      !absl::SimpleHexAtoi(parts[1], &revision))
    return absl::InvalidArgumentError("that is not the cursor of an event");
  if (generation != context_.store.position().generation())
    return absl::OutOfRangeError("the store has been restored since that cursor was given out; begin again without it");
  return Position{revision, parts[2]};
}

bool EventLog::has_erased_after(const Position& position, const v1::EventFilter& filter) const {
  const auto is_later = [&](const std::string& horizon) {
    return position_of(horizon).value_or(Position{}) > position;
  };
  return is_later(horizon_.failures()) || (!filter.only_failures() && is_later(horizon_.others()));
}

std::string EventLog::token_of(const Position& position, const v1::EventFilter& filter) const {
  return cursor_of(position) + (has_erased_after(position, filter) ? mark_of(horizon_revision_) : "");
}

absl::StatusOr<EventLog::Position> EventLog::start_of(const v1::ListEventsRequest& request, const Position& end) const {
  if (request.page().token().empty()) return request.page().reverse() ? end : Position{};
  absl::StatusOr<Position> start = position_of(request.page().token());
  if (!start.ok()) return start;
  if (request.page().reverse()) return std::min(*start, end);
  if (has_erased_after(*start, request.filter()) && request.page().token() != token_of(*start, request.filter()))
    return absl::OutOfRangeError("some events after that cursor are no longer kept; begin again without it");
  return start;
}

absl::StatusOr<v1::ListEventsResponse> EventLog::page(const v1::ListEventsRequest& request) const {
  const Position end{context_.fleet.caught_up(), kAfterAllNames};
  const absl::StatusOr<Position> start = start_of(request, end);
  if (!start.ok()) return start.status();
  v1::ListEventsResponse response;
  response.set_cursor(cursor_of(std::max(end, *start)));
  const auto fill = [&](auto next, auto last) {
    PageBytes bytes;
    for (size_t looked_at = 1; next != last; ++next, ++looked_at) {
      if (const v1::FleetEvent& event = next->second.event(); matches(request.filter(), event)) {
        bytes.count(*response.add_events() = event);
        response.mutable_events()->rbegin()->set_cursor(cursor_of(next->first));
      }
      const bool is_full = std::cmp_equal(response.events_size(), page_size(request.page())) || bytes.full();
      if (!is_full && looked_at < kMostLookedAt) continue;
      if (std::next(next) != last) response.set_next_page_token(token_of(next->first, request.filter()));
      return;
    }
  };
  if (request.page().reverse()) {
    fill(std::make_reverse_iterator(events_.lower_bound(*start)), events_.rend());
  } else if (*start < end) {
    fill(events_.upper_bound(*start), events_.upper_bound(end));
  }
  return response;
}

const cluster::EventRecord* EventLog::last_of(const Vm& vm,
                                              const std::function<bool(const v1::FleetEvent&)>& matches) const {
  const auto positions = by_vm_.find(vm.name);
  if (positions == by_vm_.end()) return nullptr;
  for (const Position& position : positions->second | std::views::reverse) {
    const cluster::EventRecord& record = events_.at(position);
    if (record.vm_id() == vm.record.id() && matches(record.event())) return &record;
  }
  return nullptr;
}

bool EventLog::is_flooding(const std::string& vm) const {
  const auto positions = by_vm_.find(vm);
  if (positions == by_vm_.end() || positions->second.size() < kMostOfAVmInAnHour) return false;
  return context_.clock.since(events_.at(*std::prev(positions->second.end(), kMostOfAVmInAnHour)).cluster_ms()) < 1h;
}

void EventLog::trim() {
  if (!events_.empty()) alarm_.ring_within(kTrimEvery);
  if (trimming_ || !membership_.planning()) return;
  store::Transaction transaction{.may_exceed_quota = true};
  cluster::EventHorizon horizon = horizon_;
  for (const bool failures : {false, true}) {
    size_t kept = by_class_[failures].size();
    for (const Position& position : by_class_[failures] | std::views::take(kErasuresAtOnce / 2)) {
      const bool is_old = context_.clock.since(events_.at(position).cluster_ms()) > kKeptFor;
      if (kept-- <= (failures ? kMostFailures : kMostOthers) && !is_old) break;
      transaction.erases.push_back({keys::kEvent + position.second});
      *(failures ? horizon.mutable_failures() : horizon.mutable_others()) = cursor_of(position);
    }
  }
  if (transaction.erases.empty()) return;
  swap_in(transaction, keys::kEventHorizon, horizon_revision_, horizon);
  trimming_ = true;
  context_.commit(std::move(transaction), [this](const store::Outcome& outcome) {
    trimming_ = false;
    if (committed(outcome)) alarm_.ring_soon();
  });
}

}  // namespace baton::control
