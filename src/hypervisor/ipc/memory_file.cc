// Maps and allocates memory files. journal/memory-allocation.md has the measurements behind it.
#include "hypervisor/ipc/memory_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "base/check.h"
#include "base/system_error.h"

namespace baton::hypervisor {
namespace {

constexpr uint64_t kSmallPage = (4_KiB).count();
constexpr uint64_t kHuge = MemoryFile::kHugePage.count();
// MADV_COLLAPSE, which Linux has had since 6.1 and Debian 12's C library does not name.
constexpr int kCollapse = 25;

// A large file ends with one of these for each unit.
enum class Claim : uint8_t { kFree, kTaken, kReady };

constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

}  // namespace

MemoryFile::MemoryFile(const char* name, Bytes size, Bytes unit)
    : file_(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING)), size_(size), unit_(unit) {
  // The seals keep one process from making another's mapping fault.
  if (!file_ || ::ftruncate(fd(), static_cast<off_t>(file_size())) != 0 ||
      ::fcntl(fd(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    throw_system_error("cannot allocate " + to_string(size) + " of memory");
  }
  map();
}

MemoryFile::MemoryFile(Descriptor file, Bytes size, Bytes unit) : file_(std::move(file)), size_(size), unit_(unit) {
  struct stat status {};
  if (::fstat(fd(), &status) != 0) throw_system_error("no memory file was handed over");
  if (static_cast<uint64_t>(status.st_size) != file_size()) {
    throw_system_error("a memory file does not hold " + to_string(size), EINVAL);
  }
  map();
}

MemoryFile::~MemoryFile() {
  ::munmap(base_, file_size());
}

Bytes MemoryFile::allocated() const {
  struct stat status {};
  return ::fstat(fd(), &status) == 0 ? Bytes{S_BLKSIZE} * static_cast<uint64_t>(status.st_blocks) : Bytes{};
}

// An agent maps the files of VMs that an earlier version started, so these two must give what they always have.
uint64_t MemoryFile::claims_offset() const {
  return size_ < 256_MiB ? size_.count() : round_up(size_.count(), unit_.count());
}

uint64_t MemoryFile::file_size() const {
  const uint64_t units = round_up(size_.count(), unit_.count()) / unit_.count();
  return round_up(claims_offset() + std::max<uint64_t>(units, 1), kSmallPage);
}

// A huge page can be mapped only at an address that is aligned as its place in the file is.
void MemoryFile::map() {
  const uint64_t slack = size_.count() >= kHuge ? kHuge : 0;
  void* const room = ::mmap(nullptr, file_size() + slack, PROT_READ | PROT_WRITE, MAP_SHARED, fd(), 0);
  if (room == MAP_FAILED) throw_system_error("cannot map " + to_string(size_) + " of memory");
  base_ = static_cast<std::byte*>(room);
  if (slack == 0) return;

  const uint64_t before = -reinterpret_cast<uintptr_t>(room) % kHuge;
  if (::mmap(base_ + before, file_size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, fd(), 0) == MAP_FAILED) {
    const int code = errno;
    ::munmap(room, file_size() + slack);
    throw_system_error("cannot map " + to_string(size_) + " of memory", code);
  }
  base_ += before;
  if (before > 0) ::munmap(room, before);
  ::munmap(base_ + file_size(), slack - before);
}

std::span<std::byte> MemoryFile::bytes(uint64_t offset, uint64_t length) const {
  BATON_CHECK(offset <= size_.count() && length <= size_.count() - offset);
  return {base_ + offset, length};
}

std::span<uint64_t> MemoryFile::words(uint64_t offset, uint64_t count) const {
  BATON_CHECK(offset % sizeof(uint64_t) == 0);
  return {reinterpret_cast<uint64_t*>(bytes(offset, count * sizeof(uint64_t)).data()), count};
}

void MemoryFile::allocate_pages(uint64_t offset, uint64_t length) const {
  constexpr uint64_t kWorthACall = 8 * kSmallPage;
  const uint64_t lead = offset % kSmallPage;
  if (length >= kWorthACall) ::madvise(base_ + offset - lead, length + lead, MADV_POPULATE_WRITE);
}

void MemoryFile::allocate(uint64_t offset, uint64_t length) const {
  constexpr int kMostWaits = 300;
  if (!large()) return allocate_pages(offset, length);
  for (uint64_t unit = offset / unit_.count(); unit * unit_.count() < offset + length; ++unit) {
    // Writing to a unit while another thread collapses it would spoil the huge pages, but do no other harm.
    for (int waits = 0; waits < kMostWaits && !try_allocate_unit(unit); ++waits) std::this_thread::sleep_for(50us);
  }
}

bool MemoryFile::try_allocate_unit(uint64_t unit) const {
  BATON_CHECK(large() && unit_ * unit < size_);
  std::atomic_ref claim(reinterpret_cast<Claim*>(base_ + claims_offset())[unit]);
  Claim seen = claim.load();
  if (seen != Claim::kFree || !claim.compare_exchange_strong(seen, Claim::kTaken)) return seen == Claim::kReady;
  const uint64_t offset = unit * unit_.count();
  const uint64_t length = std::min(unit_.count(), claims_offset() - offset);
  // Collapsing pages that are in use copies each, and interrupts every processor that may have it mapped. That is
  // slower than landing them, so a destination whose allocation once fell behind would never catch up.
  constexpr uint64_t kFewPages = 64;
  if (resident_pages(offset, length) <= kFewPages) {
    allocate_huge_pages(offset, length);
    allocate_pages(offset + length - length % kHuge, length % kHuge);
  }
  claim = Claim::kReady;
  return true;
}

// Most systems refuse huge pages to shared memory when it faults, yet grant them when asked to collapse a range.
// A failure here is harmless: the pages are then allocated one by one.
void MemoryFile::allocate_huge_pages(uint64_t offset, uint64_t length) const {
  BATON_CHECK(offset + length <= file_size());
  const uint64_t begin = round_up(offset, kHuge);
  const uint64_t end = (offset + length) / kHuge * kHuge;
  if (begin >= end) return;
  // An empty range cannot be collapsed.
  for (uint64_t at = begin; at < end; at += kHuge) ::madvise(base_ + at, kSmallPage, MADV_POPULATE_WRITE);
  if (!collapse(begin, end - begin)) ::madvise(base_ + begin, end - begin, MADV_POPULATE_WRITE);
}

bool MemoryFile::collapse(uint64_t offset, uint64_t length) const {
  return ::madvise(base_ + offset, length, kCollapse) == 0;
}

uint64_t MemoryFile::resident_pages(uint64_t offset, uint64_t length) const {
  BATON_CHECK(length <= kUnit.count());
  std::array<unsigned char, kUnit.count() / kSmallPage> pages{};
  ::mincore(base_ + offset, length, pages.data());
  return std::ranges::count_if(std::span(pages).first(round_up(length, kSmallPage) / kSmallPage),
                               [](unsigned char page) { return (page & 1) != 0; });
}

void MemoryFile::release(uint64_t offset, uint64_t length) const {
  ::madvise(bytes(offset, length).data(), length, MADV_REMOVE);
}

void MemoryFile::read(uint64_t offset, std::span<std::byte> into) const {
  const ssize_t copied = ::pread(fd(), into.data(), into.size(), static_cast<off_t>(offset));
  BATON_CHECK(copied == std::ssize(into));
}

}  // namespace baton::hypervisor
