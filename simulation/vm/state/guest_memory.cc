// Lays out guest memory, and keeps the bitmaps that the agent reads.
#include "simulation/vm/state/guest_memory.h"

#include <array>
#include <cmath>
#include <cstring>

#include "hypervisor/shape.h"
#include "simulation/vm/base/parallel.h"
#include "simulation/vm/base/random.h"

namespace baton::sim {
namespace {

using hypervisor::kPage;
using hypervisor::kWordBits;

RegionShape shape_of(const v1::VmSpec& spec) {
  return {kPage.count(), hypervisor::page_count(spec), key_for(spec.behaviour().seed(), Purpose::kMemory),
          spec.behaviour().text_fraction()};
}

uint64_t share_of(uint64_t pages, double fraction) {
  return fraction > 0 ? std::llround(static_cast<double>(pages) * std::min(fraction, 1.0)) : 0;
}

uint64_t boot_pages_of(const v1::VmSpec& spec) {
  const uint64_t pages = hypervisor::page_count(spec);
  return std::max<uint64_t>(pages - share_of(pages, spec.behaviour().zero_fraction()), 1);
}

Run hot_set_of(const v1::VmSpec& spec) {
  const uint64_t pages = hypervisor::page_count(spec);
  const uint64_t count = std::min(std::max<uint64_t>(share_of(pages, spec.behaviour().hot_fraction()), 1), pages - 1);
  const uint64_t places = std::max(boot_pages_of(spec), count + 1) - count;
  return {1 + key_for(spec.behaviour().seed(), Purpose::kHotSet) % places, count};
}

}  // namespace

GuestMemory::GuestMemory(const v1::VmSpec& spec, const hypervisor::SharedLayout* shared)
    : shared_(shared),
      ledger_(shape_of(spec).ledger_words()),
      region_(shape_of(spec), ledger_.span(), shared ? &shared->file() : nullptr, 0),
      boot_pages_(boot_pages_of(spec)),
      writes_(region_.shape(), hot_set_of(spec), spec.behaviour().dirty_bytes_per_s(), spec.behaviour().page_skew(),
              model::Rhythm(spec.behaviour())) {}

void GuestMemory::boot() {
  region_.generate({1, boot_pages_ - 1}, 0);
  if (shared_) shared_->populated().set({0, boot_pages_});
}

void GuestMemory::advance(uint64_t step) {
  writes_.play(region_, step_, step, [this](uint64_t page) { on_written(page); });
  step_ = step;
}

void GuestMemory::advance_in_pause(uint64_t step) {
  region_.set_hurried(true);
  advance(step);
  region_.set_hurried(false);
}

void GuestMemory::write_slots(const wire::Fold& fold) {
  std::array<std::byte, kPage.count()> page;
  fill_randomly(page, region_.shape().key);
  std::memcpy(page.data(), fold.slots().data(), kSlots * sizeof(uint64_t));
  region_.store(0, page);
  on_written(0);
}

uint64_t GuestMemory::read_slot(int slot) const {
  uint64_t value = 0;
  std::memcpy(&value, region_.bytes({0, 1}).data() + slot * sizeof value, sizeof value);
  return value;
}

void GuestMemory::on_written(uint64_t page) {
  if (!shared_) return;
  shared_->populated().set({page, 1});
  if (tracking_ && shared_->dirty().set({page, 1}) > 0) ++shared_->dirty_count();
}

void GuestMemory::track(bool tracking) {
  tracking_ = tracking;
  if (tracking) {
    // An agent that died while it began a round may have left bits and the count in any state.
    shared_->dirty().clear();
    shared_->dirty_count() = 0;
    return;
  }
  int64_t cleared = 0;
  shared_->dirty().drain([&](size_t /*index*/, uint64_t word) { cleared += std::popcount(word); });
  shared_->dirty_count() -= cleared;
}

// A page may land again while it is being hashed. Its bit is then set again, and so it is hashed again.
void GuestMemory::hash_landed(const std::function<void(Bytes)>& on_found) {
  std::vector<Run> runs;
  uint64_t pages = 0;
  shared_->landed().drain([&](size_t index, uint64_t word) {
    while (word != 0) {
      const Run run = hypervisor::lowest_run(word);
      word &= ~hypervisor::mask_of(run);
      runs.push_back({index * kWordBits + run.first, run.count});
      pages += run.count;
    }
  });
  if (runs.empty()) return;
  on_found(kPage * runs.back().end());
  in_parallel({0, runs.size()}, kPage * pages / runs.size(), [&](Run piece) {
    for (const Run run : std::span(runs).subspan(piece.first, piece.count)) {
      region_.rehash(run);
      shared_->populated().set(run);
    }
  });
}

void GuestMemory::note_populated() {
  for (uint64_t page = 0; page < region_.shape().blocks; ++page) {
    if (!region_.is_free(page)) shared_->populated().set({page, 1});
  }
}

}  // namespace baton::sim
