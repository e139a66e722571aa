// baton host label: changes hosts' labels while their agents run.
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "cli/commands/commands.h"

namespace baton::cli {

void add_host_label_command(CLI::App& host, Context& context) {
  using Request = v1::SetHostLabelsRequest;
  using Texts = std::vector<std::string>;
  CLI::App& command = add_command(
      host, "label", "Set or remove hosts' labels. This outlasts restarts, and overrides an agent's --label",
      {"baton host label host-0 --set pool=batch", "baton host label --rack rack-0 --remove canary"});
  auto& request = on_run<Request>(command, [&](const Request& given) {
    if (is_empty(given.selector())) throw Error(Exit::kBadInput, "say which hosts: by name, --rack or --label");
    const auto response = context.client().call(&Stub::SetHostLabels, context.dated(Request{given}));
    context.print({"Changed: " + absl::StrJoin(response.hosts(), " ") + "\n", to_json(response)});
  });
  const auto trimmed = [](const std::string& text) { return std::string{absl::StripAsciiWhitespace(text)}; };
  const auto set = [&request, trimmed](const Texts& labels) {
    for (const std::string& label : labels) {
      const size_t equals = label.find('=');
      if (equals == std::string::npos) throw CLI::ValidationError("--set", "'" + label + "' is not KEY=VALUE");
      const std::string key = trimmed(label.substr(0, equals));
      if (request.set().contains(key)) throw CLI::ValidationError("--set", "'" + key + "' is given twice");
      (*request.mutable_set())[key] = trimmed(label.substr(equals + 1));
    }
  };
  const auto remove = [&request, trimmed](const Texts& keys) {
    for (const std::string& key : keys) request.add_remove(trimmed(key));
  };
  const auto add_list = [&](const std::string& name, const auto& take, const std::string& help) {
    return command.add_option_function<Texts>(name, take, help)->allow_extra_args(false)->delimiter(',');
  };
  add_selector(command, *request.mutable_selector());
  add_list("--set", set, "Give them this label")->type_name("KEY=VALUE");
  add_list("--remove", remove, "Take this label away")->type_name("KEY");
}

}  // namespace baton::cli
