// Writes the marks in turn, one at a time, so that a mount which hangs takes only one of the agent's calls.
#include "storage/journal_marks.h"

#include "storage/claim_files.h"

namespace baton::storage {
namespace {

// Enough for any length.
constexpr size_t kMarkSize = 32;

}  // namespace

void JournalMarks::set(const std::string& file, uint64_t length) {
  unwritten_[file] = std::max(unwritten_[file], length);
  write_next();
}

void JournalMarks::write_next() {
  if (writing_ || unwritten_.empty()) return;
  auto next = unwritten_.upper_bound(last_file_);
  if (next == unwritten_.end()) next = unwritten_.begin();
  last_file_ = next->first;
  claims::JournalMark mark;
  mark.set_length(next->second);
  std::string text = to_text(mark);
  text.resize(kMarkSize, ' ');
  writing_ = true;
  const auto on_written = [this, next, length = mark.length()](const Result& result) {
    writing_ = false;
    if (result.status != Result::Status::kOk) return;
    if (next->second == length) unwritten_.erase(next);
    write_next();
  };
  storage_.overwrite(last_file_, std::move(text), lifetime_.guard(on_written));
}

}  // namespace baton::storage
