// How a command ends. Scripts rely on these numbers, and docs/cli.md lists them.
#pragma once

#include <stdexcept>
#include <string>

namespace baton::cli {

enum class Exit {
  kOk = 0,
  // It was tried and did not work out: a migration failed, a drain left VMs behind, or a host is not safe to reboot.
  kFailed = 1,
  kBadInput = 2,
  kNotFound = 3,
  // Valid, but not as things stand.
  kRefused = 4,
  // No answer came, so a change may or may not have been made.
  kUnreachable = 5,
  kNotAllowed = 6,
};

class Error : public std::runtime_error {
 public:
  Error(Exit exit, const std::string& message) : std::runtime_error(message), exit_(exit) {}
  Exit exit() const { return exit_; }

 private:
  Exit exit_;
};

}  // namespace baton::cli
