// Which storage a host has, and how often it asks that anything.
#include <gmock/gmock.h>

#include "tests/storage/scripted_host.h"

namespace baton::storage {
namespace {

using testing::HasSubstr;

class MountTest : public testing::Test {
 protected:
  void pass(
      ScriptedHost& host, Duration time, const std::function<void()>& also = [] {}) {
    for (const Time until = now + time; now < until; now += 10ms) {
      do {
        host.registry().advance(now);
        also();
      } while (host.answer_one());
    }
  }

  MemoryStorage::Files files{{kClusterIdFile, ""}};
  Time now = Time{} + 1h;
};

TEST_F(MountTest, HostsThatRaceToNameAStorageAgree) {
  ScriptedHost a{files, {.name = "a"}};
  ScriptedHost b{files, {.name = "b"}};
  files.erase(kStorageIdFile);
  for (ScriptedHost* host : {&a, &b}) host->registry().mount().look_again();
  for (int step = 0; step < 100; ++step, now += 10ms) {
    for (ScriptedHost* host : {&a, &b}) {
      host->registry().advance(now);
      host->answer_one();
    }
  }
  for (ScriptedHost* host : {&a, &b}) EXPECT_EQ(host->registry().mount().found()->id() + "\n", files[kStorageIdFile]);
}

TEST_F(MountTest, AnotherStorageThanTheRecordsIsNotUsedUntilTheRecordHasIt) {
  files[kStorageIdFile] = "first\n";
  ScriptedHost host{files, {.name = "a"}};
  Mount& mount = host.registry().mount();
  mount.set_recorded("first");
  files[kStorageIdFile] = "second\n";
  mount.look_again();
  pass(host, 1s);
  EXPECT_FALSE(mount.is_usable() || mount.is_replaced());
  EXPECT_THAT(host.registry().error(), HasSubstr("is storage second, but this host's VMs are on storage first"));
  mount.set_recorded("second");
  EXPECT_TRUE(mount.is_replaced());
}

TEST_F(MountTest, TheRightStorageIsFoundAgainWithFewCalls) {
  files[kStorageIdFile] = "first";
  ScriptedHost host{files, {.name = "a"}};
  host.registry().mount().set_recorded("first");
  files[kStorageIdFile] = "second";
  host.registry().mount().look_again();
  pass(host, 60s);
  EXPECT_LT(host.calls, 100);
  files[kStorageIdFile] = "first";
  pass(host, 5s);
  EXPECT_TRUE(host.registry().mount().is_usable());
  EXPECT_EQ(host.registry().error(), "");

  const size_t before = host.calls;
  pass(host, 60s);
  EXPECT_EQ(host.calls, before);
}

TEST_F(MountTest, AUsedFolderWithNoIdGetsTheRecordedOneAndANewFolderDoesNot) {
  files[kStorageIdFile] = "first";
  ScriptedHost host{files, {.name = "a"}};
  host.registry().mount().set_recorded("first");
  const auto id_that_it_gives = [&] {
    files.erase(kStorageIdFile);
    host.registry().mount().look_again();
    pass(host, 1s);
    return files[kStorageIdFile];
  };
  EXPECT_EQ(id_that_it_gives(), "first\n");
  files = {{kClusterIdFile, ""}};
  EXPECT_NE(id_that_it_gives(), "first\n");
}

TEST_F(MountTest, AFolderThatLacksTheRunsRegistrationHasReplacedItsStorage) {
  ScriptedHost host{files, {.name = "a"}};
  Mount& mount = host.registry().mount();
  mount.look_again();
  pass(host, 1s);
  EXPECT_TRUE(mount.is_usable());
  files.erase("hosts/a/1");
  mount.look_again();
  pass(host, 1s);
  EXPECT_TRUE(mount.is_replaced());
}

TEST_F(MountTest, ADamagedIdIsNamed) {
  files[kStorageIdFile] = "";
  ScriptedHost host{files, {.name = "a"}};
  EXPECT_FALSE(host.registry().registered());
  EXPECT_THAT(host.registry().error(), HasSubstr("storage-id in --storage-dir is damaged"));
}

TEST_F(MountTest, AHostTimesItsStorageOnceForAllItsVms) {
  ScriptedHost host{files, {.name = "a"}};
  PauseTimer& timer = host.registry().pause_timer();
  const size_t before = host.calls;
  pass(host, 10s, [&] {
    for (int vm = 0; vm < 50; ++vm) timer.ask(now, VmName{std::to_string(vm)}, Time::min());
  });
  EXPECT_EQ(host.calls - before, 10);
  EXPECT_TRUE(timer.latest(now));
  EXPECT_FALSE(timer.latest(now + 2s));
}

TEST_F(MountTest, ASlowStorageIsTimedLessOftenAndOneThatHangsHasNoTiming) {
  ScriptedHost host{files, {.name = "a"}};
  PauseTimer& timer = host.registry().pause_timer();
  const auto ask = [&] { timer.ask(now, VmName{"db"}, Time::min()); };
  host.hung = true;
  pass(host, 6s, ask);
  EXPECT_FALSE(timer.latest(now));
  EXPECT_THAT(timer.trouble(now), HasSubstr("does not answer"));
  host.hung = false;
  const size_t before = host.calls;
  pass(host, 3s, ask);
  EXPECT_EQ(timer.latest(now)->claim, 6s);
  EXPECT_EQ(host.calls, before);
}

}  // namespace
}  // namespace baton::storage
