// The API's calls on events.
#include "control/parts.h"

namespace baton::control {

void Api::list_events(v1::ListEventsRequest request, Reply<v1::ListEventsResponse> reply) {
  // A cursor may come from a controller that is further ahead.
  parts_.calls.read_strictly(std::move(reply), [this, request] { return parts_.events.page(request); });
}

void Api::watch_events(WatchId id, v1::WatchEventsRequest request, Reply<v1::FleetEvent> each) {
  parts_.event_watches.add(id, request, std::move(each));
}

}  // namespace baton::control
