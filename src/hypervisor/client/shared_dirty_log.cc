// Turns bitmaps into chunks.
#include "hypervisor/client/shared_dirty_log.h"

#include <array>
#include <cstring>

#include "hypervisor/shape.h"

namespace baton::hypervisor {
namespace {

// A call deals with about this many words of a bitmap at most: those of 4 GiB, in about 0.2 ms.
constexpr size_t kWordsACall = 16384;
// Enough to see a hot set of a hundredth of the memory.
constexpr size_t kMostSampledWords = 512;
// A call reads so many pages at most to see that they need not be sent, in about 0.4 ms.
constexpr uint64_t kPagesReadACall = 1024;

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

SharedDirtyLog::SharedDirtyLog(std::shared_ptr<const SharedLayout> layout, uint64_t first_page)
    : layout_(std::move(layout)),
      first_page_(first_page),
      populated_{layout_->is_real_guests() ? 0 : layout_->populated().parts(), layout_->sharing().pages()},
      round_(layout_->populated().words() * (layout_->is_real_guests() ? 2 : 1)),
      stride_(layout_->dirty().words() / kMostSampledWords + 1),
      sampled_((layout_->dirty().words() + stride_ - 1) / stride_) {
  sweep_on();
}

Bytes SharedDirtyLog::round_left() const {
  return kPage * (pages_left_ + populated_.pages_left() + dirty_.pages_left());
}

Bytes SharedDirtyLog::dirtied() const {
  if (!layout_) return {};
  const SharedBitmap dirty = layout_->dirty();
  uint64_t pages = std::max<int64_t>(layout_->dirty_count(), 0);
  for (size_t sample = 0; sample < sampled_.size(); ++sample) {
    if (sampled_[sample] != 0) pages += std::popcount(sampled_[sample] & ~dirty.word(sample * stride_));
  }
  return kPage * pages - kPage * dirty_.pages_left();
}

Bytes SharedDirtyLog::sample_writes() {
  if (!layout_) return {};
  const SharedBitmap dirty = layout_->dirty();
  // The words that a sweep has yet to reach belong to this round, which may be the last.
  const size_t swept = (dirty.parts() - dirty_.parts_left) * (SharedBitmap::kPartBits / kWordBits);
  uint64_t cleared = 0;
  for (size_t sample = 0; sample < sampled_.size() && sample * stride_ < swept; ++sample) {
    const uint64_t pages = dirty.take_word(sample * stride_);
    sampled_[sample] |= pages;
    cleared += std::popcount(pages);
  }
  layout_->dirty_count() -= static_cast<int64_t>(cleared);
  return kPage * (cleared + std::exchange(taken_unsampled_, 0)) * stride_;
}

// Since this round began.
uint64_t SharedDirtyLog::written(size_t index) const {
  return layout_->dirty().word(index) | (index % stride_ == 0 ? sampled_[index / stride_] : 0);
}

void SharedDirtyLog::take_in_found() {
  if (!layout_ || !layout_->is_real_guests()) return;
  layout_->populated().drain([this](size_t index, uint64_t pages) { add(index, pages); });
}

void SharedDirtyLog::begin_round() {
  if (!layout_) return;
  // Any words that the last round has left stay in their lists.
  if (pages_left_ == 0) {
    to_visit_.clear();
    second_pass_.clear();
  }
  dirty_ = {layout_->dirty().parts(), static_cast<uint64_t>(std::max<int64_t>(layout_->dirty_count(), 0))};
  first_pass_ = true;
  is_first_round_ = false;
  const SharedBitmap dirty = layout_->dirty();
  for (size_t sample = 0; sample < sampled_.size(); ++sample)
    taken_unsampled_ += std::popcount(dirty.word(sample * stride_));
  sweep_on();
  for (size_t sample = 0; sample < sampled_.size(); ++sample) {
    if (const uint64_t pages = std::exchange(sampled_[sample], 0); pages != 0) add(sample * stride_, pages);
  }
}

// A page that is written before the sweep reaches it goes in this round instead of the next, which does as well.
void SharedDirtyLog::sweep_on() {
  const SharedBitmap populated = layout_->populated();
  const SharedBitmap dirty = layout_->dirty();
  size_t words = 0;
  for (; populated_.parts_left > 0 && words < kWordsACall; --populated_.parts_left) {
    populated.scan(populated.parts() - populated_.parts_left, [&](size_t index, uint64_t pages) {
      ++words;
      add(index, pages);
    });
    populated_.pages_expected -= std::min(populated_.pages_expected, SharedBitmap::kPartBits);
  }
  uint64_t cleared = 0;
  for (; dirty_.parts_left > 0 && words < kWordsACall; --dirty_.parts_left) {
    dirty.drain(dirty.parts() - dirty_.parts_left, [&](size_t index, uint64_t written) {
      ++words;
      cleared += std::popcount(written);
      add(index, written);
    });
  }
  layout_->dirty_count() -= static_cast<int64_t>(cleared);
  dirty_.pages_expected -= std::min(dirty_.pages_expected, cleared);
}

// A word that is not 0 is always in one of the two lists.
void SharedDirtyLog::add(size_t index, uint64_t pages) {
  if (round_[index] == 0) add_word(index, to_visit_);
  pages_left_ += std::popcount(pages & ~round_[index]);
  round_[index] |= pages;
}

void SharedDirtyLog::take(Bytes most, peer::Chunk& chunk) {
  if (sweeping()) sweep_on();
  pages_read_ = 0;
  uint64_t room = std::max<uint64_t>(most.count() / kPage.count(), 1);
  for (size_t visits = 0; room > 0 && (pages_left_ > 0 || sweeping()); ++visits) {
    // After a long search, a page that will be sent again costs less than searching on.
    const bool choosy = visits < kWordsACall;
    if ((!choosy || pages_read_ >= kPagesReadACall) && chunk.bytes() > 0) return;
    if (!to_visit_.empty()) {
      room -= take_from_word(room, choosy, chunk);
    } else if (sweeping()) {
      sweep_on();
    } else {
      to_visit_.swap(second_pass_);
      first_pass_ = false;
    }
  }
}

// The guest has given these back before any round took them, so the destination has the same zeros. A later write marks
// them again. That the kernel calls a page absent is only a hint, since it also does so of one that it is moving.
bool SharedDirtyLog::is_freed(Run run) {
  const MemoryFile& memory = layout_->memory();
  const uint64_t offset = run.first * kPage.count();
  const size_t length = run.count * kPage.count();
  if (is_first_round_ || pages_read_ >= kPagesReadACall || (taken(run.first / kWordBits) & mask_of(run)) != 0 ||
      memory.resident_pages(offset, length) > 0) {
    return false;
  }
  pages_read_ += run.count;
  std::array<char, kWordBits * kPage.count()> bytes;
  return std::cmp_equal(::pread(memory.fd(), bytes.data(), length, static_cast<off_t>(offset)), length) &&
         bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, length - 1) == 0;
}

// Takes one run, or else moves on. Returns how many pages it took.
uint64_t SharedDirtyLog::take_from_word(uint64_t most_pages, bool choosy, peer::Chunk& chunk) {
  const size_t index = to_visit_.front().first;
  uint64_t& word = round_[index];
  const uint64_t written_again = choosy ? written(index) : 0;
  pages_left_ -= std::popcount(word & written_again);
  word &= ~written_again;
  if (word == 0 || (first_pass_ && written_again != 0)) {
    if (word != 0) add_word(index, second_pass_);
    drop_first_word(to_visit_);
    return 0;
  }
  Run run = lowest_run(word);
  const bool is_left_out = layout_->is_real_guests() && is_freed({index * kWordBits + run.first, run.count});
  if (!is_left_out) run.count = std::min(run.count, pages_read_ < kPagesReadACall ? most_pages : 1);
  word &= ~mask_of(run);
  pages_left_ -= run.count;
  if (is_left_out) return 0;
  if (layout_->is_real_guests()) taken(index) |= mask_of(run);
  append({first_page_ + index * kWordBits + run.first, run.count}, chunk);
  return run.count;
}

void JoinedDirtyLog::begin_round() {
  own.begin_round();
  guest.begin_round();
}

void JoinedDirtyLog::take(Bytes most, peer::Chunk& chunk) {
  own.take(most, chunk);
  if (chunk.bytes() == 0) guest.take(most, chunk);
}

}  // namespace baton::hypervisor
