// Names and first shares, and calls that go to every part.
#include "cli/commands/zone/parts.h"

#include <fmt/format.h>
#include <xxhash.h>

namespace baton::cli {

std::string zone_id_of(std::string_view text) {
  return fmt::format("{}{:012x}", kZoneDrainPrefix, XXH3_64bits(text.data(), text.size()) >> 16);
}

v1::ZoneShare first_share(const std::string& id, const Selectors& selectors, uint32_t limit, uint64_t cap_bytes_per_s) {
  v1::ZoneShare share;
  share.set_id(id);
  for (const auto& [cell, selector] : selectors) share.add_cells(cell);
  share.set_limit(limit);
  share.set_cap_bytes_per_s(cap_bytes_per_s);
  return share;
}

uint64_t first_cap(uint64_t cap_bytes_per_s, const Selectors& selectors) {
  return cap_bytes_per_s == 0 ? 0 : std::max<uint64_t>(1, cap_bytes_per_s / selectors.size());
}

std::string lines_on_absent(const Missing& missing, const std::vector<std::string>& without) {
  std::string text = missing.empty() ? "" : printable("Incomplete: " + describe(missing)) + "\n";
  if (!without.empty()) text += fmt::format("These cells have no record of it: {}\n", fmt::join(without, ", "));
  return text;
}

void call_in_cells(Context& context, const std::vector<std::string>& cells, const std::string& advice,
                   const std::function<void(Context&, const std::string&)>& call) {
  if (!context.flags.etags.empty()) throw Error(Exit::kBadInput, "an --etag is of one cell; add --cell");
  std::map<std::string, std::future<void>> calls;
  for (const std::string& cell : cells) {
    calls[cell] = std::async(std::launch::async, [&, part = context.in_cell(cell)]() mutable { call(part, cell); });
  }
  std::map<std::string, Error> errors;
  for (auto& [cell, each] : calls) {
    try {
      each.get();
    } catch (const Error& error) {
      errors.emplace(cell, error);
    }
  }
  if (errors.empty()) return;
  auto worst = std::ranges::find(errors, Exit::kUnreachable, [](const auto& entry) { return entry.second.exit(); });
  if (worst == errors.end()) worst = errors.begin();
  const Exit exit = worst->second.exit();
  if (errors.size() == cells.size() && exit != Exit::kUnreachable)
    throw Error(exit, fmt::format("in cell {}: {}", worst->first, worst->second.what()));
  throw Error(exit == Exit::kUnreachable ? exit : Exit::kFailed,
              fmt::format("done in {} of {} cells; in cell {}: {}. {}", cells.size() - errors.size(), cells.size(),
                          worst->first, worst->second.what(), advice));
}

Missing silent_among(Missing missing, const Context& context) {
  const std::vector<std::string>& chosen = context.flags.cells;
  std::erase_if(missing,
                [&](const auto& each) { return !chosen.empty() && std::ranges::count(chosen, each.first) == 0; });
  return missing;
}

void require_no_missing(const Missing& missing) {
  if (missing.empty()) return;
  throw Error(Exit::kUnreachable, describe(missing) + ", so nothing has changed there; repeat this command");
}

}  // namespace baton::cli
