// Asks the storage which files a guest has open, and whether their names still lead to them as the guest knows them. If
// one does not, no destination can have opened that, and the attempt ends before the guest has been disturbed.
//
// An inspection also makes the checks of the guest's next boot, so that no guest is ended which could not start again.
#pragma once

#include <future>

#include "hypervisor/ipc/poller.h"
#include "qemu/machine/images.h"

namespace baton::qemu {

// The storage may hang, so a thread does the asking, and is left behind if its answer is no longer wanted.
class NameCheck {
 public:
  enum class Purpose { kAttempt, kInspection };
  struct Result {
    FileIdentities identities;
    // As in handover::Sender.
    std::string trouble;
    std::string remedy;
    // The guest could not start again, or would lose what only its process still has.
    bool prevents_start = false;
  };

  NameCheck(const Images& images, Purpose purpose);

  void watch(hypervisor::Poller& poller) const;
  // Nothing until it is done. The result is given only once.
  std::optional<Result> take_result();

 private:
  const Time began_ = Time::clock::now();
  const Purpose purpose_;
  const std::shared_ptr<const ImageDigests> digests_;
  std::future<Result> result_;
};

}  // namespace baton::qemu
