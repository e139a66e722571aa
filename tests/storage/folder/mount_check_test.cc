// The check of two mounts, on a storage in memory that breaks one assumption at a time.
#include "storage/folder/mount_check.h"

#include <gtest/gtest.h>

#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>

namespace baton::storage {
namespace {

enum class Flaw {
  kNone,
  kReplacesSomeFiles,
  kCachesAbsence,
  kCachesAbsenceUntilItWrites,
  kCachesContents,
  kKeepsItsLocks,
  kIsRefused
};

struct Server {
  std::mutex mutex;
  std::map<std::string, std::string> files;
  std::set<std::string> locked;
};

// A cached answer is used a few more times, and then expires.
class FakeMount : public CheckedMount {
 public:
  FakeMount(Server& server, std::string identity, Flaw flaw)
      : server_(server), identity_(std::move(identity)), flaw_(flaw) {}

  std::string identity() const override { return identity_; }

  std::optional<std::string> read(const std::string& name) override {
    if (cache_.contains(name) && ++hits_[name] % 5 != 0) return cache_[name];
    cache_.erase(name);
    const std::scoped_lock lock(server_.mutex);
    const auto file = server_.files.find(name);
    auto answer = file == server_.files.end() ? std::nullopt : std::optional(file->second);
    if (flaw_ == (answer ? Flaw::kCachesContents : Flaw::kCachesAbsence)) cache_[name] = answer;
    if (flaw_ == Flaw::kCachesAbsenceUntilItWrites && !answer) cache_[name] = answer;
    return answer;
  }

  bool create(const std::string& name, const std::string& bytes) override {
    std::this_thread::sleep_for(200us);
    // As NFS does.
    const auto is_beside = [&](const auto& entry) { return folder_of(entry.first) == folder_of(name); };
    if (flaw_ == Flaw::kCachesAbsenceUntilItWrites) std::erase_if(cache_, is_beside);
    const std::scoped_lock lock(server_.mutex);
    if (flaw_ == Flaw::kReplacesSomeFiles && server_.files.contains(name) && ++hits_[""] % 5 == 0)
      server_.files.erase(name);
    return server_.files.emplace(name, bytes).second;
  }

  void append(const std::string& name) override {
    const std::scoped_lock lock(server_.mutex);
    server_.files[name] += '+';
  }

  void lock(const std::string& name) override {
    const std::scoped_lock lock(server_.mutex);
    if (flaw_ != Flaw::kKeepsItsLocks) server_.locked.insert(name);
  }
  void unlock() override {}
  bool is_locked(const std::string& name) override {
    const std::scoped_lock lock(server_.mutex);
    return server_.locked.contains(name);
  }
  std::string refusal() const override { return flaw_ == Flaw::kIsRefused ? "it is soft" : ""; }

 private:
  static std::filesystem::path folder_of(const std::filesystem::path& name) { return name.parent_path(); }

  Server& server_;
  const std::string identity_;
  const Flaw flaw_;
  std::map<std::string, std::optional<std::string>> cache_;
  std::map<std::string, int> hits_;
};

// A sound mount of the second host. It lets the first win file 1, and so the last file. After each win of its own, it
// hangs until the first has won two more files or has reported.
class HangingMount final : public FakeMount {
 public:
  explicit HangingMount(Server& server) : FakeMount(server, "second", Flaw::kNone) {}

  bool create(const std::string& name, const std::string& bytes) override {
    if (name == "1") await("1");
    const bool won = FakeMount::create(name, bytes);
    if (won && bytes == "b") await(std::to_string(std::stoi(name) + 2));
    return won;
  }

 private:
  void await(const std::string& name) {
    while (!read(name) && !read("a-report")) std::this_thread::sleep_for(200us);
  }
};

// Returns what the first host is told.
MountFindings check(Server& server, CheckedMount& second) {
  FakeMount first(server, "first", Flaw::kNone);
  auto theirs = std::async(std::launch::async, [&] { return check_mount(second, CheckSide::kSecond, 1min).value(); });
  MountFindings ours = check_mount(first, CheckSide::kFirst, 1min).value();
  EXPECT_EQ(theirs.get().is_sound(), ours.is_sound());
  return ours;
}

// Only the second mount has the flaw.
MountFindings check(Flaw flaw, const std::string& second_identity = "second") {
  Server server;
  FakeMount second(server, second_identity, flaw);
  return check(server, second);
}

TEST(MountCheck, PassesSoundMounts) {
  const MountFindings found = check(Flaw::kNone);
  EXPECT_TRUE(found.is_sound());
  EXPECT_GT(found.races, 100u);
}

TEST(MountCheck, PassesAHostThatIsOvertakenAtTheEnd) {
  Server server;
  HangingMount second(server);
  EXPECT_TRUE(check(server, second).is_sound());
}

TEST(MountCheck, FindsANameThatIsCreatedTwice) {
  EXPECT_GT(check(Flaw::kReplacesSomeFiles).created_twice, 0u);
}

TEST(MountCheck, FindsACacheOfAbsentNames) {
  EXPECT_GT(check(Flaw::kCachesAbsence).stale_names, 0u);
}

TEST(MountCheck, FindsACacheOfAbsentNamesThatAHostsOwnWritesRefresh) {
  EXPECT_GT(check(Flaw::kCachesAbsenceUntilItWrites).stale_names, 0u);
}

TEST(MountCheck, FindsALockThatTheOtherHostCannotSee) {
  const MountFindings found = check(Flaw::kKeepsItsLocks);
  EXPECT_EQ(found.hidden_locks, 1u);
  EXPECT_FALSE(found.is_sound());
}

TEST(MountCheck, FailsAMountThatTheOtherHostsAgentWouldRefuse) {
  const MountFindings found = check(Flaw::kIsRefused);
  EXPECT_EQ(found.refusal, "it is soft");
  EXPECT_FALSE(found.is_sound());
}

TEST(MountCheck, FindsACacheOfContents) {
  EXPECT_GT(check(Flaw::kCachesContents).stale_contents, 0u);
}

TEST(MountCheck, DoesNotPassOneMountForTwo) {
  EXPECT_FALSE(check(Flaw::kNone, "first").is_sound());
}

TEST(MountCheck, SaysNothingWithoutTheOtherHost) {
  Server server;
  FakeMount alone(server, "first", Flaw::kNone);
  EXPECT_FALSE(check_mount(alone, CheckSide::kFirst, 50ms));
}

}  // namespace
}  // namespace baton::storage
