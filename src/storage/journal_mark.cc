// One call at a time for each VM. Writes that come meanwhile share the next.
#include "storage/journal_mark.h"

#include "storage/claim_files.h"

namespace baton::storage {
namespace {

using Status = Result::Status;

constexpr Duration kSlowAfter = 5s;

std::string superseded_file(const VmName& vm, uint64_t lineage) {
  return fmt::format("{}/journal-{}-superseded", claims_folder(vm), lineage);
}

std::string mark_text(uint64_t length) {
  claims::JournalMark mark;
  mark.set_length(length);
  return to_text(mark);
}

}  // namespace

// An operator who accepts an old journal gives the record a new lineage, and so a new mark.
MarkFiles::MarkFiles(const VmName& vm, const cluster::VmRecord& record)
    : branch(record.journal_branch()),
      old_mark(fmt::format("{}/journal-{}-{}", claims_folder(vm), record.lineage(), record.journal())),
      superseded(superseded_file(vm, record.lineage())) {
  mark = old_mark + "-confirmed";
  branch_mark = old_mark + "-branch";
  for (const uint64_t earlier : record.backed_up().lineages()) to_supersede.push_back(superseded_file(vm, earlier));
}

void mark_for_start(Storage& storage, const MarkFiles& files, uint64_t length, Storage::Done done) {
  const Result lacks_writes{.status = Status::kOk, .number = UINT64_MAX};
  const auto on_branch = [=, &storage](const Result& result) {
    if (result.status == Status::kFailed) return done(result);
    if (result.number > files.branch) return done(lacks_writes);
    storage.extend(files.mark, length, done);
  };
  const auto on_old_mark = [=, &storage](const Result& result) {
    if (result.status == Status::kFailed) return done(result);
    claims::JournalMark old;
    if (from_text(result.content, old) && old.length() > length) return done(lacks_writes);
    // An empty journal is the beginning of every branch.
    if (length == 0) return storage.extend(files.mark, length, done);
    storage.extend(files.branch_mark, files.branch, on_branch);
  };
  storage.read(files.superseded, [=, &storage](const Result& result) {
    if (result.status == Status::kFailed) return done(result);
    if (result.status == Status::kOk) return done(lacks_writes);
    storage.read(files.old_mark, on_old_mark);
  });
}

void JournalMark::aim_at(MarkFiles files, uint64_t length) {
  files_.branch = files.branch;
  if (files.mark != files_.mark) {
    files_ = std::move(files);
    marked_ = marked_branch_ = 0;
  }
  wanted_ = length;
}

void JournalMark::abandon() {
  wanted_ = 0;
}

Time JournalMark::advance(Time now) {
  if (is_reached()) {
    slow_at_ = kNever;
    retry_ = {};
    obstacle_.Clear();
    return kNever;
  }
  slow_at_ = std::min(slow_at_, now + kSlowAfter);
  if (now >= slow_at_ && obstacle_.why().empty())
    obstacle_ = storage_obstacle(fmt::format("it does not answer host {}", registry_.host().value));
  if (!calling_) {
    if (const Time due = retry_.due(now); now < due) return due;
    call();
  }
  return now < slow_at_ ? slow_at_ : kNever;
}

void JournalMark::call() {
  calling_ = true;
  auto done = lifetime_.guard([this, asked = next_file()](const Result& result) {
    calling_ = false;
    if (asked == next_file()) on_answer(result);
    // The agent may destroy this object, so it is given a copy of the name.
    registry_.listener().on_claim_news(VmName{vm_.value});
  });
  if (!files_.to_supersede.empty()) return registry_.storage().create(next_file(), mark_text(wanted_), std::move(done));
  registry_.storage().extend(next_file(), has_branch() ? wanted_ : files_.branch, std::move(done));
}

void JournalMark::on_answer(const Result& result) {
  if (result.status == Status::kFailed) {
    obstacle_ = storage_obstacle(result.error);
    retry_.on_failure();
  } else if (files_.to_supersede.empty()) {
    (has_branch() ? marked_ : marked_branch_) = result.number;
  } else {
    files_.to_supersede.pop_back();
  }
}

}  // namespace baton::storage
