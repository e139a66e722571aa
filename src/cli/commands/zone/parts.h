// What drains and rollouts across cells have in common. Each is a drain or a rollout in several cells: its parts.
#pragma once

#include "cli/commands/commands.h"
#include "cli/zone/steward.h"

namespace baton::cli {

template <typename Work>
using Parts = Gathered<Work>;

// "zone-" and a hash of the text.
std::string zone_id_of(std::string_view text);
v1::ZoneShare first_share(const std::string& id, const Selectors& selectors, uint32_t limit, uint64_t cap_bytes_per_s);
// A cell's part of the cap until the first cell is over.
uint64_t first_cap(uint64_t cap_bytes_per_s, const Selectors& selectors);

// Those of the share's cells that answer, and have no part.
template <typename Work>
std::vector<std::string> cells_without(const Parts<Work>& parts) {
  std::vector<std::string> cells;
  for (const std::string& cell : parts.answers.begin()->second.zone().cells()) {
    if (!parts.answers.contains(cell) && !parts.missing.contains(cell)) cells.push_back(cell);
  }
  return cells;
}

// Leaves out of `missing` the cells that are known to have no part, and adds those that were not asked.
template <typename Work>
Parts<Work> narrowed(Parts<Work> parts, Zone& asked) {
  if (parts.answers.empty() || !parts.answers.begin()->second.has_zone()) return parts;
  const auto& cells = parts.answers.begin()->second.zone().cells();
  std::erase_if(parts.missing, [&](const auto& entry) { return std::ranges::count(cells, entry.first) == 0; });
  for (const std::string& cell : cells) {
    if (!asked.clients().contains(cell)) parts.missing[cell] = "it is not among this command's cells";
  }
  return parts;
}

// Each is a line, or nothing if every cell has its part and answers.
std::string lines_on_absent(const Missing& missing, const std::vector<std::string>& without);

// A row for each part, with `summary` above. In JSON, the list has the `name` and whether all parts are `finished`.
template <typename Work>
View view_of_parts(const std::string& name, const Parts<Work>& parts, const std::string& summary) {
  std::vector<Work> rows;
  std::vector<std::string> cells;
  std::vector<std::string> items;
  const std::vector<std::string> without = cells_without(parts);
  bool is_finished = parts.missing.empty() && without.empty();
  for (const auto& [cell, part] : parts.answers) {
    cells.push_back(cell);
    items.push_back(to_json(rows.emplace_back(part)));
    is_finished &= part.state() == Work::FINISHED;
  }
  View view = with_cells(table(rows), cells, items, parts.missing);
  view.text = summary + view.text + lines_on_absent(parts.missing, without);
  view.json.insert(1, R"("name":")" + name + R"(","finished":)" + (is_finished ? "true," : "false,"));
  return view;
}

// Makes one call in each of the cells at once. Throws, after all have had their turns, if any has failed.
void call_in_cells(Context& context, const std::vector<std::string>& cells, const std::string& advice,
                   const std::function<void(Context&, const std::string& cell)>& call);

// The cells whose parts are not over.
template <typename Work>
std::vector<std::string> cells_at_work(const Parts<Work>& parts) {
  std::vector<std::string> cells;
  for (const auto& [cell, part] : parts.answers) {
    if (!is_over(part)) cells.push_back(cell);
  }
  return cells;
}

// Those that --cell does not leave out.
Missing silent_among(Missing missing, const Context& context);
// For a change that those cells did not get.
void require_no_missing(const Missing& missing);

}  // namespace baton::cli
