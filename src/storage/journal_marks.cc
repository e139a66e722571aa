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
  writing_ = true;
  late_ ? write_unless_passed(next) : write(next);
}

void JournalMarks::write_unless_passed(Marks::iterator next) {
  const auto on_read = [this, next](const Result& result) {
    if (result.status == Result::Status::kFailed) return on_done(next, std::nullopt);
    claims::JournalMark mark;
    from_text(result.content, mark) && mark.length() > next->second ? on_done(next, mark.length()) : write(next);
  };
  storage_.read(next->first, lifetime_.guard(on_read));
}

void JournalMarks::write(Marks::iterator next) {
  claims::JournalMark mark;
  mark.set_length(next->second);
  std::string text = to_text(mark);
  text.resize(kMarkSize, ' ');
  const auto on_written = [this, next, length = mark.length()](const Result& result) {
    on_done(next, result.status == Result::Status::kOk ? std::optional{length} : std::nullopt);
  };
  storage_.overwrite(next->first, std::move(text), lifetime_.guard(on_written));
}

void JournalMarks::on_done(Marks::iterator next, std::optional<uint64_t> stored) {
  writing_ = false;
  if (stored && next->second <= *stored) unwritten_.erase(next);
  late_ = !stored || (late_ && !unwritten_.empty());
  if (stored) write_next();
}

}  // namespace baton::storage
