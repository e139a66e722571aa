// baton events.
#include <absl/time/clock.h>

#include <ranges>
#include <thread>

#include "cli/commands/commands.h"
#include "cli/output/fencing_views.h"

namespace baton::cli {
namespace {

constexpr Duration kLookEvery = 250ms;
constexpr size_t kLargestPage = 1000;

struct EventArguments {
  v1::EventFilter filter;
  std::string after;
  size_t limit = SIZE_MAX;
};

// Oldest first: the first `limit` after the cursor or, if that is empty, the last `limit`. Moves the cursor past them.
std::vector<v1::FleetEvent> read(Client& client, const v1::EventFilter& filter, std::string& cursor, size_t limit) {
  v1::ListEventsRequest request;
  *request.mutable_filter() = filter;
  v1::Page& page = *request.mutable_page();
  page.set_token(cursor);
  page.set_reverse(cursor.empty());
  std::vector<v1::FleetEvent> events;
  do {
    page.set_size(std::min(limit - events.size(), kLargestPage));
    const v1::ListEventsResponse response = client.call(&Stub::ListEvents, request);
    events.insert(events.end(), response.events().begin(), response.events().end());
    page.set_token(response.next_page_token());
    if (cursor.empty()) cursor = response.cursor();
    if (!page.reverse()) cursor = page.token().empty() ? response.cursor() : page.token();
  } while (!page.token().empty() && events.size() < limit);
  if (page.reverse()) std::ranges::reverse(events);
  return events;
}

// Events outlive their VM or host, so a name is unknown only if it has neither a record nor an event.
void require_known(Client& client, const v1::EventFilter& filter) {
  const auto require = [&](auto get, const std::string& name, std::string* (v1::EventFilter::*field)()) {
    if (name.empty()) return;
    try {
      client.get(get, name);
    } catch (const Error& error) {
      v1::EventFilter by_name;
      *(by_name.*field)() = name;
      std::string cursor;
      if (error.exit() == Exit::kUnreachable || read(client, by_name, cursor, 1).empty()) throw;
    }
  };
  require(&Stub::GetHost, filter.host(), &v1::EventFilter::mutable_host);
  require(&Stub::GetVm, filter.vm(), &v1::EventFilter::mutable_vm);
}

// They are in the order of their times, which are by different cells' clocks.
void show_events_across_cells(Context& context, const EventArguments& given) {
  const auto ask = [&](const std::string&, Client& client) {
    std::string cursor;
    std::vector<v1::FleetEvent> events = read(client, given.filter, cursor, given.limit);
    if (events.empty()) require_known(client, given.filter);
    return events;
  };
  context.show_gathered(ask, [&](const Gathered<std::vector<v1::FleetEvent>>& found) {
    std::multimap<uint64_t, std::pair<std::string, v1::FleetEvent>> by_time;
    for (const auto& [cell, events] : found.answers) {
      for (const v1::FleetEvent& event : events) by_time.emplace(event.at(), std::pair{cell, event});
    }
    while (by_time.size() > given.limit) by_time.erase(by_time.begin());
    std::string lines = "EVENT\n";
    std::vector<std::string> cells;
    std::vector<std::string> items;
    for (const auto& [cell, event] : by_time | std::views::values) {
      lines += line_of(event) + "\n";
      cells.push_back(cell);
      items.push_back(to_json(event));
    }
    return with_cells(lines, cells, items, found.missing);
  });
}

void show_events(Context& context, const EventArguments& given) {
  // A cursor, and so a watch, is of one cell.
  if (context.spans_cells() && given.after.empty() && !context.flags.watch)
    return show_events_across_cells(context, given);
  std::string cursor = given.after;
  std::vector<v1::FleetEvent> events = read(context.client(), given.filter, cursor, given.limit);
  if (events.empty()) require_known(context.client(), given.filter);
  for (; context.flags.watch; std::this_thread::sleep_for(kLookEvery)) {
    for (const v1::FleetEvent& event : events) context.print({line_of(event) + "\n", to_json(event)});
    events = read(context.client(), given.filter, cursor, SIZE_MAX);
  }
  View view;
  for (const v1::FleetEvent& event : events) {
    view.text += line_of(event) + "\n";
    view.json += (view.json.empty() ? "" : ",") + to_json(event);
  }
  context.print({view.text, "[" + view.json + "]"});
}

}  // namespace

void add_events_command(CLI::App& app, Context& context) {
  CLI::App& command = add_command(app, "events", "Show what has happened, oldest first; a '!' marks a failure",
                                  {"baton events --since 12h --failures", "baton events --host host-0 --watch"});
  auto& arguments = on_run<EventArguments>(command, [&](const EventArguments& given) { show_events(context, given); });
  v1::EventFilter& filter = arguments.filter;
  const auto set_since = [&](Duration age) {
    const auto now_ms = static_cast<uint64_t>(absl::ToUnixMillis(absl::Now()));
    filter.set_since(now_ms - std::min(now_ms, to_ms(age)));
  };
  add_duration(command, "--since", set_since, "Only those of the last so long");
  add_text(command, "--host", filter.mutable_host(), "Only those of this host, and of VMs that were on it");
  add_text(command, "--vm", filter.mutable_vm(), "Only those of this VM");
  add_choices(command, "--kind", "Only those of these kinds", *v1::FleetEvent::Kind_descriptor(),
              *filter.mutable_kinds())
      ->type_name("KIND");
  command.add_flag_callback(
      "--failures", [&] { filter.set_only_failures(true); }, "Only what went wrong");
  add_text(command, "--after", &arguments.after, "Only those after this one, whose cursor --json gave")
      ->type_name("CURSOR");
  add_limit(command, arguments.limit)->description("At most this many: the latest, or with --after the next");
}

}  // namespace baton::cli
