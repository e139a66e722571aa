// Dirty pages by arithmetic.
#include "simulation/model/memory.h"

#include <cmath>

#include "hypervisor/shape.h"

namespace baton::model {
namespace {

using hypervisor::kPage;

constexpr double kEndless = 1e30;

uint64_t share_of(uint64_t pages, double share) {
  return static_cast<uint64_t>(std::llround(static_cast<double>(pages) * share));
}

uint64_t nonzero_pages(const v1::VmSpec& spec) {
  return share_of(hypervisor::page_count(spec), 1 - spec.behaviour().zero_fraction());
}

// Even a guest that writes nothing has the page that its clients write to.
uint64_t hot_pages(const v1::VmSpec& spec) {
  if (spec.behaviour().dirty_bytes_per_s() == 0) return 1;
  return std::max<uint64_t>(1, share_of(hypervisor::page_count(spec), spec.behaviour().hot_fraction()));
}

}  // namespace

HotSet::HotSet(uint64_t pages, double skew) : pages_(pages) {
  double total = 0;
  for (uint64_t first = 1; first <= pages;) {
    const uint64_t count = skew == 0 ? pages : std::min(first, pages + 1 - first);
    const double middle_rank = std::sqrt(static_cast<double>(first) * static_cast<double>(first + count - 1));
    bands_.push_back({.pages = static_cast<double>(count), .chance = std::pow(middle_rank, -skew)});
    total += bands_.back().pages * bands_.back().chance;
    first += count;
  }
  for (Band& band : bands_) band.chance /= total;
}

double HotSet::touched_by(double writes) const {
  double touched = 0;
  for (const Band& band : bands_) touched -= band.pages * std::expm1(-writes * band.chance);
  return touched;
}

Memory::Memory(const Machine& machine, AttemptNumber attempt)
    : machine_(machine),
      attempt_(attempt),
      hot_(hot_pages(machine.spec()), machine.spec().behaviour().page_skew()),
      writes_at_round_(all_writes()),
      cold_left_(nonzero_pages(machine.spec()) - std::min(nonzero_pages(machine.spec()), hot_.pages())),
      hot_left_(nonzero_pages(machine.spec()) - cold_left_),
      round_writes_(kEndless) {}

Bytes Memory::round_left() const {
  return kPage * (cold_left_ + hot_left_);
}

Bytes Memory::dirtied() const {
  return kPage * dirty_pages();
}

Bytes Memory::sample_writes() {
  const uint64_t before = std::exchange(writes_at_sample_, all_writes());
  return kPage * static_cast<uint64_t>(std::llround(hot_.touched_by(static_cast<double>(writes_at_sample_ - before))));
}

void Memory::begin_round() {
  pass_over_rewritten();
  round_writes_ = (hot_left_ > 0 ? round_writes_ : 0) + new_writes();
  hot_left_ += dirty_pages();
  writes_at_round_ = all_writes();
  if (round_starts_.empty() || round_starts_.back() != taken_) round_starts_.push_back(taken_);
}

void Memory::take(Bytes most, peer::Chunk& chunk) {
  const uint64_t wanted = std::max<uint64_t>(1, most.count() / kPage.count());
  const uint64_t cold = std::min(wanted, cold_left_);
  cold_left_ -= cold;
  uint64_t hot = 0;
  if (cold < wanted) {
    const double clean = share_still_clean();
    const uint64_t to_be_had = share_of(hot_left_, clean);
    hot = std::min(wanted - cold, to_be_had);
    hot_left_ -= hot == to_be_had ? hot_left_ : std::min(hot_left_, share_of(hot, 1 / clean));
  }
  if (cold + hot == 0) return;
  chunk.add_pages(taken_);
  chunk.add_pages(cold + hot);
  chunk.set_bytes((kPage * (cold + hot)).count());
  taken_ += cold + hot;
}

Payload Memory::payload(const peer::Chunk& chunk) const {
  const uint64_t first = chunk.pages(0);
  const auto round = std::ranges::upper_bound(round_starts_, first) - round_starts_.begin();
  return {.token = token_of(attempt_, kMemoryStream, first, first + chunk.pages(1)),
          .round = static_cast<uint64_t>(round)};
}

uint64_t Memory::seal() {
  // Settled now, so that the total is the same whenever the last round begins.
  pass_over_rewritten();
  sealed_ = true;
  return token_of(attempt_, kMemoryStream, 0, taken_ + cold_left_ + hot_left_ + dirty_pages());
}

uint64_t Memory::all_writes() const {
  const Rate dirtying{machine_.spec().behaviour().dirty_bytes_per_s()};
  return dirtying.in(machine_.work_done()).count() / kPage.count() + client_writes_;
}

uint64_t Memory::dirty_pages() const {
  return std::min(hot_.pages(), static_cast<uint64_t>(std::ceil(hot_.touched_by(new_writes()))));
}

double Memory::share_still_clean() const {
  const double writes = new_writes();
  if (sealed_ || writes == 0 || hot_left_ == 0) return 1;
  const double clean = hot_.touched_by(round_writes_ + writes) - hot_.touched_by(writes);
  return std::clamp(clean / hot_.touched_by(round_writes_), 0.0, 1.0);
}

void Memory::pass_over_rewritten() {
  hot_left_ = share_of(hot_left_, share_still_clean());
}

}  // namespace baton::model
