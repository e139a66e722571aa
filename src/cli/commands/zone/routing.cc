// Takes a command that knows only clusters to the cell, or the cells, that it is for.
#include <fmt/format.h>

#include <ranges>

#include "cli/commands/commands.h"

namespace baton::cli {

std::vector<Subject> subjects_of(const CLI::App& command) {
  using enum Subject::Kind;
  static const std::map<std::string, Subject::Kind> kKinds = {
      {"VM", kVm},       {"--vm", kVm},       {"HOST", kHost},       {"--host", kHost},
      {"--on", kHost},   {"--to", kHost},     {"RACK", kRack},       {"--rack", kRack},
      {"DRAIN", kDrain}, {"--drain", kDrain}, {"--cordon", kCordon}, {"MIGRATION", kMigration}};
  std::vector<Subject> subjects;
  for (const CLI::Option* option : command.get_options()) {
    // Labels may match in any cell.
    if (option->get_name() == "--label" && option->count() > 0 && subjects.empty()) return {};
    const auto kind = kKinds.find(option->get_name());
    if (kind == kKinds.end()) continue;
    for (const std::string& list : option->results()) {
      for (std::string& name : settings::split_list(list)) subjects.push_back({kind->second, std::move(name)});
    }
  }
  return subjects;
}

void in_cells(Context& context, const std::vector<std::string>& cells,
              const std::function<void(Context&, const std::string&)>& run) {
  if (!context.flags.etags.empty()) throw Error(Exit::kBadInput, "an --etag is of one cell; add --cell");
  if (context.flags.idempotency_key.empty()) context.flags.idempotency_key = new_idempotency_key();
  std::vector<std::string> failures;
  Exit exit = Exit::kOk;
  for (const std::string& name : cells) {
    Context cell = context.in_cell(name);
    try {
      context.say(fmt::format("In cell {}:\n", name));
      run(cell, name);
      context.exit = std::max(context.exit, cell.exit);
    } catch (const Error& error) {
      const bool is_unknown = error.exit() == Exit::kUnreachable;
      failures.push_back(
          fmt::format("in cell {}: {}{}", name, error.what(), is_unknown ? cell.advice_on_repeating() : ""));
      if (exit != Exit::kUnreachable) exit = error.exit();
    }
  }
  if (failures.empty()) return;
  // The other statuses say that nothing was done.
  if (failures.size() < cells.size() && exit != Exit::kUnreachable) exit = Exit::kFailed;
  throw Error(exit, fmt::format("done in {} of {} cells; {}", cells.size() - failures.size(), cells.size(),
                                fmt::join(failures, "; ")));
}

void in_each_cell(Context& context, const v1::HostSelector& selector,
                  const std::function<void(Context&, const v1::HostSelector&)>& run) {
  if (!context.spans_cells()) return run(context, selector);
  Zone zone = context.zone();
  const Selectors parts = split(zone, selector);
  const auto cells = parts | std::views::keys;
  if (parts.size() > 1) {
    return in_cells(context, {cells.begin(), cells.end()},
                    [&](Context& cell, const std::string& name) { run(cell, parts.at(name)); });
  }
  context.flags.cells = {cells.front()};
  run(context, parts.begin()->second);
}

// Two VMs of one name could not be found by it, and their default MAC addresses would be the same.
void require_unused_in_other_cells(Context& context, const std::vector<v1::CreateVmRequest>& vms) {
  if (context.cells().size() < 2) return;
  context.enter_cell();
  std::vector<std::string> others;
  std::ranges::remove_copy(context.cells() | std::views::keys, std::back_inserter(others), context.flags.cells.at(0));
  const auto found = context.zone_of(others).gather([&](const std::string&, Client& client) -> std::string {
    for (const v1::CreateVmRequest& vm : vms) {
      try {
        return client.get(&Stub::GetVm, vm.name()).name();
      } catch (const Error& error) {
        if (error.exit() != Exit::kNotFound) throw;
      }
    }
    return "";
  });
  for (const auto& [cell, vm] : found.answers) {
    if (!vm.empty())
      throw Error(Exit::kRefused, fmt::format("cell {} has a VM named {}; choose another name", cell, vm));
  }
  if (!found.missing.empty())
    fmt::print(stderr, "baton: these names may be in use elsewhere: {}\n", printable(describe(found.missing)));
}

}  // namespace baton::cli
