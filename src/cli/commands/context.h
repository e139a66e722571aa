// What every command shares: the global flags, the way to the cluster, and the form of the output.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/client.h"
#include "cli/error.h"
#include "cli/local/local_cluster.h"
#include "cli/output/rollout_views.h"
#include "cli/output/table.h"
#include "cli/output/views.h"
#include "cli/zone/description.h"
#include "cli/zone/locate.h"

namespace baton::cli {

// One piece of output, in both forms. The JSON is one line, without its end.
struct View {
  std::string text;
  std::string json;
  // Nothing will change after this.
  bool last = false;
};

std::string to_json(const google::protobuf::Message& message);

template <typename Resource>
View detail_view(const Resource& resource) {
  return {details(resource), to_json(resource)};
}

template <typename Resource>
View list_view(const std::vector<Resource>& resources) {
  std::string json;
  for (const Resource& resource : resources) json += (json.empty() ? "" : ",") + to_json(resource);
  return {table(resources), "[" + json + "]"};
}

// The table has a row for each of `cells`, which become its first column, and `items` the same in JSON. The view's JSON
// is an object: its "items" each have a "cell", and its "missing_cells" say what it lacks.
View with_cells(const std::string& table, const std::vector<std::string>& cells, const std::vector<std::string>& items,
                const Missing& missing);

// Those that have a time of creation go newest first, and the others by cell.
template <typename Resource>
View list_view(const std::map<std::string, std::vector<Resource>>& by_cell, const Missing& missing,
               size_t limit = SIZE_MAX) {
  std::vector<std::pair<const std::string*, const Resource*>> rows;
  for (const auto& [cell, resources] : by_cell) {
    for (const Resource& resource : resources) rows.emplace_back(&cell, &resource);
  }
  if constexpr (requires(Resource resource) { resource.created_at(); }) {
    std::ranges::stable_sort(rows, std::greater{}, [](const auto& row) { return row.second->created_at(); });
  } else if constexpr (requires(Resource resource) { resource.at(); }) {
    std::ranges::stable_sort(rows, std::greater{}, [](const auto& row) { return row.second->at(); });
  }
  rows.resize(std::min(rows.size(), limit));
  std::vector<Resource> resources;
  std::vector<std::string> cells;
  std::vector<std::string> items;
  for (const auto& [cell, resource] : rows) {
    cells.push_back(*cell);
    items.push_back(to_json(resources.emplace_back(*resource)));
  }
  return with_cells(table(resources), cells, items, missing);
}

class Context {
 public:
  struct Flags {
    std::string dir = LocalCluster::default_dir();
    std::vector<std::string> controllers;
    std::string zone;
    std::vector<std::string> cells;
    std::string certs;
    bool insecure = false;
    Duration timeout = 15s;
    // The same, if it was given.
    std::optional<Duration> longest_wait;
    Duration max_age{};
    std::string token_file;
    std::string idempotency_key;
    std::vector<std::string> etags;
    bool json = false;
    bool watch = false;
  };

  Flags flags;
  // What the program returns if the command throws nothing.
  Exit exit = Exit::kOk;
  // The names that --all stood for.
  std::vector<std::string> meant_by_all;
  // What the command names. It is asked only in a zone.
  std::function<std::vector<Subject>()> subjects;

  // In a zone, that of the one cell that has what the command names.
  Client& client();
  // Finds that cell, and changes `flags` to those that name it as a cluster. Outside a zone it does nothing.
  void enter_cell();
  // Empty until it has entered one.
  const std::string& cell() const { return cell_; }
  // Whether the command is for several cells, and has not entered one.
  bool spans_cells();
  // Every cell, whatever --cell says. Empty outside a zone.
  const Cells& cells();
  // New clients: for the cells of --cell, or else for all.
  Zone zone();
  Zone zone_of(const std::vector<std::string>& cells);
  // A context for the part of this command that is in one cell, with the same key.
  Context in_cell(const std::string& cell);
  // The same for the whole command, and so for each retry of its call.
  const std::string& idempotency_key();
  v1::ChangeRequest change(const std::string& name);
  // That of --etag, or else the cluster's or that VM's, as of when the command was given.
  const std::string& etag(const std::string& vm = "");
  // Gives a request the command's key and the cluster's etag.
  template <typename Request>
  Request dated(Request request) {
    request.set_idempotency_key(idempotency_key());
    request.set_etag(etag());
    return request;
  }
  // One for each name: those of --etag, or else what `read` finds now. A command is about the moment at which it is
  // given, so they are read at once or not at all. Only the call that quotes them is repeated.
  std::vector<std::string> etags(const std::vector<std::string>& names,
                                 const std::function<std::string(Client&, const std::string&)>& read);
  // For a command that got no answer. A repeat must quote what this one saw, or it could undo what was done since.
  std::string advice_on_repeating() const;
  // Called on each turn of a wait for some result. Throws, saying `what`, once the command has waited for --timeout.
  void limit_wait(const std::string& what);

  void print(const View& view) const;
  // For people only: JSON output leaves it out.
  void say(const std::string& text) const;
  // Prints the view once or, with --watch, again whenever it changes.
  void show(const std::function<View()>& look) const;
  // The same for what `fetch(client)` lists, in each cell.
  template <typename Fetch>
  void show_list(const Fetch& fetch, size_t limit = SIZE_MAX) {
    if (!spans_cells()) return show([&] { return list_view(fetch(client())); });
    show_gathered([&](const std::string&, Client& client) { return fetch(client); },
                  [&](const auto& found) { return list_view(found.answers, found.missing, limit); });
  }
  // The same for `view_of` what the cells answer to `ask`. It throws after printing an answer that lacks a cell.
  void show_gathered(const auto& ask, const auto& view_of) {
    Zone all = zone();
    Missing missing;
    show([&] {
      const auto found = all.gather(ask).require_some();
      missing = found.missing;
      View view = view_of(found);
      if (flags.watch && !missing.empty()) view.text += printable("Incomplete: " + describe(missing)) + "\n";
      return view;
    });
    if (!missing.empty()) throw Error(Exit::kPartial, "this answer is incomplete: " + describe(missing));
  }
  // Shows progress until the last view. JSON output has only that one, unless --watch is given.
  void follow(const std::function<View()>& look) const;

 private:
  Client client_for(Access access, Duration patience, const std::string& cell) const;
  std::vector<std::string> chosen_cells();

  std::optional<Cells> cells_;
  // The one that it has entered.
  std::string cell_;
  std::optional<Client> client_;
  std::optional<Time> waits_since_;
  bool has_used_key_ = false;
  bool awaits_etag_ = false;
};

// Another controller may answer the next look, and know less. Progress still never runs backwards.
class HighWater {
 public:
  template <typename Resource>
  Resource operator()(Resource resource) {
    highest_ = std::max(highest_, resource.percent_done());
    resource.set_percent_done(highest_);
    return resource;
  }

 private:
  double highest_ = 0;
};

}  // namespace baton::cli
