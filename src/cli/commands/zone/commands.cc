// baton zone: show and deal.
#include "cli/commands/commands.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

namespace baton::cli {
namespace {

struct Survey {
  v1::Cluster cluster;
  std::vector<v1::Rack> racks;

  uint64_t hosts() const {
    uint64_t hosts = 0;
    for (const v1::Rack& rack : racks) hosts += rack.hosts();
    return hosts;
  }
};

Survey survey(const std::string& /*cell*/, Client& client) {
  Survey survey{client.get(&Stub::GetCluster, "")};
  const v1::Cluster::State state = survey.cluster.state();
  if (state == v1::Cluster::NOT_CREATED || state == v1::Cluster::OTHER_CLUSTER)
    throw Error(Exit::kUnreachable, survey.cluster.advice());
  survey.racks = client.list(v1::ListRacksRequest{}, SIZE_MAX);
  return survey;
}

std::map<std::string, std::vector<std::string>> cells_by_rack(const Gathered<Survey>& found) {
  std::map<std::string, std::vector<std::string>> cells;
  for (const auto& [cell, survey] : found.answers) {
    for (const v1::Rack& rack : survey.racks) cells[rack.name()].push_back(cell);
  }
  return cells;
}

void require_zone(Context& context) {
  if (context.cells().empty())
    throw Error(Exit::kBadInput,
                "this is one cluster; name a zone with --zone, or start one with 'baton up --cells 2'");
}

void show(Context& context) {
  require_zone(context);
  context.show_gathered(survey, [&](const Gathered<Survey>& found) {
    Table table({"CLUSTER", "STATE", "RACKS", "HOSTS", "VMS-DOWN"});
    std::vector<std::string> cells;
    std::vector<std::string> items;
    for (const auto& [cell, each] : found.answers) {
      const std::string state = each.cluster.state() == v1::Cluster::READY ? "ready" : "restoring";
      table.add({each.cluster.id(), state, std::to_string(each.racks.size()), std::to_string(each.hosts()),
                 std::to_string(each.cluster.vms_down())});
      cells.push_back(cell);
      items.push_back(fmt::format(R"({{"racks":{},"hosts":{},"cluster":{}}})", each.racks.size(), each.hosts(),
                                  to_json(each.cluster)));
    }
    View view = with_cells(table.text(), cells, items, found.missing);
    for (const auto& [rack, holders] : cells_by_rack(found)) {
      if (holders.size() == 1) continue;
      view.text += fmt::format("Rack {} is in cells {}, so its limits and caps hold in each by itself.\n",
                               printable(rack), fmt::join(holders, ", "));
    }
    return view;
  });
}

// Racks that stand together are named in order, and so go to different cells. A room's loss is then shared by all.
void deal_racks(Context& context, const std::vector<std::string>& racks) {
  require_zone(context);
  const Gathered<Survey> found = context.zone().gather(survey);
  if (!found.missing.empty()) throw Error(Exit::kUnreachable, describe(found.missing) + ", and may have these racks");
  auto cells = cells_by_rack(found);
  std::map<std::string, size_t> counts;
  for (const auto& [cell, each] : found.answers) counts[cell] = each.racks.size();
  Table table({"RACK", "CELL", "CONTROLLERS"});
  auto json = nlohmann::ordered_json::array();
  for (const std::string& rack : racks) {
    if (!cells.contains(rack)) {
      auto& [emptiest, count] = *std::ranges::min_element(counts, {}, [](const auto& entry) { return entry.second; });
      cells[rack] = {emptiest};
      ++count;
    }
    const std::string& cell = cells[rack].front();
    const std::vector<std::string>& controllers = context.cells().at(cell).access.controllers;
    table.add({rack, cell, fmt::format("{}", fmt::join(controllers, ","))});
    json.push_back({{"rack", rack}, {"cell", cell}, {"controllers", controllers}});
  }
  context.print({table.text(), json.dump()});
}

}  // namespace

void add_zone_commands(CLI::App& app, Context& context) {
  CLI::App& zone = add_command(app, "zone", "Show the cells of a zone, and deal racks round them",
                               {"baton --zone zone.toml zone show"});
  zone.require_subcommand(1);
  add_command(zone, "show", "Show each cell's state and size", {"baton zone show"}).callback([&] { show(context); });
  CLI::App& deal = add_command(zone, "deal", "Say which cell each rack's hosts should join. It changes nothing",
                               {"baton zone deal rack-7 rack-8 rack-9"});
  using Racks = std::vector<std::string>;
  auto& racks = on_run<Racks>(deal, [&](const Racks& given) { deal_racks(context, given); });
  settings::add_list(deal, "RACK", racks, "A new one goes to the cell with the fewest", settings::problem_with_name)
      ->type_name("")
      ->required();
}

}  // namespace baton::cli
