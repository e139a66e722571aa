// Joins standard input and output to a real guest's serial port.
#pragma once

#include <filesystem>

#include "base/descriptor.h"

namespace baton::cli {

// Empty if the VM has no process there. Throws an Error if the user may not enter its folder.
Descriptor dial_console(const std::filesystem::path& vm_dir);

class Terminal {
 public:
  enum class Ended { kByUser, kByGuest };

  // A terminal passes every key on meanwhile, but for Ctrl+]. Any other input is passed on until it ends, and the guest
  // then has a second to answer.
  Ended attach(const Descriptor& console);

 private:
  bool greeted_ = false;
};

}  // namespace baton::cli
