// Locks the directory, and swaps its copies by renames that survive a power cut.
#include "store/member/disk.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/log.h"
#include "base/system_error.h"
#include "security/files.h"
#include "store/checksum.h"
#include "store/member/rules.h"

namespace baton::member {

namespace fs = std::filesystem;

// etcd allocates two log segments of 64 MB each as it starts.
constexpr Bytes kRoomForLog = 128_MiB;
constexpr char kNewCluster[] = "new cluster\n";
constexpr char kDamageMark[] = "damaged";
constexpr char kDivergedMark[] = "diverged";
constexpr char kUncomparedMark[] = "uncompared";
constexpr char kUnpaddedMark[] = "unpadded";
// More than etcd applies between snapshots and keeps behind one, so that it then sends each joiner its database.
constexpr uint64_t kEntriesToForgetLog = 12'000;
// Terms and indexes never come near this.
constexpr uint64_t kLargestNumber = uint64_t{1} << 62;

namespace {

void sync_path(const fs::path& path) {
  if (::fsync(Descriptor{::open(path.c_str(), O_RDONLY | O_CLOEXEC)}.get()) != 0) {
    throw_system_error("cannot sync " + path.string());
  }
}

// etcd names a Raft snapshot TERM-INDEX.snap, and the database that came with one INDEX.snap.db. 0: it is neither.
uint64_t index_in_name(const fs::path& file) {
  const std::vector<std::string> parts = absl::StrSplit(file.filename().string(), absl::ByAnyChar("-."));
  const auto snap = std::ranges::find(parts, "snap");
  uint64_t index = 0;
  return snap != parts.begin() && snap != parts.end() && absl::SimpleHexAtoi(*(snap - 1), &index) ? index : 0;
}

// By their indexes.
std::map<uint64_t, fs::path> sent_databases(const fs::path& copy) {
  std::map<uint64_t, fs::path> sent;
  std::error_code missing;
  for (const fs::directory_entry& file : fs::directory_iterator{copy / "member/snap", missing}) {
    if (Disk::names_a_sent_database(file.path().filename().string())) sent[index_in_name(file)] = file;
  }
  return sent;
}

// Beside its database, a copy may have one that a leader has sent. etcd switches to that as it starts, but only if the
// log has got that far, and its own database has not.
Findings check_copy(const fs::path& copy, bool whole_log = false, const std::string& reference_key = "") {
  if (fs::exists(copy / kDamageMark)) return {copy.string() + " has other keys or values than the rest of the store"};
  const LogSummary summary = summarize_log(copy);
  const std::deque<raftpb::Entry> log = read_entries(copy);
  const uint64_t through = whole_log ? summary.last.index : summary.commit_index;
  Findings found =
      check_against_log(copy / "member/snap/db", Erasures{copy}, log, summary.last.index, through, reference_key);
  const uint64_t applied = found.applied_index;
  for (const auto& [index, file] : sent_databases(copy)) {
    if (!found.damage.empty() || index <= applied) continue;
    Findings sent = check_against_log(file, Erasures{copy}, log, UINT64_MAX, through, reference_key);
    const bool will_switch = index <= summary.last.index && sent.applied_index > found.applied_index;
    if (!sent.damage.empty() || will_switch) found = std::move(sent);
  }
  // A leader may have replaced the entries that this log does not know to be committed.
  found.keys.current_through = std::min(found.keys.current_through, std::max(through, found.applied_index));
  if (!found.keys.before_log) found.keys.before_log = summary.last;
  found.log_is_garbled = summary.is_garbled;
  if (!summary.is_cut) return found;
  return {.damage = copy.string() + " has a record in its log that has gone bad",
          .log_is_cut = true,
          .only_log_is_damaged = found.damage.empty() || found.only_log_is_damaged};
}

bool is_uncompared(const fs::path& copy) {
  if (!fs::exists(copy / kUncomparedMark)) return false;
  // A database that was built from the whole log owes nothing to the leader's.
  const std::deque<raftpb::Entry> log = read_entries(copy);
  return log.empty() || log.front().index() > 1;
}

// That of the log which an uncompared copy has replaced. The mark is empty if 0.3.0 or earlier made it.
LogEnd replaced_log_end(const fs::path& copy) {
  const std::string stored = security::read_file(copy / kUncomparedMark);
  LogEnd end;
  const bool sound = store::checksum_in(kUncomparedMark, stored) == store::Checksum::kRight &&
                     end.ParseFromString(store::without_checksum(kUncomparedMark, stored));
  return sound ? end : LogEnd{};
}

bool has_refused_puts(const fs::path& copy) {
  return may_replay_refused_puts(copy / "member/snap/db", read_entries(copy));
}

}  // namespace

Disk::Disk(const fs::path& directory, std::string reference_key)
    : directory_(fs::absolute(directory)), reference_key_(std::move(reference_key)) {
  fs::create_directories(directory_);
  lock_ = Descriptor{::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  const Time give_up_at = std::chrono::steady_clock::now() + 10s;
  while (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK || std::chrono::steady_clock::now() > give_up_at) {
      throw_system_error("cannot lock " + directory_.string() + " (is another baton-store using it?)");
    }
    std::this_thread::sleep_for(10ms);
  }
}

std::string Disk::cluster_id() const {
  return fs::exists(id_file()) ? std::string{absl::StripAsciiWhitespace(security::read_file(id_file()))} : "";
}

bool Disk::is_for_new_cluster() const {
  return founding_allowed() && security::read_file(permit()) == kNewCluster;
}

std::optional<uint64_t> Disk::read_number(const fs::path& file) {
  uint64_t number = 0;
  const bool sound = fs::exists(file) && absl::SimpleAtoi(security::read_file(file), &number);
  return sound && number < kLargestNumber ? std::optional{number} : std::nullopt;
}

uint32_t Disk::member_count() const {
  return static_cast<uint32_t>(read_number(count_file()).value_or(0));
}

LogSummary Disk::log_of(const fs::path& copy) const {
  LogSummary summary = summarize_log(copy);
  summary.commit_index = std::min(summary.commit_index, read_number(commit_file()).value_or(summary.commit_index));
  return summary;
}

LogSummary Disk::log() const {
  return std::ranges::max(log_of(kept()), log_of(live()), {}, &LogSummary::last);
}

bool Disk::is_in_force(const fs::path& mark) const {
  if (!fs::exists(mark)) return false;
  const std::optional<uint64_t> complete_at = read_number(mark);
  return !complete_at || log().last.index < *complete_at;
}

std::set<uint64_t> Disk::replaced_terms() const {
  std::set<uint64_t> terms;
  const std::string text = fs::exists(replaced_file()) ? security::read_file(replaced_file()) : "";
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    if (uint64_t term = 0; absl::SimpleAtoi(line, &term)) terms.insert(term);
  }
  return terms;
}

