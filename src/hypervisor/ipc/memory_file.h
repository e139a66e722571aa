// Memory that several processes map: an anonymous file, allocated in huge pages if it is large.
#pragma once

#include <cstddef>
#include <span>

#include "base/descriptor.h"
#include "base/units.h"

namespace baton::hypervisor {

// Any thread may use it. It starts as zeros, which take no memory until they are touched.
class MemoryFile {
 public:
  // A large file is allocated in units of this size, each by whichever thread of whichever process needs it first.
  static constexpr Bytes kUnit = 8_MiB;
  static constexpr Bytes kHugePage = 2_MiB;

  // Both throw std::system_error. A file that is filled sparsely has smaller units, of whole huge pages.
  MemoryFile(const char* name, Bytes size, Bytes unit = kUnit);
  MemoryFile(Descriptor file, Bytes size, Bytes unit = kUnit);
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile();

  int fd() const { return file_.get(); }
  Bytes size() const { return size_; }
  // How much of it has been touched.
  Bytes allocated() const;
  bool large() const { return size_ >= 32_MiB; }
  std::span<std::byte> bytes(uint64_t offset, uint64_t length) const;
  std::span<uint64_t> words(uint64_t offset, uint64_t count) const;

  // Readies a range that is about to be written, which is faster than taking a fault for each page.
  void allocate(uint64_t offset, uint64_t length) const;
  // The same, but no more than the range itself, and without waiting for any other thread.
  void allocate_pages(uint64_t offset, uint64_t length) const;
  // Allocates one unit of a large file, unless another thread has begun to, or it is already being filled with small
  // pages. Returns whether it is now ready.
  bool try_allocate_unit(uint64_t unit) const;
  // Allocates the huge pages that lie wholly within a range, in a file of any size. It may wait for other processors.
  void allocate_huge_pages(uint64_t offset, uint64_t length) const;
  // Turns the pages of a range into huge ones, keeping what they hold. False, with errno, if the kernel would not.
  bool collapse(uint64_t offset, uint64_t length) const;
  // How many small pages of a range, of one unit at most, are in memory.
  uint64_t resident_pages(uint64_t offset, uint64_t length) const;
  // Returns a range of whole pages to the system. It reads as zeros again.
  void release(uint64_t offset, uint64_t length) const;
  // Copies a range out, without allocating the parts that were never touched.
  void read(uint64_t offset, std::span<std::byte> into) const;

 private:
  uint64_t claims_offset() const;
  uint64_t file_size() const;
  void map();

  Descriptor file_;
  Bytes size_;
  Bytes unit_;
  std::byte* base_ = nullptr;
};

}  // namespace baton::hypervisor
