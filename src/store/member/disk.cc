// Locks the directory, and swaps its copies by renames that survive a power cut.
#include "store/member/disk.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "base/system_error.h"
#include "base/units.h"

namespace baton::member {

namespace fs = std::filesystem;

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

Position Disk::set_aside() {
  const Position of_live = last_position(live());
  const Position of_kept = last_position(kept());
  if (of_live <= of_kept) {
    fs::remove_all(live());
    return of_kept;
  }
  drop_kept();
  rename(live(), kept());
  return of_live;
}

void Disk::revive() {
  if (last_position(kept()) == Position{}) return;
  commit_whole_log(kept());
  rename(kept(), live());
}

void Disk::drop_kept() {
  // Half a copy must never pass for a whole one.
  const fs::path discarded = directory_ / "discarded";
  fs::remove_all(discarded);
  if (fs::exists(kept())) rename(kept(), discarded);
  fs::remove_all(discarded);
}

void Disk::rename(const fs::path& from, const fs::path& to) {
  fs::rename(from, to);
  if (::fsync(lock_.get()) != 0) throw_system_error("cannot sync " + to.string());
}

}  // namespace baton::member
