// A guest's serial port. Its output goes to console.log in the VM's run folder, and to whoever dials console.sock
// there.
#pragma once

#include <filesystem>
#include <vector>

#include "base/descriptor.h"
#include "hypervisor/ipc/poller.h"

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

 private:
  void accept();
  void append_to_log(std::string_view text);

  Descriptor port_;
  Descriptor far_end_;
  Descriptor listener_;
  const std::filesystem::path log_path_;
  Descriptor log_;
  size_t log_size_ = 0;
  std::vector<Descriptor> clients_;
  // Typed, and not yet taken by the guest.
  std::string input_;
  // A guest writes one byte at a time, so they are gathered.
  Time next_read_{};
};

}  // namespace baton::qemu
