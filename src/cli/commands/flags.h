// The kinds of flag that several commands take.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "baton/v1/api.pb.h"
#include "settings/flags.h"

namespace baton::cli {

using settings::add_duration;
using settings::add_rate;
using settings::add_size;

// A command whose help ends with the examples.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      const std::vector<std::string>& examples = {});

// Has the command call `run`, and returns the variable for its flags to fill first.
template <typename Arguments, typename Run>
Arguments& on_run(CLI::App& command, Run run) {
  auto arguments = std::make_shared<Arguments>();
  command.callback([arguments, run] { run(*arguments); });
  return *arguments;
}

// A capacity or a cap, in bytes a second.
CLI::Option* add_link_rate(CLI::App& command, const std::string& name, const std::function<void(uint64_t)>& set,
                           const std::string& help);

// With or without its sign.
void add_percent(CLI::App& command, const std::string& name, const std::function<void(uint32_t)>& set,
                 const std::string& help);

// A string flag or argument that fills a field of a message.
// A script's variable may be empty by mistake, and to leave a flag out often means "any" or "all".
CLI::Validator not_empty();
CLI::Option* add_text(CLI::App& command, const std::string& name, std::string* field, const std::string& help);

// --pause-budget, --deadline, --max-throttle and --max-guest-loss.
void add_settings(CLI::App& command, v1::Settings& settings);
// HOST..., --host, --rack and --label.
void add_selector(CLI::App& command, v1::HostSelector& selector);
void add_force(CLI::App& command, const std::function<void()>& set);
bool is_empty(const v1::HostSelector& selector);
// A flag that takes values of the enum, in lower case.
CLI::Option* add_choices(CLI::App& command, const std::string& name, const std::string& help,
                         const google::protobuf::EnumDescriptor& kind, google::protobuf::RepeatedField<int>& chosen);
// --state, with the values of the enum in lower case.
void add_states(CLI::App& command, const google::protobuf::EnumDescriptor& kind,
                google::protobuf::RepeatedField<int>& states);

template <typename Request>
struct Listing {
  Request request;
  size_t limit = SIZE_MAX;
};
CLI::Option* add_limit(CLI::App& command, size_t& limit);

}  // namespace baton::cli
