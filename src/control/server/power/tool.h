// Runs one outside program for baton-power, in its process group.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace baton::control {

// A device's options, together with its credentials.
using AgentOptions = std::map<std::string, std::string>;

struct ToolResult {
  // -1 if a signal ended it.
  int status = -1;
  std::string output;
  std::string errors;

  // The last thing that it said, in printable ASCII. A line that has any part of a secret is left out.
  std::string complaint(const AgentOptions& options) const;
};

// A path of baton-power that has no space in it, and outlasts an upgrade.
std::string own_program();

// It gets no environment but PATH, LC_ALL and `variables`. Throws std::system_error.
ToolResult run_tool(const std::vector<std::string>& command, const std::string& input,
                    std::vector<std::string> variables = {});

}  // namespace baton::control
