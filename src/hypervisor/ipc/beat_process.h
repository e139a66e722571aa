// Starts a host's baton-beat (host/beat/beat_file.h) whenever none runs. The agent does, and so does each VM that has
// lost its agent, so that no guest runs without a sign of life.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/units.h"

namespace baton::hypervisor {

class BeatProcess {
 public:
  // In the run directory. It exists while the host should have a baton-beat, which holds its lock on this descriptor.
  static constexpr const char* kLockFile = ".beat.lock";
  static constexpr int kLockFd = 3;
  // A beat counts as stopped after 5 s at the soonest.
  static constexpr Duration kLookEvery = 1s;

  explicit BeatProcess(std::filesystem::path run_dir) : run_dir_(std::move(run_dir)) {}

  // Throws std::system_error.
  void start_if_missing();

 private:
  std::filesystem::path run_dir_;
  pid_t child_ = 0;
};

}  // namespace baton::hypervisor
