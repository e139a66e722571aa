// What baton-vm and baton-device have in common: their command line, their history, and their clock.
#pragma once

#include <filesystem>
#include <string>

#include "base/history.h"
#include "base/ids.h"

namespace baton::sim {

// After its channel and the VM's lock, baton-device inherits its state and the file that holds its window.
inline constexpr int kDeviceStateFd = 5;
inline constexpr int kSharedFileFd = 6;

struct Arguments {
  VmName vm;
  HostName host;
  std::filesystem::path run_dir;
  std::filesystem::path data_dir;
  std::filesystem::path history;
};

// Exits with a message if they are wrong, which means that a person ran the program.
Arguments parse_arguments(int argc, char** argv);

// A VM outlives its agent, that agent's terminal, and a disk that refuses a checkpoint. Its devices inherit this.
void ignore_harmless_signals();

// Who this process is, for the events that it records.
struct Identity {
  explicit Identity(Arguments arguments) : arguments(std::move(arguments)), history(this->arguments.history) {}

  History::Field vm() const { return {"vm", arguments.vm.value}; }
  History::Field host() const { return {"host", arguments.host.value}; }
  std::string label(uint64_t attempt) const { return attempt_label(arguments.vm, AttemptNumber{attempt}); }

  const Arguments arguments;
  const History history;
};

inline Time now() {
  return std::chrono::steady_clock::now();
}

}  // namespace baton::sim
