// Works out each call from what is wanted by then. A search goes before everything else.
#include "simulation/journal/journal.h"

#include <stdexcept>

#include "storage/paths.h"

namespace baton::journal {
namespace {

using Status = storage::Result::Status;

// A start that fails is reported, and may be tried on another host. A guest that runs tries for ever.
constexpr int kMostFailuresToStart = 8;
// A guest whose search took more calls begins a journal at once, so that its next search ends there.
constexpr int kLongSearch = 32;

}  // namespace

Journal::Journal(Paths paths, MakeEntry make_entry, Bytes part_size)
    : paths_(std::move(paths)), make_entry_(std::move(make_entry)), part_size_(part_size) {}

// Even a first boot searches, since a store that was restored may not know that the VM has run.
void Journal::recover(const vm::Start& start) {
  claim_ = start.claim();
  old_journal_ = start.old_journal();
  const auto only_journal = start.journal_chosen() ? std::optional{paths_.number} : std::nullopt;
  if (search_.emplace(paths_, 0, claim_, only_journal).finished()) finish_search();
}

std::string Journal::arrive() {
  return to_bytes(arrival_.emplace(make_entry(std::nullopt)));
}

Entry Journal::make_entry(std::optional<uint64_t> from) const {
  Entry entry = make_entry_(from);
  entry.set_journal(paths_.number);
  return entry;
}

void Journal::on_claimed(const vm::Claimed& claimed) {
  if (std::exchange(has_new_agent_, false)) {
    unchecked_ = Step::kSeeClaim;
    // An empty storage gives out the same number again.
    if (claimed.number() == claim_) ask();
  }
  if (claimed.number() == claim_) return;
  const uint64_t last = std::exchange(claim_, claimed.number());
  if (claim_ < last) {
    // The storage was replaced, and no search would reach the journal that it has.
    excluded_by_ = part_ = 0;
    replaced_.clear();
    gap_after_ = claim_;
  } else if (last == 0 && arrival_ && claimed.holds_arrival()) {
    durable_ = std::exchange(arrival_, std::nullopt)->to();
  } else if (claim_ != last + 1 && !gap_after_) {
    gap_after_ = last;
  }
}

// Its destination's arrival would hide whatever the search is about to find.
std::string Journal::doubt() const {
  return gap_after_ || search_ ? "the VM has yet to see on its storage that no other copy is newer" : "";
}

std::string Journal::obstacle() const {
  if (!error_.empty()) return error_;
  return claim_ == 0 || excluded_by_ > claim_ ? "its host has yet to give it the newest claim" : "it does not answer";
}

Time Journal::next_call_at() const {
  // A guest that has arrived has no place to write until it is claimed. One that recovers has no state yet.
  if (claim_ == 0 || recovered_) return kNever;
  const bool has_work = gap_after_ || search_ || round_ || wants_round() || !needless_.empty();
  return has_work && calling_ == Step::kNone ? retry_at_ : kNever;
}

std::optional<Call> Journal::take_call(Time now) {
  if (now < next_call_at()) return std::nullopt;
  if (gap_after_ && !search_) search_gap();
  if (search_ && search_->finished()) finish_search();
  if (search_) {
    calling_ = Step::kSearch;
    return search_->next_call();
  }
  if (!needless_.empty()) {
    calling_ = Step::kMakeEmpty;
    return Call{Call::Kind::kMakeEmpty, std::exchange(needless_, {})};
  }
  if (unchecked_ != Step::kNone) return check_storage();
  if (!round_) begin_round();
  calling_ = round_->write ? Step::kWrite : Step::kLook;
  if (round_->write) return round_->write;
  round_->looked_for = claim_ + 1;
  return Call{Call::Kind::kRead, paths_.claim(round_->looked_for)};
}

void Journal::on_result(storage::Result result, Time now) {
  const Step step = std::exchange(calling_, Step::kNone);
  // That only frees space, and the file may be another user's.
  if (step == Step::kMakeEmpty) return;
  const bool is_check = step == Step::kSeeClaim || step == Step::kSeeJournal;
  if (result.status == Status::kFailed) {
    if (is_check) unchecked_ = Step::kSeeClaim;
    return on_failure(result.error, now);
  }
  if (is_check) return on_checked(step, result.status == Status::kOk, now);
  failures_ = 0;
  error_.clear();
  retry_ = {};
  if (step == Step::kWrite) return round_->write.reset();
  if (step == Step::kLook) return on_look(result.status != Status::kAbsent);
  search_->on_result(std::move(result));
  if (search_->finished()) finish_search();
}

void Journal::on_failure(const std::string& error, Time now) {
  if (old_journal_ && ++failures_ == kMostFailuresToStart) {
    throw std::runtime_error("cannot read the VM's journal: " + error);
  }
  error_ = error;
  retry_.on_failure();
  retry_at_ = retry_.due(now);
}

// It leaves its journal too: one that was begun in the gap could yet appear, and would hide it.
void Journal::search_gap() {
  search_.emplace(paths_, *std::exchange(gap_after_, std::nullopt), claim_);
  round_.reset();
  if (part_ != 0) replaced_ = part_path();
  part_ = 0;
}

void Journal::finish_search() {
  const Search search = *std::exchange(search_, std::nullopt);
  if (old_journal_) return finish_recovery(search);
  const std::optional<Search::Found>& found = search.found();
  if (!found) {
    // Its own files are gone too, if the VM was deleted meanwhile.
    ask();
    return;
  }
  if (!arrival_ || !found->is_arrival || found->bytes != to_bytes(*arrival_)) {
    throw std::runtime_error("another copy has had the VM since, so this one is stale; the VM recovers from " +
                             found->path);
  }
  durable_ = std::exchange(arrival_, std::nullopt)->to();
}

void Journal::finish_recovery(const Search& search) {
  const std::optional<Search::Found>& found = search.found();
  if (search.was_deleted() && old_journal_->empty()) {
    throw std::runtime_error(
        "the VM was deleted, and its writes with it; a restore has brought back only its record, so delete that");
  }
  std::optional<Entries> stored = found ? read_part(found->bytes) : Entries{};
  if (!stored) throw std::runtime_error("the VM's journal is damaged: " + found->path + " on the guests' storage");
  if (found && !found->is_arrival) replaced_ = found->path;
  const Entries old = *std::exchange(old_journal_, std::nullopt);
  // The store's may also be longer because it is from a backup of a history that a restore has since abandoned.
  const bool carries_over = (!found || search.met_older_host()) && length_of(old) > length_of(*stored);
  recovered_ = carries_over ? old : *stored;
  if (carries_over || (found && search.met_older_host() && !old.empty()) || search.calls() > kLongSearch) ask();
}

std::string Journal::part_path() const {
  return storage::numbered(folder_, part_);
}

Call Journal::check_storage() {
  calling_ = std::exchange(unchecked_, Step::kNone);
  return {Call::Kind::kRead, calling_ == Step::kSeeClaim ? paths_.claim(claim_) : storage::numbered(folder_, 1)};
}

void Journal::on_checked(Step step, bool exists, Time now) {
  // Yet another agent has come.
  if (unchecked_ != Step::kNone) return;
  if (step == Step::kSeeJournal) {
    if (exists) return;
    part_ = 0;
    round_.reset();
    replaced_.clear();
  } else if (exists) {
    const bool creates_first_part = part_ == 1 && round_ && round_->write && round_->write->kind == Call::Kind::kCreate;
    if (part_ != 0 && !creates_first_part) unchecked_ = Step::kSeeJournal;
  } else {
    unchecked_ = step;
    on_failure("its claim is not in the --storage-dir that it started with; migrate the VM", now);
  }
}

void Journal::begin_round() {
  const bool begins_part = part_ == 0 || part_bytes_ >= part_size_;
  const Entry entry = make_entry(begins_part ? std::nullopt : std::optional{length_});
  round_ = {.ticket = asked_, .length = entry.to()};
  if (std::exchange(length_, entry.to()) == entry.to() && !begins_part) return;
  if (begins_part) {
    if (part_ == 0) {
      folder_ = paths_.journal(claim_);
    } else {
      replaced_ = part_path();
    }
    ++part_;
    part_bytes_ = {};
  }
  round_->write = {begins_part ? Call::Kind::kCreate : Call::Kind::kWrite, part_path(), to_bytes(entry),
                   part_bytes_.count()};
  part_bytes_ += Bytes{round_->write->bytes.size()};
}

// A later claim may be this process's own, which its agent is about to say.
void Journal::on_look(bool claim_exists) {
  const Round round = *std::exchange(round_, std::nullopt);
  if (claim_exists) {
    excluded_by_ = round.looked_for;
    return;
  }
  confirmed_ = round.ticket;
  durable_ = round.length;
  needless_ = std::exchange(replaced_, {});
}

}  // namespace baton::journal