Findings Disk::check(bool whole_log) const {
  const Position of_kept = summarize_log(kept()).last;
  const LogSummary of_live = summarize_log(live());
  Findings found;
  const fs::path better = of_live.last > of_kept ? live() : kept();
  if (const Position last = std::max(of_live.last, of_kept); last != Position{}) {
    found = check_copy(better, whole_log, reference_key_);
    found.log_end.set_term(last.term);
    found.log_end.set_index(last.index);
    if (is_uncompared(better)) found.log_end = replaced_log_end(better);
  }
  found.log_is_cut |= of_live.is_cut;
  found.log_is_garbled |= of_live.is_garbled || is_in_force(garbled_mark());
  return found;
}

fs::path Disk::better_copy() const {
  return summarize_log(live()).last > summarize_log(kept()).last ? live() : kept();
}

bool Disk::uncompared() const {
  return is_uncompared(better_copy());
}

KeyDigests Disk::live_keys() const {
  KeyDigests keys = check_against_log(live_database(), Erasures{live()}, read_entries(live()), UINT64_MAX).keys;
  if (!keys.before_log) keys.before_log = summarize_log(live()).last;
  return keys;
}

void Disk::set_cluster_id(const std::string& id) {
  if (id != cluster_id()) write(id_file(), id + "\n");
}

