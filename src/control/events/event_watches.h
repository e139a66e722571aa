// Serves WatchEvents. A watch is a cursor, from which the log is read on whenever the mirror advances.
#pragma once

#include "control/events/log.h"
#include "control/requests/calls.h"

namespace baton::control {

class EventWatches {
 public:
  EventWatches(Context& context, const Barrier& barrier, Calls& calls, const EventLog& log);

  void add(WatchId id, const v1::WatchEventsRequest& request, Reply<v1::FleetEvent> each);
  void remove(WatchId id) { watches_.erase(id); }

 private:
  struct Watch {
    v1::ListEventsRequest next;
    Reply<v1::FleetEvent> each;
    bool begun = false;
  };

  void send_news();
  // Returns the error that ends the watch, if any.
  absl::Status send_page(Watch& watch) const;

  const Barrier& barrier_;
  Calls& calls_;
  const EventLog& log_;
  std::map<WatchId, Watch> watches_;
  // Where the last turn stopped.
  WatchId last_served_;
  Alarm alarm_;
};

}  // namespace baton::control
