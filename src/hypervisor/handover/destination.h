// A VM process's side of arriving on a host. It runs the VM only on a grant for the very state that it verified.
#pragma once

#include <optional>

#include "hypervisor/handover/outbox.h"

namespace baton::handover {

class Destination {
 public:
  Destination(const Backend& backend, Receiver& receiver, Outbox& outbox, uint64_t attempt);

  void on_command(const vm::Command& command);
  void on_time();
  Time next_wake() const { return pause_expected_until_; }

  bool granted() const { return granted_; }
  // The VM is paused, or about to be.
  bool in_pause() const { return pause_expected_until_ != kNever; }

 private:
  void tell_when_ready();
  void on_run(const peer::Seal& seal);
  void on_catch_up();
  void on_verify(const peer::Finish& finish);

  const Backend& backend_;
  Receiver& receiver_;
  Outbox& outbox_;
  const uint64_t attempt_;

  Time pause_expected_until_ = kNever;
  bool told_ready_ = false;
  bool finished_ = false;
  std::optional<peer::Seal> verified_;
  bool granted_ = false;
};

}  // namespace baton::handover