void Disk::set_member_count(uint32_t count) {
  if (count != member_count()) write(count_file(), absl::StrCat(count, "\n"));
}

void Disk::allow_founding(bool for_new_cluster) {
  write(permit(), for_new_cluster ? kNewCluster : "");
}

void Disk::end_founding() {
  remove(permit());
}

void Disk::set_founding_term(uint64_t term) {
  write(term_file(), absl::StrCat(term, "\n"));
}

void Disk::add_replaced_terms(std::set<uint64_t> terms) {
  const std::set<uint64_t> known = replaced_terms();
  terms.insert(known.begin(), known.end());
  if (terms != known) write(replaced_file(), absl::StrJoin(terms, "\n") + "\n");
}

void Disk::unsettle() {
  if (!read_number(commit_file())) write(commit_file(), absl::StrCat(log().commit_index, "\n"));
}

void Disk::settle() {
  remove(commit_file());
  end_founding();
}

void Disk::check_writable(Bytes database) {
  const Bytes needed = kRoomForLog + database;
  if (Bytes{fs::space(directory_).available} < needed) {
    fs::remove_all(discarded());
    if (fs::exists(kept())) set_aside();
  }
  if (const Bytes available{fs::space(directory_).available}; available < needed) {
    throw std::system_error(
        ENOSPC, std::generic_category(),
        directory_.string() + " needs " + to_string(needed) + " free, and has " + to_string(available));
  }
  write(directory_ / "write-test", "ok\n");
  fs::remove(directory_ / "write-test");
}

void Disk::set_aside() {
  if (!fs::exists(live())) return;
  if (fs::exists(kept())) {
    if (summarize_log(live()).last <= summarize_log(kept()).last) return discard(live());
    if (const Findings found = check_copy(live()); !found.damage.empty() && !found.only_log_is_damaged) {
      // The kept copy may have the only sound version of a value. But it lacks what the live one has acknowledged.
      write(incomplete_mark(), "");
      return discard(live());
    }
  }
  retire_kept();
  rename(live(), kept());
}

void Disk::begin_joining(uint64_t term, bool log_is_cut) {
  const Position last = log().last;
  // A copy from an abandoned branch would pass for the better one, though only the new one gets confirmed writes.
  const bool abandoned = branch_of(last.term) > branch_of(term);
  if (last == Position{} || incomplete() || log_is_cut || abandoned) {
    write(incomplete_mark(), "");
  } else {
    remove(incomplete_mark());
  }
  if (summarize_log(live()).is_garbled || summarize_log(kept()).is_garbled || is_in_force(garbled_mark())) {
    write(garbled_mark(), "");
  } else {
    remove(garbled_mark());
  }
  set_aside();
  if (abandoned) {
    end_founding();
    retire_kept();
    write(commit_file(), "0\n");
  }
  if (branch_of(founding_term()) != branch_of(term)) set_founding_term(term);
}

void Disk::complete_at(uint64_t index) {
  for (const fs::path& mark : {incomplete_mark(), garbled_mark()}) {
    if (fs::exists(mark)) write(mark, absl::StrCat(index, "\n"));
  }
}

void Disk::expect_copy(const LogEnd& replaced) {
  fs::create_directory(live());
  fs::permissions(live(), fs::perms::owner_all);
  mark(live(), kUncomparedMark, store::with_checksum(kUncomparedMark, replaced.SerializeAsString()));
}

bool Disk::expects_copy() const {
  return fs::exists(live() / kUncomparedMark);
}

uint64_t Disk::newest_snapshot() const {
  uint64_t newest = 0;
  for (const fs::directory_entry& file : fs::directory_iterator{live_database().parent_path()}) {
    newest = std::max(newest, index_in_name(file));
  }
  return newest;
}

void Disk::mark_compared() {
  if (fs::remove(live() / kUncomparedMark)) sync_path(live());
}

void Disk::mark_damaged() {
  mark(live(), kDamageMark);
}

