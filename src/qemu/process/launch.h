// QEMU's process.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "qemu/process/confinement.h"

namespace baton::qemu {

struct CommandLine {
  std::vector<std::string> words;
  // Those that the words name by number.
  std::vector<int> descriptors;
  // Those of them that QEMU opens again. It can open no other file but its own.
  std::vector<Confinement::File> files;
  // By a path among the words: what people know that file as.
  std::map<std::string, std::string> names;
  // What QEMU's environment has in place of this process's, or besides.
  std::map<std::string, std::string> environment;
  // How much memory its VFIO devices may pin for their DMA.
  uint64_t pinned_bytes = 0;

  void add(std::string flag, std::string value) { words.insert(words.end(), {std::move(flag), std::move(value)}); }
  // Has QEMU inherit it, and returns its number.
  std::string pass(int descriptor) { return std::to_string(descriptors.emplace_back(descriptor)); }
};

// What every QEMU is started with: no devices, no display and a sandbox. Its guest waits to be told to run.
CommandLine bare_qemu(bool kvm);

// QEMU dies with the thread that started it, and holds the VM's locks until then.
class Process {
 public:
  explicit Process(CommandLine command);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }
  Descriptor take_monitor() { return std::move(monitor_); }
  // Each fdatasync of QEMU's waits until it is answered through this (see SyncRelay). Empty if QEMU did not start.
  Descriptor take_sync_calls() { return std::move(sync_calls_); }

  // What QEMU writes to its standard error must be read as it comes. This returns the new part.
  int errors_fd() const { return errors_.get(); }
  std::string read_errors();
  // The last line of it.
  std::string last_error() const;
  // Once its monitor has closed: how it ended, and why.
  std::string describe_exit();

 private:
  const std::map<std::string, std::string> names_;
  pid_t pid_ = 0;
  Descriptor monitor_;
  Descriptor sync_calls_;
  Descriptor errors_;
  std::string recent_errors_;
};

}  // namespace baton::qemu
