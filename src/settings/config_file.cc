// toml++ reads the file, and CLI11 takes each value as if it had been typed.
#include "settings/config_file.h"

#include <fmt/core.h>
#include <toml++/toml.h>

namespace baton::settings {
namespace {

[[noreturn]] void refuse(const toml::source_region& where, std::string_view problem) {
  throw CLI::ConfigError(fmt::format("line {} of the --config file: {}", where.begin.line, problem));
}

std::string as_typed(const std::string& key, const toml::node& value) {
  if (value.is_string()) return value.ref<std::string>();
  if (value.is_integer()) return fmt::format("{}", value.ref<int64_t>());
  if (value.is_floating_point()) return fmt::format("{}", value.ref<double>());
  if (value.is_boolean()) return fmt::format("{}", value.ref<bool>());
  refuse(value.source(), fmt::format("'{}' takes text, a number, true, false or a list of those", key));
}

class TomlFile final : public CLI::Config {
 public:
  explicit TomlFile(const CLI::App& app) : app_(app) {}

  std::string to_config(const CLI::App*, bool, bool, std::string) const override {
    throw std::logic_error("no program writes its settings");
  }

  std::vector<CLI::ConfigItem> from_config(std::istream& file) const override try {
    std::vector<CLI::ConfigItem> items;
    collect(toml::parse(std::string{std::istreambuf_iterator<char>{file}, {}}), app_, {}, items);
    return items;
  } catch (const toml::parse_error& error) {
    refuse(error.source(), error.description());
  }

 private:
  static void collect(const toml::table& table, const CLI::App& command, const std::vector<std::string>& parents,
                      std::vector<CLI::ConfigItem>& items) {
    // A table is for the command that was named, not for one beside or below it. What is outside any table is for all.
    const bool applies = parents.empty() || (command.parsed() && command.get_subcommands().empty());
    for (const auto& [key, value] : table) {
      const std::string name{key.str()};
      const auto inner = command.get_subcommands([&](const CLI::App* each) { return each->check_name(name); });
      if (value.is_table() && !inner.empty()) {
        std::vector<std::string> path = parents;
        path.push_back(name);
        collect(*value.as_table(), *inner.front(), path, items);
      } else if (std::vector<std::string> inputs = inputs_of(command, name, value); applies && !inputs.empty()) {
        items.push_back({parents, name, std::move(inputs)});
      }
    }
  }

  static std::vector<std::string> inputs_of(const CLI::App& command, const std::string& key, const toml::node& value) {
    const CLI::Option* flag = command.get_option_no_throw("--" + key);
    if (!flag || !flag->get_configurable()) {
      refuse(value.source(), fmt::format("'{}' is not a setting; each is spelt as its flag is, without the --", key));
    }
    // A flag that takes no value is off unless it is given, and CLI11 would count this as giving it.
    if (flag->get_expected_max() == 0 && value.value_exact<bool>() == false) return {};
    if (!value.is_array()) return {as_typed(key, value)};
    std::vector<std::string> inputs;
    for (const toml::node& element : *value.as_array()) inputs.push_back(as_typed(key, element));
    return inputs;
  }

  const CLI::App& app_;
};

}  // namespace

void add_config_file(CLI::App& app) {
  app.set_config("--config", "", "A TOML file of these flags")->type_name("FILE");
  app.config_formatter(std::make_shared<TomlFile>(app));
}

}  // namespace baton::settings