void Disk::mark_diverged() {
  mark(better_copy(), kDivergedMark);
}

void Disk::mark(const fs::path& copy, const char* name, const std::string& contents) {
  write(copy / name, contents);
  sync_path(copy);
}

void Disk::finish_joining() {
  sync_log(live());
  mark_compared();
  retire_kept();
  remove(incomplete_mark());
  remove(garbled_mark());
}

void Disk::revive(uint64_t term) {
  // A log that is cut may only seem the shorter.
  const bool kept_is_better = fs::exists(kept()) && summarize_log(live()).last <= summarize_log(kept()).last;
  if (kept_is_better && check_copy(live()).log_is_cut) leave_for_operator(live());
  set_aside();
  const Position last = summarize_log(kept()).last;
  if (last == Position{}) return;
  // Once the loss of a log's end is accepted, the database may have entries that the log lacks. etcd would skip as many
  // new ones, and a joiner that replayed the log would lack their writes.
  if (store::limit_applied_index(kept() / "member/snap/db", last.index + 1)) mark(kept(), kUnpaddedMark);
  // If the founder makes a put that was refused, joiners must get the same keys.
  if (has_refused_puts(kept())) mark(kept(), kUnpaddedMark);
  if (fs::exists(kept() / kUnpaddedMark)) {
    pad_log(kept(), term, kEntriesToForgetLog);
    fs::remove(kept() / kUnpaddedMark);
    sync_path(kept());
  }
  commit_whole_log(kept(), term);
  // If the log has lost its end, other writes will make the revision that was counted.
  forget_key_count(kept());
  // Whatever it has is the store's from now on.
  for (const char* name : {kDamageMark, kDivergedMark}) {
    if (fs::remove(kept() / name)) sync_path(kept());
  }
  rename(kept(), live());
}

bool Disk::prepare_to_resume() {
  // First, so that the database never claims an entry that a power cut can take from the log.
  sync_log(live());
  // The leader will send another.
  const std::map<uint64_t, fs::path> sent = sent_databases(live());
  for (const auto& [index, file] : std::ranges::subrange{sent.upper_bound(log().last.index), sent.end()})
    fs::remove(file);
  return !has_refused_puts(live());
}

void Disk::retire_kept() {
  if (!fs::exists(kept())) return;
  const auto [of_kept, committed, is_cut, is_garbled] = log_of(kept());
  const Position of_live = summarize_log(live()).last;
  // A store that was founded from old disks soon has the higher term, but not the entries.
  const bool has_entries = of_kept <= of_live && committed <= of_live.index;
  const bool loss_accepted_since = of_kept != Position{} && branch_of(of_kept.term) != branch_of(of_live.term);
  if (has_entries && !loss_accepted_since && !fs::exists(kept() / kDivergedMark)) return discard(kept());
  leave_for_operator(kept());
}

void Disk::leave_for_operator(const fs::path& copy) {
  const Position last = summarize_log(copy).last;
  const fs::path saved = directory_ / absl::StrCat("diverged-", last.term, "-", last.index);
  discard(saved);
  rename(copy, saved);
  log::error(
      "this member's old copy was ahead of the store, which may have lost writes. Delete it once you have checked",
      {{"copy", saved.string()}});
}

// Half a copy must never pass for a whole one, so it loses its name first.
void Disk::discard(const fs::path& copy) {
  fs::remove_all(discarded());
  if (fs::exists(copy)) rename(copy, discarded());
  fs::remove_all(discarded());
}

void Disk::remove(const fs::path& file) {
  if (fs::remove(file)) sync();
}

void Disk::write(const fs::path& file, const std::string& contents) {
  const fs::path draft = directory_ / "draft";
  security::replace_file(draft, contents, security::kPublic);
  sync_path(draft);
  rename(draft, file);
}

void Disk::rename(const fs::path& from, const fs::path& to) {
  fs::rename(from, to);
  sync();
}

void Disk::sync() {
  if (::fsync(lock_.get()) != 0) throw_system_error("cannot sync " + directory_.string());
}

}  // namespace baton::member
