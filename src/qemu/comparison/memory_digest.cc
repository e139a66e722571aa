// Reads the file, since mapping it would allocate the pages that the guest has never touched.
#include "qemu/comparison/memory_digest.h"

#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <numeric>
#include <vector>

#include "base/system_error.h"
#include "hypervisor/shape.h"
#include "qemu/pages/page_hashes.h"

namespace baton::qemu {
namespace {

constexpr uint64_t kPage = hypervisor::kPage.count();
// A prime, so that pages a power of two apart fall into different groups. The summary then takes 4 KB.
constexpr int kGroups = 251;
constexpr size_t kMostPagesNamed = 8;
// The digest depends on it, and must stay what a process of 0.3.0 makes.
constexpr uint64_t kRead = 256 << 10;

// Being preempted would not count in a pause, where the thread has priority.
Duration processor_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Duration MemoryDigest::time_for(int memory, uint64_t size) {
  constexpr uint64_t kSamples = 32;
  if (memory < 0) return {};
  const uint64_t reads = (size + kRead - 1) / kRead;
  const uint64_t samples = std::min(reads, kSamples);
  MemoryDigest trial;
  // The first read also faults the buffer in.
  trial.read_next(memory, size);
  const Duration began = processor_time();
  for (uint64_t sample = 0; sample < samples; ++sample) {
    trial.offset_ = static_cast<off_t>((2 * sample + 1) * reads / (2 * samples) * kRead);
    trial.read_next(memory, size);
  }
  return scaled(processor_time() - began, static_cast<double>(reads) / static_cast<double>(samples));
}

std::optional<uint64_t> MemoryDigest::advance(int memory, uint64_t size) {
  constexpr int kReadsInAStep = 16;
  for (int reads = 0; memory >= 0 && !done_; ++reads) {
    if (reads == kReadsInAStep) return std::nullopt;
    read_next(memory, size);
  }
  return digest_;
}

void MemoryDigest::read_next(int memory, uint64_t size) {
  static std::array<std::byte, kRead> bytes;
  const ssize_t length = ::pread(memory, bytes.data(), std::min(bytes.size(), size - offset_), offset_);
  if (length < 0) throw_system_error("cannot read the guest's memory");
  digest_ = XXH3_64bits_withSeed(bytes.data(), length, digest_);
  add_to_summary(std::span(bytes).first(length));
  offset_ += length;
  done_ = length == 0;
}

void MemoryDigest::add_to_summary(std::span<const std::byte> pages) {
  summary_.mutable_sums()->Resize(kGroups, 0);
  summary_.mutable_weighted_sums()->Resize(kGroups, 0);
  for (size_t start = 0; start + kPage <= pages.size(); start += kPage) {
    const uint64_t page = (offset_ + start) / kPage;
    const uint64_t hash = hash_of_page(page, &pages[start]);
    const int group = static_cast<int>(page % kGroups);
    summary_.set_sums(group, summary_.sums(group) + hash);
    summary_.set_weighted_sums(group, summary_.weighted_sums(group) + hash * page);
  }
}

std::string MemoryDigest::differences_from(const vm::MemorySummary& other) const {
  // The digests are compared in any case.
  if (other.sums_size() != summary_.sums_size() || other.weighted_sums_size() != other.sums_size()) return "";
  const uint64_t pages = (offset_ + kPage - 1) / kPage;
  std::vector<uint64_t> addresses;
  size_t unnamed = 0;
  for (int group = 0; group < summary_.sums_size(); ++group) {
    const uint64_t gap = summary_.sums(group) - other.sums(group);
    const uint64_t weighted_gap = summary_.weighted_sums(group) - other.weighted_sums(group);
    if (gap == 0 && weighted_gap == 0) continue;
    uint64_t page = group;
    while (page < pages && gap * page != weighted_gap) page += kGroups;
    if (page < pages) {
      addresses.push_back(page * kPage);
    } else {
      unnamed += 2;
    }
  }
  if (addresses.empty()) return unnamed == 0 ? "" : fmt::format("at least {} pages", unnamed);
  std::ranges::sort(addresses);
  unnamed += std::max(addresses.size(), kMostPagesNamed) - kMostPagesNamed;
  addresses.resize(std::min(addresses.size(), kMostPagesNamed));
  return fmt::format("the page{} at {:#x}{}", addresses.size() == 1 ? "" : "s", fmt::join(addresses, ", "),
                     unnamed == 0 ? "" : fmt::format(" and at least {} more", unnamed));
}

uint64_t pages_digest_of(const vm::MemorySummary& summary) {
  return std::accumulate(summary.sums().begin(), summary.sums().end(), uint64_t{0});
}

}  // namespace baton::qemu
