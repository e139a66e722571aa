// One host's half of the check.
#include "storage/folder/mount_check.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <sstream>
#include <thread>
#include <vector>

#include "base/system_error.h"
#include "storage/folder/folder.h"
#include "storage/folder/shared_files.h"

namespace baton::storage {
namespace {

namespace fs = std::filesystem;

// The race ends once the winner has changed so many times. Each change tests the loser's caches.
constexpr size_t kChangesOfWinner = 100;
constexpr Duration kLongestRest = 200ms;

class Racer {
 public:
  Racer(CheckedMount& mount, CheckSide side, Duration patience)
      : mount_(mount),
        patience_(patience),
        me_(static_cast<char>(side)),
        other_(static_cast<char>(side == CheckSide::kFirst ? CheckSide::kSecond : CheckSide::kFirst)) {}

  std::optional<MountFindings> run() {
    mount_.create(file(me_, "locked"), "");
    mount_.lock(file(me_, "locked"));
    const std::optional<std::string> identity = exchange("mount", mount_.identity());
    if (!identity) return std::nullopt;
    findings_.is_one_mount = identity == mount_.identity();
    if (!findings_.is_one_mount) {
      findings_.hidden_locks = mount_.is_locked(file(other_, "locked")) ? 0 : 1;
      findings_.refusal = mount_.refusal();
      race();
      const auto report =
          exchange("report", fmt::format("{} {} {} {} {}", findings_.stale_names, findings_.stale_contents,
                                         findings_.hidden_locks, winners_, findings_.refusal));
      if (!report) return std::nullopt;
      add(*report);
      // A race that was cut short may have missed a fault.
      if (changes_ < kChangesOfWinner && findings_.is_sound()) return std::nullopt;
    }
    take_leave();
    return findings_;
  }

 private:
  static std::string file(char side, std::string_view what) { return fmt::format("{}-{}", side, what); }
  static std::string mark(char side, size_t number) { return fmt::format("{}/{}", file(side, "marks"), number); }
  size_t wins(char side) const { return std::ranges::count(winners_, side); }

  void race() {
    std::vector<Duration> times;
    Duration rest{};
    bool other_has_reported = false;
    leave_marks();
    for (Time give_up = Time::clock::now() + patience_; changes_ < kChangesOfWinner;) {
      // This fills any cache with answers that are about to be wrong.
      mount_.read(mark(other_, wins(other_) + 2));
      mount_.read(file(other_, "growing"));
      const Time began = Time::clock::now();
      const bool won = try_next_file();
      times.push_back(Time::clock::now() - began);
      if (winners_.size() > 1 && winners_.back() != winners_[winners_.size() - 2]) {
        ++changes_;
        give_up = Time::clock::now() + patience_;
      }
      if (won) {
        // Hosts that disagree on a winner may also disagree on where the race ends. Only a file that is won after the
        // other has reported lies beyond its end: since this win, it may have won files that are yet to be tried here.
        if (other_has_reported) break;
        other_has_reported = mount_.read(file(other_, "report")).has_value();
        // A host that keeps winning rests for longer, until the other has caught up.
        rest = std::min(2 * rest + times.back() / 4, kLongestRest);
        std::this_thread::sleep_for(rest * std::uniform_real_distribution<>{}(random_));
        leave_marks();
      } else {
        rest = {};
        look_for_marks();
      }
      if (Time::clock::now() > give_up) break;
    }
    std::ranges::sort(times);
    findings_.median_create = times[times.size() / 2];
  }

  // Returns whether the file holds these bytes.
  bool create(const std::string& name, const std::string& bytes) {
    if (mount_.create(name, bytes)) return true;
    const std::optional<std::string> found = mount_.read(name);
    if (!found) ++findings_.stale_names;
    return found == bytes;
  }

  bool try_next_file() {
    const bool won = create(std::to_string(winners_.size() + 1), std::string(1, me_));
    winners_ += won ? me_ : other_;
    return won;
  }

  void leave_marks() {
    mount_.create(mark(me_, wins(me_) + 1), "");
    mount_.append(file(me_, "growing"));
  }

  void look_for_marks() {
    if (!mount_.read(mark(other_, wins(other_)))) ++findings_.stale_names;
    const std::optional<std::string> grown = mount_.read(file(other_, "growing"));
    if (!grown) ++findings_.stale_names;
    if (grown && grown->size() < wins(other_)) ++findings_.stale_contents;
  }

