// Lets a daemon forget all that it knows, without relying on a service manager to start it again.
#pragma once

#include <unistd.h>

#include <climits>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/system_error.h"

namespace baton {

// With the same process id and arguments. Only the standard streams stay open.
// Each of `variables` that is not empty is added to its environment, as NAME=VALUE.
[[noreturn]] inline void start_this_program_again(std::vector<std::string> variables) {
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  std::vector<char*> environment;
  for (char** each = environ; *each != nullptr; ++each) environment.push_back(*each);
  for (std::string& variable : variables) {
    if (!variable.empty()) environment.push_back(variable.data());
  }
  environment.push_back(nullptr);

  ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
  // By its path, so that the process keeps its name. That fails if an upgrade has replaced the file.
  ::execve(std::filesystem::read_symlink("/proc/self/exe").c_str(), arguments.data(), environment.data());
  ::execve("/proc/self/exe", arguments.data(), environment.data());
  throw_system_error("cannot start the program again");
}

}  // namespace baton
