// The kinds of flag that Baton's programs share, so that each is read in one way.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/units.h"

namespace baton::settings {

// Call once every flag and command has been added. It adds --version and --config, which reads any of the flags from a
// TOML file, and has whole numbers read as decimal.
void add_standard_flags(CLI::App& app);

CLI::Option* add_duration(CLI::App& command, const std::string& name, const std::function<void(Duration)>& set,
                          const std::string& help);
CLI::Option* add_size(CLI::App& command, const std::string& name, const std::function<void(Bytes)>& set,
                      const std::string& help);
CLI::Option* add_rate(CLI::App& command, const std::string& name, const std::function<void(Rate)>& set,
                      const std::string& help);
// A transform for one of those, if a bare number has a meaning.
CLI::Validator default_unit(const std::string& unit);

// The items of a list as it is typed or saved in a file: apart by commas, spaces or lines, with comments after a '#'.
// Spaces around a '=' do not part items.
std::vector<std::string> split_list(std::string_view text);

// A flag that may be repeated, or given such a list. `problem_with` says what is wrong with an item, or nothing.
using Check = std::function<std::string(const std::string&)>;
CLI::Option* add_each(CLI::App& command, const std::string& name, const std::function<void(const std::string&)>& take,
                      const std::string& help, const Check& problem_with);
CLI::Option* add_list(CLI::App& command, const std::string& name, std::vector<std::string>& items,
                      const std::string& help, const Check& problem_with);

// A flag that may be repeated, or given a list of KEY=VALUE. A value runs to the end of its line, or up to the next
// KEY=.
using TakeLabel = std::function<void(const std::string& key, const std::string& value)>;
CLI::Option* add_labels(CLI::App& command, const std::string& name, const TakeLabel& take, const std::string& help);

// For the name of a host, a rack, a VM and the like.
std::string problem_with_name(const std::string& text);

// Where to listen.
CLI::Option* add_listen_address(CLI::App& app, const std::string& name, std::string& address, const std::string& help);
// Where to dial.
CLI::Option* add_address(CLI::App& app, const std::string& name, std::string& address, const std::string& help);
CLI::Option* add_addresses(CLI::App& app, const std::string& name, std::vector<std::string>& addresses,
                           const std::string& help);

// A transform that removes the spaces and line ends around a value.
CLI::Validator trimmed();

}  // namespace baton::settings
