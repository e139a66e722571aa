// A guest's serial port. Its output goes to console.log in the VM's run folder, to whoever dials console.sock
// there, and to operators who ask through the agent.
#pragma once

#include <filesystem>
#include <vector>

#include "base/descriptor.h"
#include "hypervisor/ipc/poller.h"
#include "qemu/console/serial_line.h"

namespace baton::qemu {

// Nothing here can hold the guest up: a client that does not read misses output.
class Console {
 public:
  explicit Console(const std::filesystem::path& run_folder);

  // For QEMU to inherit.
  int far_end() const { return far_end_.get(); }

  void watch(hypervisor::Poller& poller) const;
  void on_wake(const hypervisor::Poller& poller);
  // Passes on what the guest has written so far.
  void flush();

  void on_call(const vm::ConsoleCall& call) { line_.on_call(Time::clock::now(), call, guest_runs_); }
  std::vector<vm::ConsoleCall> take_answers() { return line_.take_answers(Time::clock::now()); }

  // Input reaches QEMU only between these two. So each byte is either in QEMU's state, or in what save() returns.
  void on_run() { guest_runs_ = true; }
  void on_stop();
  // Once QEMU has saved its state.
  vm::ConsoleState save();
  // A process of 0.3.0 sends none.
  void restore(vm::ConsoleState state);
  // About what save() adds to a pause.
  Bytes size() const { return Bytes{line_.output().size() + line_.input().size()}; }

 private:
  void accept();
  void update_log();

  Descriptor port_;
  Descriptor far_end_;
  Descriptor listener_;
  const std::filesystem::path log_path_;
  Descriptor log_;
  size_t log_size_ = 0;
  std::vector<Descriptor> clients_;
  // The line's output_end(), as far as the log has it.
  uint64_t logged_ = 0;
  SerialLine line_;
  bool guest_runs_ = false;
  // A guest writes one byte at a time, so they are gathered.
  Time next_read_{};
};

}  // namespace baton::qemu
