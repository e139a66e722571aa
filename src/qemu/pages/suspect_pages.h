// The pages that QEMU's emulator may have failed to track. KVM has no such pages.
//
// A vCPU finds that a page is dirty, and then stops watching it. If QEMU reads and clears its log between the two, the
// page is named, but later writes to it go unseen until the log is next read and has anything in it. So each page that
// a scan has named is hashed once more after the next, or once the guest has stopped.
#pragma once

#include "hypervisor/ipc/shared_bitmap.h"
#include "hypervisor/ipc/zeroed_words.h"

namespace baton::qemu {

class SuspectPages {
 public:
  // Throws std::system_error.
  explicit SuspectPages(uint64_t pages) : older_(pages), newer_(pages) {}

  void on_named(hypervisor::Run run) {
    newer_.bits.set(run);
    has_newer_ = true;
  }
  // Both call check(run) for the pages whose writes can no longer go unseen.
  void on_scanned(const auto& check) {
    if (!std::exchange(has_newer_, false)) return;
    older_.drain(check);
    std::swap(older_, newer_);
  }
  void on_stopped(const auto& check) {
    older_.drain(check);
    newer_.drain(check);
  }

 private:
  struct Set {
    explicit Set(uint64_t pages) : words(hypervisor::SharedBitmap::storage_for(pages)), bits(words.span(), pages) {}
    void drain(const auto& visit) const {
      bits.drain([&](size_t index, uint64_t pages) { hypervisor::for_each_run(index, pages, visit); });
    }

    hypervisor::ZeroedWords words;
    hypervisor::SharedBitmap bits;
  };

  Set older_;
  Set newer_;
  bool has_newer_ = false;
};

}  // namespace baton::qemu
