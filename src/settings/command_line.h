// Reads a program's arguments so that a flag whose value is empty or missing never takes a word meant for another use.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>

namespace baton::settings {

// Use it in place of CLI::App::parse. It throws as that does.
void parse_command_line(CLI::App& app, int argc, const char* const* argv);

// The same, but it prints the help or the error, and then returns the status that the program should exit with.
std::optional<int> parse_or_explain(CLI::App& app, int argc, const char* const* argv);

}  // namespace baton::settings
