// Declares the shared kinds of flag to CLI11.
#include "cli/commands/flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <cmath>

namespace baton::cli {
namespace {

CLI::Option* add_each(CLI::App& command, const std::string& name, const std::function<void(const std::string&)>& take,
                      const std::string& help, const settings::Check& problem_with = settings::problem_with_name) {
  CLI::Option* option = settings::add_each(command, name, take, help, problem_with);
  // Or a flag would swallow the arguments that follow it.
  return option->allow_extra_args(option->get_positional());
}

}  // namespace

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      const std::vector<std::string>& examples) {
  std::string footer = examples.empty() ? "" : "Examples:\n";
  for (const std::string& example : examples) footer += "  " + example + "\n";
  footer += "\n'baton --help' lists the flags that every command takes, such as --json and --watch.";
  return *parent.add_subcommand(name, description)->footer(footer);
}

CLI::Option* add_link_rate(CLI::App& command, const std::string& name, const std::function<void(uint64_t)>& set,
                           const std::string& help) {
  // Rounded up, so that a tiny cap is refused, and not taken for none.
  const auto set_bytes_per_s = [set](Rate rate) { set(static_cast<uint64_t>(std::ceil(rate.bytes_per_s))); };
  return add_rate(command, name, set_bytes_per_s, help)->type_name("RATE");
}

void add_percent(CLI::App& command, const std::string& name, const std::function<void(uint32_t)>& set,
                 const std::string& help) {
  const auto take = [name, set](const std::string& text) {
    uint32_t percent = 0;
    if (!absl::SimpleAtoi(absl::StripSuffix(absl::StripAsciiWhitespace(text), "%"), &percent))
      throw CLI::ValidationError(name, "'" + text + "' is not a whole percentage, such as 5%");
    set(percent);
  };
  command.add_option_function<std::string>(name, take, help)->type_name("SHARE");
}

CLI::Validator not_empty() {
  return {[](const std::string& value) { return value.empty() ? "it may not be empty" : ""; }, ""};
}

CLI::Option* add_text(CLI::App& command, const std::string& name, std::string* field, const std::string& help) {
  CLI::Option* option = command.add_option(name, *field, help)->type_name(name.starts_with('-') ? "NAME" : "");
  return name == "--reason" ? option : option->transform(settings::trimmed())->check(not_empty());
}

void add_settings(CLI::App& command, v1::Settings& settings) {
  add_duration(
      command, "--pause-budget", [&](Duration budget) { settings.set_pause_budget_ms(to_ms(budget)); },
      "The longest that a guest may be paused (default 300ms)");
  add_duration(
      command, "--deadline", [&](Duration deadline) { settings.set_deadline_ms(to_ms(deadline)); },
      "For one migration, from when it leaves the queue (default: from its size, and at least 2m)");
  command
      .add_option_function<uint32_t>(
          "--max-throttle", [&](uint32_t percent) { settings.set_max_throttle_percent(percent); },
          "The most that a guest may be slowed; 0 forbids it (default 99)")
      ->type_name("PERCENT");
  add_duration(
      command, "--max-guest-loss", [&](Duration loss) { settings.set_max_guest_loss_ms(to_ms(loss)); },
      "All that a guest may lose to pauses and throttling (default 1s, or three pause budgets)");
}

void add_selector(CLI::App& command, v1::HostSelector& selector) {
  const auto add_host = [&](const std::string& host) { selector.add_hosts(host); };
  const auto add_rack = [&](const std::string& rack) { selector.add_racks(rack); };
  const auto add_label = [&](const std::string& key, const std::string& value) {
    (*selector.mutable_labels())[key] = value;
  };
  add_each(command, "HOST", add_host, "These hosts")->type_name("");
  add_each(command, "--host", add_host, "The same, for a host whose name is also a command")->type_name("NAME");
  add_each(command, "--rack", add_rack, "The hosts of these racks")->type_name("NAME");
  settings::add_labels(command, "--label", add_label,
                       "Only hosts that have all of these labels: among those given, or else in the whole fleet")
      ->allow_extra_args(false);
}

void add_force(CLI::App& command, const std::function<void()>& set) {
  command.add_flag_callback("--force", set, "Go ahead even if that is every host in service");
}

bool is_empty(const v1::HostSelector& selector) {
  return selector.hosts().empty() && selector.racks().empty() && selector.labels().empty();
}

CLI::Option* add_choices(CLI::App& command, const std::string& name, const std::string& help,
                         const google::protobuf::EnumDescriptor& kind, google::protobuf::RepeatedField<int>& chosen) {
  std::vector<std::string> words(kind.value_count());
  for (int i = 0; i < kind.value_count(); ++i) words[i] = absl::AsciiStrToLower(kind.value(i)->name());
  const auto add = [&](const std::string& word) {
    chosen.Add(kind.FindValueByName(absl::AsciiStrToUpper(word))->number());
  };
  return add_each(command, name, add, help, CLI::IsMember(words));
}

void add_states(CLI::App& command, const google::protobuf::EnumDescriptor& kind,
                google::protobuf::RepeatedField<int>& states) {
  add_choices(command, "--state", "Only those in these states", kind, states)->type_name("STATE");
}

CLI::Option* add_limit(CLI::App& command, size_t& limit) {
  return command.add_option("--limit", limit, "At most this many")->check(CLI::PositiveNumber.description(""));
}

}  // namespace baton::cli
