// The DirtyLog of a VM's process: rounds taken from the bitmaps that the two share.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "hypervisor/ipc/shared_layout.h"

namespace baton::hypervisor {

class SharedDirtyLog final : public DirtyLog {
 public:
  // A log with nothing in it.
  SharedDirtyLog() = default;
  // Begins the first round.
  explicit SharedDirtyLog(std::shared_ptr<const SharedLayout> layout);

  Bytes round_left() const override;
  Bytes dirtied() const override;
  void begin_round() override;
  void take(Bytes most, peer::Chunk& chunk) override;

 private:
  void add(size_t index, uint64_t pages);
  uint64_t take_from_word(uint64_t most_pages, peer::Chunk& chunk);

  std::shared_ptr<const SharedLayout> layout_;
  std::vector<uint64_t> round_;
  uint64_t pages_left_ = 0;
  // The words of `round_` that this pass has yet to visit, so that no time goes on those that are 0.
  std::deque<Run> to_visit_;
  // A round makes two passes. The first leaves out the neighbours of pages that are being written, since they
  // are the likeliest to be written next.
  std::deque<Run> second_pass_;
  bool first_pass_ = true;
};

}  // namespace baton::hypervisor
