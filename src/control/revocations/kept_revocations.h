// Enforces the revocations, and keeps them on this controller's own disk, where a restore of the store does not reach.
// Those from its last run are in force from its start, and it makes them again if the store has lost them.
#pragma once

#include <absl/status/status.h>

#include "control/restore/kept_copy.h"
#include "control/revocations/revocation_list.h"

namespace baton::control {

class KeptRevocations : public Fleet::Listener {
 public:
  KeptRevocations(Context& context, KeptFile* file);

  // Calls `then` once the disk has all that the mirror has now, or with the reason why it does not.
  void when_saved(std::function<void(const absl::Status&)> then);

 private:
  void on_revocations() override;
  void on_caught_up() override;
  void on_alarm();
  void enforce();

  Context& context_;
  KeptCopy copy_;
  Alarm alarm_;
  LostRevocations lost_{context_};
  // The last run's list, until the store has all of it.
  std::string inherited_;
  bool has_read_store_ = false;
  // What the file should hold.
  std::string list_;
};

}  // namespace baton::control
