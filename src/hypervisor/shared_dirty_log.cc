// Turns bitmaps into chunks.
#include "hypervisor/shared_dirty_log.h"

#include "hypervisor/shape.h"

namespace baton::hypervisor {
namespace {

void append(Run run, peer::Chunk& chunk) {
  const int size = chunk.pages_size();
  if (size > 0 && chunk.pages(size - 2) + chunk.pages(size - 1) == run.first) {
    chunk.set_pages(size - 1, chunk.pages(size - 1) + run.count);
  } else {
    chunk.add_pages(run.first);
    chunk.add_pages(run.count);
  }
  chunk.set_bytes(chunk.bytes() + run.count * kPage.count());
}

}  // namespace

SharedDirtyLog::SharedDirtyLog(std::shared_ptr<const SharedLayout> layout) : layout_(std::move(layout)) {
  const SharedBitmap populated = layout_->populated();
  round_.resize(populated.words());
  for (size_t index = 0; index < round_.size(); ++index) {
    round_[index] = populated.word(index);
    pages_left_ += std::popcount(round_[index]);
  }
}

Bytes SharedDirtyLog::round_left() const {
  return kPage * pages_left_;
}

Bytes SharedDirtyLog::dirtied() const {
  return layout_ ? kPage * std::max<int64_t>(layout_->dirty_count(), 0) : Bytes{};
}

void SharedDirtyLog::begin_round() {
  if (!layout_) return;
  const SharedBitmap dirty = layout_->dirty();
  int64_t cleared = 0;
  for (size_t index = 0; index < round_.size(); ++index) {
    const uint64_t written = dirty.take_word(index);
    if (written == 0) continue;
    cleared += std::popcount(written);
    pages_left_ += std::popcount(written & ~round_[index]);
    round_[index] |= written;
  }
  layout_->dirty_count() -= cleared;
  next_word_ = 0;
  first_pass_ = true;
}

void SharedDirtyLog::take(Bytes most, peer::Chunk& chunk) {
  uint64_t room = std::max<uint64_t>(most.count() / kPage.count(), 1);
  while (room > 0 && pages_left_ > 0) {
    if (next_word_ == round_.size()) {
      next_word_ = 0;
      first_pass_ = false;
    }
    if (round_[next_word_] == 0) {
      ++next_word_;
    } else {
      room -= take_from_word(room, chunk);
    }
  }
}

// Takes one run, or else moves on. Returns how many pages it took.
uint64_t SharedDirtyLog::take_from_word(uint64_t most_pages, peer::Chunk& chunk) {
  uint64_t& word = round_[next_word_];
  const uint64_t written_again = layout_->dirty().word(next_word_);
  pages_left_ -= std::popcount(word & written_again);
  word &= ~written_again;
  if (word == 0 || (first_pass_ && written_again != 0)) {
    ++next_word_;
    return 0;
  }
  Run run = lowest_run(word);
  run.count = std::min(run.count, most_pages);
  word &= ~mask_of(run);
  pages_left_ -= run.count;
  append({next_word_ * kWordBits + run.first, run.count}, chunk);
  return run.count;
}

}  // namespace baton::hypervisor
