// How a command ends. Scripts rely on these numbers, and docs/cli.md lists them.
#pragma once

#include <functional>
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
  // What was printed lacks the cells that did not answer.
  kPartial = 7,
};

class Error : public std::runtime_error {
 public:
  Error(Exit exit, const std::string& message) : std::runtime_error(message), exit_(exit) {}
  Exit exit() const { return exit_; }

 private:
  Exit exit_;
};

// For a command that has started some work, and waits for it. "Not found" would then pass for "nothing was done".
inline void await_own_work(const std::function<void()>& wait) try { wait(); } catch (const Error& error) {
  if (error.exit() != Exit::kNotFound) throw;
  throw Error(Exit::kFailed, std::string("it was started, but its record has gone, as after a restore of the store; "
                                         "'baton vm list' says where the VMs are: ") +
                                 error.what());
}

}  // namespace baton::cli
