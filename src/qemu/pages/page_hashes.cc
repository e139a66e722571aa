// Pages that may be holes are read from the file, since the mapping would allocate them. They cannot be taken for
// zeros: SEEK_DATA and mincore() also say "hole" of a page that the kernel is moving or collapsing.
#include "qemu/pages/page_hashes.h"

#include <sys/eventfd.h>
#include <xxh_x86dispatch.h>

#include <cstring>

#include "base/cpu/cores.h"
#include "base/scheduling.h"
#include "hypervisor/shape.h"

namespace baton::qemu {
namespace {

using hypervisor::kWordBits;

constexpr uint64_t kPage = hypervisor::kPage.count();
// About a millisecond's work. Less is done on the caller's thread, which alone has priority in a pause.
constexpr uint64_t kPagesWorthAThread = (4_MiB).count() / kPage;
// Each reads and hashes about 5 GB/s, so these stay ahead of the fastest link.
constexpr size_t kMostThreads = 6;
// Those of 4 GiB. Gathering many more would keep the watchdog from its turn.
constexpr size_t kWordsInABatch = 16384;

// The processor's own prefetching starts afresh at each page.
void prefetch(const std::byte* page) {
  constexpr size_t kCacheLine = 64;
  for (size_t at = 0; at < kPage; at += kCacheLine) __builtin_prefetch(page + at, /*write=*/0, /*locality=*/2);
}

}  // namespace

uint64_t hash_of_page(uint64_t page, const std::byte* bytes) {
  if (bytes[0] == std::byte{0} && std::memcmp(bytes, bytes + 1, kPage - 1) == 0) return 0;
  const uint64_t content = XXH3_64bits(bytes, kPage);
  return std::max<uint64_t>(XXH3_64bits_withSeed(&content, sizeof content, page), 1);
}

PageHashes::PageHashes(const hypervisor::SharedLayout& layout, OnHashed on_hashed)
    : layout_(layout),
      on_hashed_(std::move(on_hashed)),
      hashes_(layout.sharing().pages()),
      ended_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!ended_) throw_system_error("cannot begin to hash the guest's memory");
}

void PageHashes::watch(hypervisor::Poller& poller) const {
  if (!threads_.empty()) poller.watch(ended_.get());
  // Pages may have been left for the next batch.
  if (threads_.empty() && !batch_.empty()) poller.wake_by(Time::clock::now());
}

bool PageHashes::advance() {
  if (!end_batch()) return false;
  const uint64_t pages = begin_batch();
  if (pages == 0) return true;
  start_threads(std::min<size_t>(pages / kPagesWorthAThread, kMostThreads));
  if (threads_.empty()) work({});
  return false;
}

void PageHashes::finish() {
  while (!advance()) {
    for (std::jthread& thread : threads_) thread.join();
  }
}

bool PageHashes::end_batch() {
  if (eventfd_t ended = 0; !threads_.empty() && ::eventfd_read(ended_.get(), &ended) == 0) threads_ended_ += ended;
  if (threads_ended_ < threads_.size()) return false;
  threads_.clear();
  threads_ended_ = 0;
  batch_.clear();
  next_word_ = 0;
  if (read_error_ != 0) throw_system_error("cannot read the guest's memory", read_error_);
  return true;
}

uint64_t PageHashes::begin_batch() {
  const hypervisor::SharedBitmap wanted = layout_.landed();
  uint64_t count = 0;
  for (size_t tried = 0; tried < wanted.parts() && batch_.size() < kWordsInABatch; ++tried) {
    wanted.drain(next_part_, [&](size_t index, uint64_t pages) {
      batch_.push_back({index, pages});
      count += std::popcount(pages);
    });
    next_part_ = (next_part_ + 1) % wanted.parts();
  }
  return count;
}

void PageHashes::start_threads(size_t count) try {
  if (count > 0) count = std::min<size_t>(count, count_usable_cores());
  while (threads_.size() < count) {
    threads_.emplace_back([this](const std::stop_token& stop) {
      set_haste(Haste::kNone);
      work(stop);
      ::eventfd_write(ended_.get(), 1);
    });
  }
} catch (const std::system_error&) {
  // The machine is out of threads, so those that started do more, or else the caller's.
}

void PageHashes::work(const std::stop_token& stop) {
  for (size_t word = next_word_++; word < batch_.size() && !stop.stop_requested(); word = next_word_++) {
    hash(batch_[word]);
  }
}

// A short run is copied in less time than it takes to ask whether it is in memory, and to map it.
const std::byte* PageHashes::read(hypervisor::Run run, std::span<std::byte> copy) {
  const hypervisor::MemoryFile& memory = layout_.memory();
  const uint64_t offset = run.first * kPage;
  const size_t length = run.count * kPage;
  if (run.count >= kWordBits / 4 && memory.resident_pages(offset, length) == run.count) {
    return memory.bytes(offset, length).data();
  }
  const ssize_t copied = ::pread(memory.fd(), copy.data(), length, static_cast<off_t>(offset));
  if (std::cmp_not_equal(copied, length)) read_error_ = copied < 0 ? errno : EIO;
  return copy.data();
}

void PageHashes::hash(const Word& word) {
  alignas(64) std::array<std::byte, kWordBits * kPage> copy;
  uint64_t nonzero = 0;
  uint64_t changed = 0;
  uint64_t change = 0;
  hypervisor::for_each_run(word.index, word.pages, [&](hypervisor::Run run) {
    const std::byte* const bytes = read(run, copy);
    for (uint64_t page = run.first; page < run.end() && read_error_ == 0; ++page) {
      const std::byte* const content = bytes + (page - run.first) * kPage;
      if (page + 1 < run.end() && bytes != copy.data()) prefetch(content + kPage);
      const uint64_t fresh = hash_of_page(page, content);
      if (fresh != 0) nonzero |= hypervisor::mask_of({page, 1});
      // The table stays unallocated where the memory is.
      if (fresh == hashes_[page]) continue;
      changed |= hypervisor::mask_of({page, 1});
      change += fresh - std::exchange(hashes_[page], fresh);
    }
  });
  digest_ += change;
  if (on_hashed_) on_hashed_(word.index, word.pages, nonzero, changed);
}

}  // namespace baton::qemu
