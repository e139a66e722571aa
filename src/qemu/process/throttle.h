// Slows a guest by holding its vCPU threads for a share of every 10 ms, as a debugger would.
//
// QEMU's own auto-converge freezes a guest whose migration is not being read, and its `stop` opens the gate. The kernel
// lets the threads go if this process dies (journal/qemu-process.md).
#pragma once

#include <string>
#include <vector>

#include "hypervisor/ipc/poller.h"

namespace baton::qemu {

class Throttle {
 public:
  void set_threads(std::vector<pid_t> threads) { threads_ = std::move(threads); }
  bool is_vcpu(pid_t thread) const { return std::ranges::count(threads_, thread) > 0; }
  void set(uint32_t percent);
  uint32_t percent() const { return percent_; }
  // Why it does not work on this host, if it has been tried since it was last 0.
  const std::string& trouble() const { return trouble_; }

  void watch(hypervisor::Poller& poller) const;
  // QEMU needs its vCPU threads in order to stop or run a guest, so they are held only while it `runs`.
  void on_wake(bool runs);

 private:
  void hold();
  void release();

  std::vector<pid_t> threads_;
  std::vector<pid_t> held_;
  uint32_t percent_ = 0;
  Time release_at_{};
  Time hold_at_ = kNever;
  std::string trouble_;
};

}  // namespace baton::qemu
