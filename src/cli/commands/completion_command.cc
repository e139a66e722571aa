// baton completion: a few lines for the shell, which then asks this program for the words that could come next.
#include <absl/strings/str_split.h>

#include "cli/commands/commands.h"
#include "cli/output/screen.h"

namespace baton::cli {
namespace {

constexpr auto kBash = R"sh(_baton() {
  mapfile -t COMPREPLY < <("$1" completion --line "${COMP_LINE:0:COMP_POINT}" 2>/dev/null)
}
complete -o default -F _baton baton
)sh";

constexpr auto kZsh = R"sh(_baton() {
  compadd -- ${(f)"$($words[1] completion --line "${words[1,CURRENT]}" 2>/dev/null)"} || _files
}
compdef _baton baton
)sh";

using Words = std::vector<std::string>;

template <typename Request>
Words names_listed_by(Context& context) {
  constexpr size_t kMost = 1000;
  Words names;
  for (const auto& resource : context.client().list(Request{}, kMost)) {
    if constexpr (std::is_same_v<Request, v1::ListHostsRequest>) {
      names.push_back(resource.spec().name());
    } else {
      names.push_back(resource.name());
    }
  }
  return names;
}

Words values_of(const CLI::Option& option, Context& context) {
  const std::string name = option.get_name();
  context.flags.timeout = 0s;
  try {
    if (name == "HOST" || name == "--host" || name == "--to" || name == "--on") {
      return names_listed_by<v1::ListHostsRequest>(context);
    }
    if (name == "RACK" || name == "--rack") return names_listed_by<v1::ListRacksRequest>(context);
    if (name == "VM" || name == "--vm") return names_listed_by<v1::ListVmsRequest>(context);
    if (name == "DRAIN" || name == "--drain") return names_listed_by<v1::ListDrainsRequest>(context);
    if (name == "ROLLOUT") {
      const auto listed = context.client().call(&Stub::ListRollouts, v1::Page{});
      Words names;
      for (const v1::Rollout& rollout : listed.rollouts()) names.push_back(rollout.name());
      return names;
    }
    if (name == "MIGRATION") return names_listed_by<v1::ListMigrationsRequest>(context);
  } catch (const Error&) {
    // Commands and flags can be completed without a cluster.
  }
  return {};
}

// Of the command or of those around it.
std::vector<const CLI::Option*> options_of(const CLI::App& command) {
  std::vector<const CLI::Option*> options = command.get_options();
  const CLI::App* top = &command;
  while (top->get_parent() != nullptr) top = top->get_parent();
  if (top != &command) std::ranges::copy(top->get_options(), std::back_inserter(options));
  return options;
}

// What could follow `before`, if it is to be a flag or if it is not.
Words candidates(const CLI::App& app, Context& context, const Words& before, bool flag) {
  const CLI::App* command = &app;
  for (const std::string& word : before) {
    const auto named = command->get_subcommands([&](const CLI::App* inner) { return inner->check_name(word); });
    if (!named.empty()) command = named.front();
  }
  Words words;
  for (const CLI::Option* option : options_of(*command)) {
    if (option->get_positional() || option->get_group().empty()) continue;
    if (option->check_name(before.back()) && option->get_items_expected_max() > 0) return values_of(*option, context);
    if (flag) words.push_back(option->get_name());
  }
  if (flag) return words;
  const auto positionals = command->get_options([](const CLI::Option* option) { return option->get_positional(); });
  if (!positionals.empty()) words = values_of(*positionals.front(), context);
  for (const CLI::App* inner : command->get_subcommands({})) words.push_back(inner->get_name());
  return words;
}

void complete(const CLI::App& app, Context& context, const std::string& line) {
  Words before = absl::StrSplit(line, ' ', absl::SkipEmpty());
  std::string begun;
  if (!line.ends_with(' ') && !before.empty()) {
    begun = before.back();
    before.pop_back();
  }
  if (before.empty()) return;
  for (const std::string& word : candidates(app, context, before, begun.starts_with('-'))) {
    if (word.starts_with(begun)) print(word + "\n");
  }
}

struct Arguments {
  std::string shell = "bash";
  std::optional<std::string> line;
};

}  // namespace

void add_completion_command(CLI::App& app, Context& context) {
  CLI::App& command = add_command(app, "completion", "Print the script that makes a shell complete commands and names",
                                  {"source <(baton completion bash)"});
  auto& arguments = on_run<Arguments>(command, [&](const Arguments& given) {
    if (given.line) return complete(app, context, *given.line);
    print(given.shell == "bash" ? kBash : kZsh);
  });
  command.add_option("SHELL", arguments.shell, "Default bash")->check(CLI::IsMember({"bash", "zsh"}));
  command.add_option("--line", arguments.line)->group("");
}

}  // namespace baton::cli