  void add(const std::string& report) {
    size_t stale_names = 0;
    size_t stale_contents = 0;
    size_t hidden_locks = 0;
    std::string winners;
    std::istringstream words(report);
    if (!(words >> stale_names >> stale_contents >> hidden_locks >> winners)) ++findings_.stale_contents;
    if (findings_.refusal.empty()) std::getline(words >> std::ws, findings_.refusal);
    findings_.hidden_locks += hidden_locks;
    findings_.stale_names += stale_names;
    findings_.stale_contents += stale_contents;
    findings_.races = std::min(winners.size(), winners_.size());
    for (size_t i = 0; i < findings_.races; ++i) findings_.created_twice += winners[i] != winners_[i] ? 1 : 0;
  }

  // The first host removes the files once the second needs them no more, which may be before this call has returned.
  void take_leave() try {
    mount_.unlock();
    if (me_ == static_cast<char>(CheckSide::kFirst)) {
      await(file(other_, "done"));
    } else {
      mount_.create(file(me_, "done"), "");
    }
  } catch (const std::system_error&) {
    // The findings stand.
  }

  std::optional<std::string> exchange(std::string_view what, const std::string& bytes) {
    if (!create(file(me_, what), bytes)) throw std::runtime_error("a third host has joined this check");
    return await(file(other_, what));
  }

  std::optional<std::string> await(const std::string& name) {
    const Time give_up = Time::clock::now() + patience_;
    for (; Time::clock::now() < give_up; std::this_thread::sleep_for(20ms)) {
      if (std::optional<std::string> bytes = mount_.read(name)) return bytes;
    }
    return std::nullopt;
  }

  CheckedMount& mount_;
  const Duration patience_;
  const char me_;
  const char other_;
  // Who won each file, as this host was told.
  std::string winners_;
  size_t changes_ = 0;
  MountFindings findings_;
  std::minstd_rand random_{std::random_device{}()};
};

class RealMount final : public CheckedMount {
 public:
  explicit RealMount(const fs::path& path) : path_(path), folder_(path) {}

  std::string identity() const override {
    std::string boot;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
    struct stat status = {};
    if (::stat(path_.c_str(), &status) != 0) throw_system_error("cannot look at " + path_.string());
    return fmt::format("{} {}", boot, status.st_dev);
  }
  std::optional<std::string> read(const std::string& name) override { return folder_.read(name); }
  bool create(const std::string& name, const std::string& bytes) override {
    try {
      return folder_.create(name, bytes);
    } catch (const std::system_error& error) {
      // The name is taken, and yet the mount finds no such file.
      if (error.code() == std::errc::file_exists) return false;
      throw;
    }
  }
  void append(const std::string& name) override {
    const fs::path path = path_ / name;
    // This gives it the folder's permissions.
    if (!std::exchange(has_appended_, true)) folder_.create(name, "");
    const Descriptor file{::open(path.c_str(), O_WRONLY | O_APPEND | O_NOFOLLOW | O_CLOEXEC)};
    if (!file || ::write(file.get(), "+", 1) != 1 || ::fsync(file.get()) != 0) {
      throw_system_error("cannot write " + path.string());
    }
  }

  void lock(const std::string& name) override {
    locked_ = open(name);
    if (!lock_as_qemu_does(locked_)) throw_system_error("cannot lock " + (path_ / name).string());
  }
  // NFS renames a file that is removed while it is open.
  void unlock() override { locked_ = {}; }
  bool is_locked(const std::string& name) override {
    forget_absent_names_beside(path_ / name);
    return is_locked_by_a_writer(open(name)).value_or(false);
  }
  std::string refusal() const override { return folder_.mount_refusal(); }

 private:
  Descriptor open(const std::string& name) const {
    return Descriptor{::open((path_ / name).c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC)};
  }

  const fs::path path_;
  const Folder folder_;
  Descriptor locked_;
  bool has_appended_ = false;
};

}  // namespace

std::optional<MountFindings> check_mount(CheckedMount& mount, CheckSide side, Duration patience) {
  return Racer(mount, side, patience).run();
}

std::optional<MountFindings> check_mount(const fs::path& folder, CheckSide side, Duration patience) {
  RealMount mount(folder);
  std::optional<MountFindings> findings = check_mount(mount, side, patience);
  mount.unlock();
  // The other host may still be removing a temporary file of its own.
  std::error_code error;
  for (int tries = 0; side == CheckSide::kFirst && tries < 3; ++tries) fs::remove_all(folder, error);
  return findings;
}

}  // namespace baton::storage
