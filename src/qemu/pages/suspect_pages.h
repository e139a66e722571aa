// The pages that QEMU's emulator may have failed to track. KVM has no such pages.
//
// A vCPU finds that a page is dirty, and then stops watching it. If QEMU reads and clears its log between the two, the
// page is named, but later writes to it go unseen until the log is next read and has anything in it. So each page that
// a scan has named is hashed once more after such a reading, or once the guest has stopped.
//
// The first reading of an attempt loses none: the vCPUs forget all pages after it, and before any is named
// (journal/bugs/emulator-loses-track-of-a-page.md).
#pragma once

#include "hypervisor/ipc/shared_bitmap.h"
#include "hypervisor/ipc/zeroed_words.h"

namespace baton::qemu {

class SuspectPages {
 public:
  // Throws std::system_error.
  explicit SuspectPages(uint64_t pages) : older_(pages), newer_(pages) {}

  void on_named(hypervisor::Run run) { newer_.bits.set(run); }
  // Both call check(run) for the pages whose writes can no longer go unseen. The first is for the end of a scan in
  // which QEMU has surely found something in its log.
  void on_scanned(const auto& check) {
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
};

}  // namespace baton::qemu
