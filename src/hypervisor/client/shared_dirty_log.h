// The DirtyLog of a VM's process: rounds taken from the bitmaps that the two share.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "hypervisor/ipc/shared_layout.h"
#include "hypervisor/ipc/zeroed_words.h"

namespace baton::hypervisor {

// The agent's own thread calls it, so no call takes longer for a larger VM. A round takes a large bitmap in over its
// first calls of take(), and until then counts an estimate of the rest.
class SharedDirtyLog final : public DirtyLog {
 public:
  // A log with nothing in it.
  SharedDirtyLog() = default;
  // Begins the first round. In chunks, the layout's pages are numbered from `first_page` on. Throws std::system_error.
  explicit SharedDirtyLog(std::shared_ptr<const SharedLayout> layout, uint64_t first_page = 0);

  Bytes round_left() const override;
  Bytes dirtied() const override;
  Bytes sample_writes() override;
  void take_in_found() override;
  void begin_round() override;
  void take(Bytes most, peer::Chunk& chunk) override;

  // What takes time to free, so that another thread can. The log must not be used again.
  ZeroedWords release_memory() { return std::move(round_); }

 private:
  // A bitmap that is being added to the round.
  struct Sweep {
    size_t parts_left = 0;
    uint64_t pages_expected = 0;

    uint64_t pages_left() const { return parts_left == 0 ? 0 : std::max<uint64_t>(pages_expected, 1); }
  };

  bool sweeping() const { return populated_.parts_left + dirty_.parts_left > 0; }
  void sweep_on();
  void add(size_t index, uint64_t pages);
  uint64_t written(size_t index) const;
  uint64_t& taken(size_t index) { return round_[layout_->dirty().words() + index]; }
  bool is_freed(Run run);
  uint64_t take_from_word(uint64_t most_pages, bool choosy, peer::Chunk& chunk);

  std::shared_ptr<const SharedLayout> layout_;
  uint64_t first_page_ = 0;
  Sweep populated_;
  Sweep dirty_;
  // A bit for each page of this round. For a real guest, then one for each page that any round has taken.
  ZeroedWords round_;
  bool is_first_round_ = true;
  // In this call of take().
  uint64_t pages_read_ = 0;
  uint64_t pages_left_ = 0;
  // The words of `round_` that this pass has yet to visit, so that no time goes on those that are 0.
  std::deque<Run> to_visit_;
  // A round makes two passes. The first leaves out the neighbours of pages that are being written, since they
  // are the likeliest to be written next.
  std::deque<Run> second_pass_;
  bool first_pass_ = true;

  // A bit that is set shows no further write. So sampling clears every `stride_`th word of the dirty bitmap, and keeps
  // its bits here until the next round.
  size_t stride_ = 1;
  std::vector<uint64_t> sampled_;
  // What rounds have taken from those words since the last sample.
  uint64_t taken_unsampled_ = 0;
};

// The pages of a VM's own layout, and then those of a real guest's.
struct JoinedDirtyLog final : DirtyLog {
  Bytes round_left() const override { return own.round_left() + guest.round_left(); }
  Bytes dirtied() const override { return own.dirtied() + guest.dirtied(); }
  // QEMU names a guest's pages in bursts, which say nothing of when they were written.
  Bytes sample_writes() override { return own.sample_writes(); }
  void take_in_found() override { guest.take_in_found(); }
  void begin_round() override;
  void take(Bytes most, peer::Chunk& chunk) override;

  SharedDirtyLog own;
  SharedDirtyLog guest;
};

}  // namespace baton::hypervisor
