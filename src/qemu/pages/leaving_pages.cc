// Gives QEMU its permits, and turns names into the bitmaps that the agent sends from.
#include "qemu/pages/leaving_pages.h"

#include <sys/socket.h>

#include "hypervisor/shape.h"

namespace baton::qemu {
namespace {

using hypervisor::kPage;
using hypervisor::Run;

// QEMU does not read its logs again in a migration's first 100 ms, and would spin if it had permits at once.
constexpr int kSyncsBeforeAPass = 2;
constexpr Duration kWaitForAPass = 2ms;

}  // namespace

LeavingPages::LeavingPages(std::shared_ptr<const hypervisor::MemoryFile> memory, std::string block, Descriptor permits,
                           bool emulated)
    : layout_(std::move(memory)),
      splitter_(std::move(block), layout_.sharing().pages(), std::bind_front(&LeavingPages::on_named, this)),
      permits_(std::move(permits)),
      named_(layout_.dirty().words()),
      marked_(layout_.dirty().words()),
      hashes_(layout_, std::bind_front(&LeavingPages::mark, this)) {
  if (emulated) suspects_.emplace(layout_.sharing().pages());
}

void LeavingPages::on_named(Run run) {
  hypervisor::for_each_word(run, [this](size_t index, uint64_t pages) { std::atomic_ref(named_[index]) |= pages; });
  hash(run);
  if (suspects_ && !is_first_scan_) suspects_->on_named(run);
}

void LeavingPages::watch(hypervisor::Poller& poller) const {
  hashes_.watch(poller);
  if (permit_at_ != Time{}) poller.wake_by(permit_at_);
}

void LeavingPages::on_wake(uint64_t passes, bool may_go_on) {
  if (std::exchange(syncs_seen_, splitter_.syncs()) != splitter_.syncs() && scan_) on_sync(passes);
  if (Time::clock::now() >= permit_at_) permit_at_ = {};
  if (scan_ && may_go_on && is_parked() && permit_at_ == Time{}) {
    ++permits_given_;
    ::send(permits_.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  }
  hashed_ = hashes_.advance();
  if (!is_scanning()) is_first_scan_ = false;
}

void LeavingPages::on_sync(uint64_t passes) {
  if (is_first_scan_) {
    // The first sync is part of QEMU's setup.
    if (splitter_.syncs() < 2) return;
    if (splitter_.pages_named() < layout_.sharing().pages()) throw GarbledFrame("the first pass has left pages out");
    return scan_.reset();
  }
  const uint64_t named_before = scan_->named_by_first_sync.value_or(splitter_.pages_named());
  scan_->named_by_first_sync = named_before;
  if (passes > scan_->passes_before) {
    if (++scan_->syncs < 2) return;
    scan_.reset();
    if (suspects_ && splitter_.pages_named() > named_before) suspects_->on_scanned([this](Run run) { hash(run); });
  } else if (++scan_->idle_syncs >= kSyncsBeforeAPass) {
    permit_at_ = Time::clock::now() + kWaitForAPass;
  }
}

void LeavingPages::scan(uint64_t passes) {
  if (!is_first_scan_) scan_ = Scan{.passes_before = passes};
}

void LeavingPages::begin_stop_copy() {
  splitter_.begin_stop_copy();
  scan_.reset();
  permits_ = {};
  if (suspects_) suspects_->on_stopped([this](Run run) { hash(run); });
  hashed_ = false;
}

void LeavingPages::mark(size_t index, uint64_t hashed, uint64_t nonzero, uint64_t changed) {
  const uint64_t named = std::atomic_ref(named_[index]).fetch_and(~hashed) & hashed;
  const uint64_t wanted = (named | changed) & (nonzero | marked_[index]);
  const uint64_t found = is_first_scan_ ? wanted & ~marked_[index] : 0;
  marked_[index] |= wanted;
  hypervisor::for_each_run(index, found, [this](Run run) { layout_.populated().set(run); });
  hypervisor::for_each_run(index, wanted & ~found, [this](Run run) {
    layout_.dirty_count() += static_cast<int64_t>(layout_.dirty().set(run));
  });
  unhashed_pages_ -= std::popcount(hashed);

  // One word stands for its huge page. The agent gives one to no fewer pages than that.
  constexpr size_t kWordsInAHugePage =
      hypervisor::MemoryFile::kHugePage.count() / kPage.count() / hypervisor::kWordBits;
  if (index % kWordsInAHugePage != 0 || std::cmp_less(std::popcount(found), hypervisor::kWordBits / 2)) return;
  const std::scoped_lock lock(huge_pages_mutex_);
  huge_pages_.push_back(index / kWordsInAHugePage);
}

void LeavingPages::tell_huge_pages() {
  const std::scoped_lock lock(huge_pages_mutex_);
  if (huge_pages_.empty() && (!is_first_scan_ || stream().size() > 0)) return;
  stream().add_frames(FrameKind::kHugePages, std::as_bytes(std::span(huge_pages_)));
  huge_pages_.clear();
}

Bytes LeavingPages::named() const {
  return kPage * splitter_.pages_named();
}

Bytes LeavingPages::unmarked() const {
  return layout_.memory().size() - named() + kPage * unhashed_pages_.load();
}

}  // namespace baton::qemu
