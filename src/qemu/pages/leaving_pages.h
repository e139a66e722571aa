// One attempt's source, when QEMU only names the guest's dirty pages and the agent sends them from shared memory.
//
// QEMU merges the dirty logs of KVM, of vhost and of its own devices, and tracks a page afresh before it names it. A
// page is hashed, and marked for the agent, only after it has been named. So any later write has it named, hashed and
// sent again, and both the hash and the last copy are of what it finally holds.
//
// QEMU stays parked, waiting for a permit, except during a scan: one reading of its dirty logs and the naming of all
// that they had. The first scan names every page.
#pragma once

#include <mutex>

#include "qemu/pages/page_hashes.h"
#include "qemu/pages/splitter.h"
#include "qemu/pages/suspect_pages.h"

namespace baton::qemu {

class LeavingPages {
 public:
  // Throws std::system_error.
  LeavingPages(std::shared_ptr<const hypervisor::MemoryFile> memory, std::string block, Descriptor permits,
               bool emulated);

  const hypervisor::SharedLayout& layout() const { return layout_; }

  // What the shim has written. Throws GarbledFrame.
  void add(std::span<const std::byte> frames) { splitter_.add(frames); }
  bool is_between_frames() const { return splitter_.is_between_frames(); }
  void watch(hypervisor::Poller& poller) const;
  // `passes` is Machine::passes(). QEMU gets no permit unless it `may_go_on`. Throws GarbledFrame and
  // std::system_error.
  void on_wake(uint64_t passes, bool may_go_on);

  // A scan that is under way begins again.
  void scan(uint64_t passes);
  // Until its pages are hashed and marked.
  bool is_scanning() const { return scan_ || !hashed_; }
  bool is_first_scan() const { return is_first_scan_; }
  bool is_parked() const { return splitter_.syncs() > permits_given_; }
  // QEMU needs no more permits.
  void begin_stop_copy();

  Bytes named() const;
  // What the agent has yet to hear of: pages that the first scan has not reached, or that wait to be hashed.
  Bytes unmarked() const;
  // Once it is no longer scanning.
  uint64_t digest() const { return hashes_.digest(); }
  ByteQueue& stream() { return splitter_.stream(); }
  const ByteQueue& stream() const { return splitter_.stream(); }
  // Adds a frame to the stream, with the huge pages that the first scan has found in use since the last one.
  // During that scan it never leaves the stream empty.
  void tell_huge_pages();

 private:
  struct Scan {
    uint64_t passes_before = 0;
    // Syncs since QEMU read its logs. It goes on from where it was, so the second ends a whole turn of its bitmap.
    int syncs = 0;
    int idle_syncs = 0;
    // Until then QEMU may be naming what an earlier scan's reading found.
    std::optional<uint64_t> named_by_first_sync{};
  };

  void on_sync(uint64_t passes);
  void on_named(hypervisor::Run run);
  void hash(hypervisor::Run run) { unhashed_pages_ += layout_.landed().set(run); }
  void mark(size_t index, uint64_t hashed, uint64_t nonzero, uint64_t changed);

  const hypervisor::SharedLayout layout_;
  Splitter splitter_;
  Descriptor permits_;
  uint64_t syncs_seen_ = 0;
  uint64_t permits_given_ = 0;
  Time permit_at_{};
  std::optional<Scan> scan_ = Scan{};
  bool hashed_ = true;
  std::atomic<bool> is_first_scan_ = true;
  std::atomic<uint64_t> unhashed_pages_ = 0;
  // Those that wait to be hashed because QEMU has named them, and not only because they are suspect.
  const hypervisor::ZeroedWords named_;
  std::optional<SuspectPages> suspects_;
  // The pages that have ever been marked. The destination holds zeros for all others.
  const hypervisor::ZeroedWords marked_;
  std::mutex huge_pages_mutex_;
  std::vector<uint32_t> huge_pages_;
  // Last, so that its threads end first.
  PageHashes hashes_;
};

}  // namespace baton::qemu
