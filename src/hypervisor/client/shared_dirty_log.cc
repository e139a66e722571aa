// Turns bitmaps into chunks.
#include "hypervisor/client/shared_dirty_log.h"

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

void add_word(size_t index, std::deque<Run>& words) {
  if (words.empty() || words.back().end() != index) words.push_back({index, 0});
  ++words.back().count;
}

void drop_first_word(std::deque<Run>& words) {
  ++words.front().first;
  if (--words.front().count == 0) words.pop_front();
}

}  // namespace

SharedDirtyLog::SharedDirtyLog(std::shared_ptr<const SharedLayout> layout) : layout_(std::move(layout)) {
  const SharedBitmap populated = layout_->populated();
  round_.reserve(populated.words());
  uint64_t pages = 0;
  for (size_t index = 0; index < populated.words(); ++index) {
    const uint64_t word = round_.emplace_back(populated.word(index));
    pages += word == ~uint64_t{0} ? kWordBits : std::popcount(word);
    if (word != 0) add_word(index, to_visit_);
  }
  pages_left_ = pages;
}

Bytes SharedDirtyLog::round_left() const {
  return kPage * pages_left_;
}

Bytes SharedDirtyLog::dirtied() const {
  return layout_ ? kPage * std::max<int64_t>(layout_->dirty_count(), 0) : Bytes{};
}

void SharedDirtyLog::begin_round() {
  if (!layout_) return;
  // Any words that the last round has left stay in their lists.
  if (pages_left_ == 0) {
    to_visit_.clear();
    second_pass_.clear();
  }
  int64_t cleared = 0;
  layout_->dirty().drain([&](size_t index, uint64_t written) {
    cleared += std::popcount(written);
    add(index, written);
  });
  layout_->dirty_count() -= cleared;
  first_pass_ = true;
}

// A word that is not 0 is always in one of the two lists.
void SharedDirtyLog::add(size_t index, uint64_t pages) {
  if (round_[index] == 0) add_word(index, to_visit_);
  pages_left_ += std::popcount(pages & ~round_[index]);
  round_[index] |= pages;
}

void SharedDirtyLog::take(Bytes most, peer::Chunk& chunk) {
  uint64_t room = std::max<uint64_t>(most.count() / kPage.count(), 1);
  while (room > 0 && pages_left_ > 0) {
    if (to_visit_.empty()) {
      to_visit_.swap(second_pass_);
      first_pass_ = false;
    }
    room -= take_from_word(room, chunk);
  }
}

// Takes one run, or else moves on. Returns how many pages it took.
uint64_t SharedDirtyLog::take_from_word(uint64_t most_pages, peer::Chunk& chunk) {
  const size_t index = to_visit_.front().first;
  uint64_t& word = round_[index];
  const uint64_t written_again = layout_->dirty().word(index);
  pages_left_ -= std::popcount(word & written_again);
  word &= ~written_again;
  if (word == 0 || (first_pass_ && written_again != 0)) {
    if (word != 0) add_word(index, second_pass_);
    drop_first_word(to_visit_);
    return 0;
  }
  Run run = lowest_run(word);
  run.count = std::min(run.count, most_pages);
  word &= ~mask_of(run);
  pages_left_ -= run.count;
  append({index * kWordBits + run.first, run.count}, chunk);
  return run.count;
}

}  // namespace baton::hypervisor
