// Keeps a file on the controller's own disk in step with something in its memory.
#pragma once

#include <deque>

#include "control/state/context.h"

namespace baton::control {

class KeptCopy {
 public:
  using Done = std::function<void(const std::string& error)>;

  // With no `file` it does nothing. `failure` is the event that is noted if a save fails.
  KeptCopy(Context& context, KeptFile* file, std::string failure, std::function<std::string()> content);

  void on_change();
  // Calls `done` once the disk has every change so far, or within about a second with the reason why it does not.
  void when_saved(Done done);

 private:
  struct Waiter {
    uint64_t version = 0;
    Time give_up_at;
    Done done;
  };

  void on_alarm();
  void save();
  void answer_waiters();

  Context& context_;
  KeptFile* const file_;
  const std::string failure_;
  const std::function<std::string()> content_;
  Alarm alarm_;
  // It rises with each change.
  uint64_t version_ = 0;
  uint64_t saved_version_ = 0;
  bool saving_ = false;
  // Of the last try to save.
  std::string error_;
  std::deque<Waiter> waiters_;
};

}  // namespace baton::control
