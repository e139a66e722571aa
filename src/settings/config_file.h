// The --config flag: a TOML file whose keys are a program's flags, and whose tables are its commands.
#pragma once

#include <CLI/CLI.hpp>

namespace baton::settings {

// Parsing then fails, with the line, on a file that is not TOML and on a key that is no flag.
void add_config_file(CLI::App& app);

}  // namespace baton::settings
