// Speaks the acknowledgment protocol for a source, in whichever version the link has.
#pragma once

#include "base/units.h"
#include "baton/v1/api.pb.h"
#include "migration/actions.h"
#include "switchover/ledger.h"
#include "switchover/legacy.h"

namespace baton::migration {

enum class Dialect {
  kReusable,
  // This host knows of regrowth, and its peer does not.
  kWithLegacyPeer,
  // This host is itself a legacy one.
  kLegacy,
};

inline Dialect dialect_of(v1::Protocol own, uint32_t link_version) {
  if (own == v1::PROTOCOL_LEGACY) return Dialect::kLegacy;
  return link_version == v1::PROTOCOL_LEGACY ? Dialect::kWithLegacyPeer : Dialect::kReusable;
}

// Either host may be the one to notice.
cluster::Ending legacy_regrowth_ending(const std::vector<uint32_t>& devices, const HostName& legacy_host);

class Readiness {
 public:
  Readiness(AttemptNumber attempt, uint32_t devices, Dialect dialect);

  // `age` is the migration's, for the events that are shown to operators.
  void on_status(Duration age, const vm::DeviceStatus& status, Actions& actions);
  // Returns false on a protocol error.
  [[nodiscard]] bool on_answer(Duration age, const peer::Frame& frame, Actions& actions);
  // Nothing else stands in the way of the pause, so now is the time to spend a legacy peer's acknowledgment.
  void on_all_else_ready(Actions& actions);
  // A request or its answer may have been lost with a link. Numbers and offsets stay as they were.
  void repeat_unanswered(Actions& actions) const;

  // No request is outstanding.
  bool open() const;
  Dialect dialect() const { return dialect_; }
  // The devices that regrew after a legacy peer's markers.
  std::vector<uint32_t> voided_by() const { return markers_.voided_by(ledger_); }
  uint32_t stale_acks() const;
  // Adds each device's request to its entry, and moves out the events since the last call.
  void report(v1::Progress& progress);

 private:
  void spend_markers(Actions& actions);
  bool judge(Duration age, const std::vector<switchover::Request>& answers, Actions& actions);
  void add_event(Duration age, v1::DeviceEvent::Kind kind, uint32_t device, uint64_t request);

  AttemptNumber attempt_;
  Dialect dialect_;
  switchover::Ledger ledger_;
  switchover::LegacyMarkers markers_;
  std::vector<uint32_t> stale_acks_;
  std::vector<v1::DeviceEvent> events_;
};

}  // namespace baton::migration
