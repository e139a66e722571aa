// Locks the directory, and swaps its copies by renames that survive a power cut.
#include "store/member/disk.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <thread>

#include "base/log.h"
#include "base/system_error.h"
#include "security/files.h"

namespace baton::member {

namespace fs = std::filesystem;

// etcd allocates two log segments of 64 MB each as it starts.
constexpr Bytes kRoomForLog = 128_MiB;
constexpr char kNewCluster[] = "new cluster\n";

Disk::Disk(const fs::path& directory) : directory_(fs::absolute(directory)) {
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

uint32_t Disk::member_count() const {
  uint32_t count = 0;
  return fs::exists(count_file()) && absl::SimpleAtoi(security::read_file(count_file()), &count) ? count : 0;
}

LogSummary Disk::log() const {
  return std::ranges::max(summarize_log(kept()), summarize_log(live()), {}, &LogSummary::last);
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
  if (fs::remove(permit())) sync();
}

void Disk::check_writable(Bytes database) {
  const Bytes needed = kRoomForLog + database;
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
  if (fs::exists(kept()) && summarize_log(live()).last <= summarize_log(kept()).last) return discard(live());
  retire_kept();
  rename(live(), kept());
}

void Disk::revive(uint64_t term) {
  set_aside();
  if (summarize_log(kept()).last == Position{}) return;
  commit_whole_log(kept(), term);
  rename(kept(), live());
}

void Disk::retire_kept() {
  if (!fs::exists(kept())) return;
  const auto [of_kept, committed] = summarize_log(kept());
  const Position of_live = summarize_log(live()).last;
  // A store that was founded from old disks soon has the higher term, but not the entries.
  if (of_kept <= of_live && committed <= of_live.index) return discard(kept());
  const fs::path saved = directory_ / absl::StrCat("diverged-", of_kept.term, "-", of_kept.index);
  discard(saved);
  rename(kept(), saved);
  log::error(
      "this member's old copy was ahead of the store, which may have lost writes. Delete it once you have checked",
      {{"copy", saved.string()}});
}

// Half a copy must never pass for a whole one, so it loses its name first.
void Disk::discard(const fs::path& copy) {
  const fs::path discarded = directory_ / "discarded";
  fs::remove_all(discarded);
  if (fs::exists(copy)) rename(copy, discarded);
  fs::remove_all(discarded);
}

void Disk::write(const fs::path& file, const std::string& contents) {
  const fs::path draft = directory_ / "draft";
  security::replace_file(draft, contents, security::kPublic);
  if (::fsync(Descriptor{::open(draft.c_str(), O_RDONLY | O_CLOEXEC)}.get()) != 0) {
    throw_system_error("cannot sync " + draft.string());
  }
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
