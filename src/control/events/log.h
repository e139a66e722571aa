// The mirror of the fleet's events, in the order of the store's revisions, which every controller agrees on.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <unordered_map>

#include "baton/fencing.pb.h"
#include "control/cluster/membership.h"

namespace baton::control {

class EventLog : private Fleet::Listener {
 public:
  static constexpr Duration kKeptFor = 7 * 24h;
  static constexpr size_t kMostFailures = 200'000;
  static constexpr size_t kMostOthers = 50'000;

  // The planner erases the events that are too old, or too many.
  EventLog(Context& context, const Membership& membership);

  // Has only events that the watch has passed, since an earlier one may still be on its way before any other.
  absl::StatusOr<v1::ListEventsResponse> page(const v1::ListEventsRequest& request) const;
  // The newest event of this very VM that `matches`, or null.
  const cluster::EventRecord* last_of(const Vm& vm, const std::function<bool(const v1::FleetEvent&)>& matches) const;
  // The VM has had so many in the last hour that more would only push other VMs' events out.
  bool is_flooding(const std::string& vm) const;

 private:
  // A revision, and the event's name.
  using Position = std::pair<Revision, std::string>;

  void on_other_record(const std::string& key, const std::string* value, Revision revision) override;
  void index(const Position& position, bool present);
  std::string cursor_of(const Position& position) const;
  absl::StatusOr<Position> position_of(const std::string& cursor) const;
  bool has_erased_after(const Position& position, const v1::EventFilter& filter) const;
  std::string token_of(const Position& position, const v1::EventFilter& filter) const;
  absl::StatusOr<Position> start_of(const v1::ListEventsRequest& request, const Position& end) const;
  void trim();

  Context& context_;
  const Membership& membership_;
  std::map<Position, cluster::EventRecord> events_;
  std::unordered_map<std::string, Revision> revisions_;
  // By FleetEvent.failure.
  std::array<std::set<Position>, 2> by_class_;
  std::unordered_map<std::string, std::set<Position>> by_vm_;
  cluster::EventHorizon horizon_;
  Revision horizon_revision_ = 0;
  bool trimming_ = false;
  Alarm alarm_;
};

}  // namespace baton::control
