// Sets a guest's clock through qemu-guest-agent, if pauses have left that behind.
//
// A guest's clock stands still while it is paused. So after each pause the guest is asked for the time. That needs no
// word from its last host, and it also finds what many short pauses have added up to. The clock is only ever set
// forward. The guest may say anything on this channel, and nothing that it says is trusted.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>

#include "base/descriptor.h"
#include "base/ids.h"
#include "hypervisor/ipc/poller.h"

namespace baton::qemu {

class ClockSetter {
 public:
  using WallTime = std::chrono::system_clock::time_point;

  // `has_run`: on another host.
  ClockSetter(VmName vm, bool has_run);

  // For QEMU.
  int far_end() const { return far_end_.get(); }

  // The guest has booted or resumed.
  void on_running(WallTime now);
  void watch(hypervisor::Poller& poller) const;
  void on_readable(WallTime now);
  int fd() const { return socket_.get(); }

 private:
  void ask(WallTime now);
  void on_answer(WallTime now, const nlohmann::json& answer);
  void send(const nlohmann::json& request) const;

  const VmName vm_;
  bool has_run_;
  Descriptor socket_;
  Descriptor far_end_;
  std::string line_;
  // The id of the question that is open, or empty; and when that was asked.
  std::string question_;
  WallTime asked_at_;
  int questions_left_ = 0;
  // How much more is read in wait for the answer.
  ssize_t bytes_left_ = 0;
};

}  // namespace baton::qemu
