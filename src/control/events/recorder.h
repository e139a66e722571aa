// Works out the events that a transaction brings about, by comparing the records that it puts with the mirror's, and
// adds them to that transaction. So an event is stored exactly if its change is, and costs no round trip.
#pragma once

#include "control/events/log.h"
#include "control/power/table.h"

namespace baton::control {

class EventRecorder {
 public:
  EventRecorder(Context& context, const EventLog& log, const PowerTable& power);

  // A hung device changes no record, so its event is a write of its own.
  void on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat);

 private:
  void add_events(store::Transaction& transaction);
  void add(store::Transaction& transaction, v1::FleetEvent event);

  Context& context_;
  const EventLog& log_;
  const PowerTable& power_;
  uint64_t recorded_ = 0;
  // VMs whose hung device is being recorded.
  Names writing_;
};

}  // namespace baton::control
