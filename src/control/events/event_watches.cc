// Gives each watch one page at a time, in turn.
#include "control/events/event_watches.h"

namespace baton::control {
namespace {

constexpr size_t kMostWatches = 100;
// One that is far behind catches up at 2,000 events a second, which a slow reader can take.
constexpr Duration kSendEvery = 100ms;
constexpr uint32_t kEventsAtOnce = 200;

}  // namespace

EventWatches::EventWatches(Context& context, const Barrier& barrier, Calls& calls, const EventLog& log)
    : barrier_(barrier), calls_(calls), log_(log), alarm_(context.timers, [this] { send_news(); }) {}

void EventWatches::add(WatchId id, const v1::WatchEventsRequest& request, Reply<v1::FleetEvent> each) {
  if (watches_.size() >= kMostWatches) return each(overloaded("watches"));
  Watch& watch = watches_[id] = {.each = std::move(each)};
  *watch.next.mutable_filter() = request.filter();
  watch.next.mutable_page()->set_token(request.after());
  watch.next.mutable_page()->set_size(kEventsAtOnce);
  calls_.when_fresh([this, id](const absl::Status& status) {
    const auto entry = watches_.find(id);
    if (entry == watches_.end()) return;
    if (!status.ok()) return watches_.extract(entry).mapped().each(status);
    entry->second.begun = true;
    alarm_.ring_soon();
  });
}

void EventWatches::send_news() {
  const auto entry = watches_.upper_bound(last_served_);
  if (entry == watches_.end()) {
    last_served_ = {};
    if (!watches_.empty()) alarm_.ring_within(kSendEvery);
    return;
  }
  last_served_ = entry->first;
  alarm_.ring_soon();
  if (!entry->second.begun) return;
  if (const absl::Status status = send_page(entry->second); !status.ok()) watches_.extract(entry).mapped().each(status);
}

absl::Status EventWatches::send_page(Watch& watch) const {
  // To its caller, a silent watch says that nothing has happened.
  if (barrier_.out_of_touch())
    return absl::UnavailableError("this controller cannot reach the store; watch again, on any controller");
  const absl::StatusOr<v1::ListEventsResponse> page = log_.page(watch.next);
  if (!page.ok()) return page.status();
  watch.next.mutable_page()->set_token(page->next_page_token().empty() ? page->cursor() : page->next_page_token());
  for (const v1::FleetEvent& event : page->events()) watch.each(event);
  return absl::OkStatus();
}

}  // namespace baton::control
