// Works out the events that a transaction brings about, by comparing the records that it puts with the mirror's, and
// adds them to that transaction. So an event is stored exactly if its change is, and costs no round trip.
#pragma once

#include "control/events/log.h"
#include "control/power/table.h"

namespace baton::control {

class EventRecorder {
 public:
  EventRecorder(Context& context, const EventLog& log, const PowerTable& power);

  // A hung device or a halted guest changes no record, so its event is a write of its own.
  void on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat);

 private:
  void add_events(store::Transaction& transaction);
  void add(store::Transaction& transaction, v1::FleetEvent event);
  // Each adds what the owner's report says that the VM's events do not.
  void on_hung_devices(const Vm& vm, const cluster::HostHeartbeat::VmReport& report);
  void on_halt(const Vm& vm, const v1::Halt& halt);
  void write(const Vm& vm, v1::FleetEvent event);

  Context& context_;
  const EventLog& log_;
  const PowerTable& power_;
  uint64_t recorded_ = 0;
  // VMs for which such a write is under way.
  Names writing_;
};

}  // namespace baton::control
