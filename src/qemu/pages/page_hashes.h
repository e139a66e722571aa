// The digest of a real guest's memory: the sum of its pages' hashes, in which a page of zeros counts as 0. A page is
// hashed again each time that its bit in the layout's `landed` bitmap is set. So once nothing writes to the memory and
// no bit is left, the digest is that of all of it, though a pause has hashed only the last pages.
#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "hypervisor/ipc/poller.h"
#include "hypervisor/ipc/shared_layout.h"
#include "hypervisor/ipc/zeroed_words.h"

namespace baton::qemu {

// 0 only for a page of zeros.
uint64_t hash_of_page(uint64_t page, const std::byte* bytes);

// Pages are hashed in batches, one at a time. A batch has each page once, so no older hash can replace a newer one.
class PageHashes {
 public:
  // For one word of the bitmap: the pages that have been hashed, and those of them that are not zero, and that have
  // another hash than before. It is called on any thread, but never for one word on two at once.
  using OnHashed = std::function<void(size_t index, uint64_t pages, uint64_t nonzero, uint64_t changed)>;

  // Throws std::system_error, as do advance() and finish() if the memory cannot be read.
  explicit PageHashes(const hypervisor::SharedLayout& layout, OnHashed on_hashed = {});

  void watch(hypervisor::Poller& poller) const;
  // Hashes a small batch at once, or leaves a large one to other threads. True if no page is left.
  bool advance();
  // Returns once none is.
  void finish();
  uint64_t digest() const { return digest_; }

 private:
  struct Word {
    size_t index;
    uint64_t pages;
  };

  bool end_batch();
  uint64_t begin_batch();
  void start_threads(size_t count);
  void work(const std::stop_token& stop);
  const std::byte* read(hypervisor::Run run, std::span<std::byte> copy);
  void hash(const Word& word);

  const hypervisor::SharedLayout& layout_;
  const OnHashed on_hashed_;
  const hypervisor::ZeroedWords hashes_;
  std::atomic<uint64_t> digest_ = 0;
  std::atomic<int> read_error_ = 0;

  std::vector<Word> batch_;
  std::atomic<size_t> next_word_ = 0;
  size_t next_part_ = 0;
  // Each thread adds 1 to it as it ends.
  const Descriptor ended_;
  size_t threads_ended_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace baton::qemu
