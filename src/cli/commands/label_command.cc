// baton host label: changes hosts' labels while their agents run.
#include <absl/strings/str_join.h>

#include "cli/commands/commands.h"

namespace baton::cli {

void add_host_label_command(CLI::App& host, Context& context) {
  using Request = v1::SetHostLabelsRequest;
  CLI::App& command = add_command(
      host, "label", "Set or remove hosts' labels. This outlasts restarts, and overrides an agent's --label",
      {"baton host label host-0 --set pool=batch", "baton host label --rack rack-0 --remove canary"});
  auto& request = on_run<Request>(command, [&](const Request& given) {
    if (is_empty(given.selector())) throw Error(Exit::kBadInput, "say which hosts: by name, --rack or --label");
    in_each_cell<Request>(context, given, [](Context& cell, const Request& part) {
      const auto response = cell.client().call(&Stub::SetHostLabels, cell.dated(part));
      cell.print({"Changed: " + absl::StrJoin(response.hosts(), " ") + "\n", to_json(response)});
    });
  });
  const auto set = [&request](const std::string& key, const std::string& value) {
    if (settings::split_list(key).size() != 1)
      throw CLI::ValidationError("--set", "the key '" + key + "' has a space, so --remove would take it for two");
    (*request.mutable_set())[key] = value;
  };
  const auto remove = [&request](const std::string& key) { request.add_remove(key); };
  const auto any_key = [](const std::string&) { return ""; };
  add_selector(command, *request.mutable_selector());
  settings::add_labels(command, "--set", set, "Give them this label")->allow_extra_args(false);
  settings::add_each(command, "--remove", remove, "Take this label away", any_key)
      ->type_name("KEY")
      ->allow_extra_args(false);
}

}  // namespace baton::cli
