// The storage in a real folder, through real baton-disk processes.
#include "storage/folder/folder_storage.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
#include <fstream>
#include <future>

#include "storage/folder/folder.h"
#include "storage/folder/shared_files.h"
#include "tests/support/scratch.h"

namespace baton::storage {
namespace {

namespace fs = std::filesystem;
using ::testing::FieldsAre;
using ::testing::HasSubstr;
using enum Result::Status;

class FolderStorageTest : public ::testing::Test {
 protected:
  FolderStorageTest() {
    mount("ours");
    storage_.set_cluster(ClusterId{"ours"});
  }

  void mount(const std::string& cluster) {
    fs::create_directory(root_);
    Folder(root_).assign_to(ClusterId{cluster});
  }

  FolderStorage::Post post() {
    return [this](std::function<void()> task) { boost::asio::post(io_, std::move(task)); };
  }

  Result await(const std::function<void(Storage::Done)>& call) {
    std::vector<Result> answers;
    call([&](Result result) { answers.push_back(std::move(result)); });
    EXPECT_TRUE(answers.empty());
    while (answers.empty()) io_.run_one();
    return answers.front();
  }
  Result create(const std::string& path, const std::string& content = "") {
    return await(std::bind_front(&Storage::create, &storage_, path, content));
  }
  Result extend(uint64_t size) { return await(std::bind_front(&Storage::extend, &storage_, "vms/db/mark", size)); }
  Result read(const std::string& path) { return await(std::bind_front(&Storage::read, &storage_, path)); }
  Result read_newest(const std::string& folder, uint64_t known = 0) {
    return await(std::bind_front(&Storage::read_newest, &storage_, folder, known));
  }

  const testing::Scratch scratch_;
  const fs::path root_ = scratch_.path() / "storage";
  boost::asio::io_context io_;
  const boost::asio::io_context::work work_{io_};
  FolderStorage storage_{root_, post()};
};

TEST_F(FolderStorageTest, CreatesAFileOnceAndLeavesNoDraft) {
  const std::string content("a\0b", 3);
  EXPECT_EQ(read("vms/db/1").status, kAbsent);
  EXPECT_EQ(create("vms/db/1", content).status, kOk);
  EXPECT_EQ(create("vms/db/1", "other").status, kExists);
  EXPECT_THAT(read("vms/db/1"), FieldsAre(kOk, 0, content, ""));
  EXPECT_EQ(std::distance(fs::directory_iterator(root_ / "vms/db"), {}), 1);
}

TEST_F(FolderStorageTest, ExtendsAFileAndNeverShortensIt) {
  EXPECT_THAT(extend(0), FieldsAre(kOk, 0, "", ""));
  EXPECT_FALSE(fs::exists(root_ / "vms/db/mark"));
  EXPECT_THAT(extend(5000), FieldsAre(kOk, 5000, "", ""));
  EXPECT_EQ(extend(7).number, 5000);
  EXPECT_EQ(extend(0).number, 5000);
  EXPECT_EQ(fs::file_size(root_ / "vms/db/mark"), 5000);
}

TEST_F(FolderStorageTest, TheLongestOfManyExtensionsAtOnceStands) {
  constexpr uint64_t kCalls = 50;
  uint64_t answers = 0;
  for (uint64_t size = kCalls; size > 0; --size) {
    storage_.extend("vms/db/mark", size, [&, size](const Result& result) {
      EXPECT_GE(result.number, size) << result.error;
      ++answers;
    });
  }
  while (answers < kCalls) io_.run_one();
  EXPECT_EQ(fs::file_size(root_ / "vms/db/mark"), kCalls);
}

TEST_F(FolderStorageTest, EachRaceHasOneWinner) {
  constexpr int kFiles = 40;
  constexpr int kRivals = 5;
  std::multimap<std::string, std::string> winners;
  int answers = 0;
  for (int i = 0; i < kFiles * kRivals; ++i) {
    const std::string path = "vms/" + std::to_string(i / kRivals) + "/1";
    storage_.create(path, std::to_string(i), [&, i, path](const Result& result) {
      EXPECT_NE(result.status, kFailed) << result.error;
      if (result.status == kOk) winners.emplace(path, std::to_string(i));
      ++answers;
    });
  }
  while (answers < kFiles * kRivals) io_.run_one();
  EXPECT_EQ(std::ssize(winners), kFiles);
  for (const auto& [path, content] : winners) EXPECT_EQ(read(path).content, content);
}

TEST_F(FolderStorageTest, FindsTheNewestFromAnyThatIsKnown) {
  EXPECT_EQ(read_newest("vms/db").status, kAbsent);
  create("vms/db/ended-a-1");
  EXPECT_EQ(read_newest("vms/db").status, kAbsent);
  for (uint64_t last = 1; last < 20; ++last) {
    create("vms/db/" + std::to_string(last), std::to_string(last));
    for (uint64_t known = 0; known <= last; ++known) {
      EXPECT_THAT(read_newest("vms/db", known), FieldsAre(kOk, last, std::to_string(last), ""));
    }
  }
  EXPECT_THAT(read_newest("vms/db", 20).error, HasSubstr("has gone"));
}

TEST_F(FolderStorageTest, DeletesOnlyTheClaimsAfterASealAndShowsTheFloorToWhoeverFillsAHole) {
  const auto claim = [&](uint64_t number, const std::string& content = "claim") {
    return await(std::bind_front(&Storage::create_claim, &storage_, "vms/db/" + std::to_string(number), content));
  };
  const auto newest = [&](uint64_t known) {
    return await(std::bind_front(&Storage::read_newest_claim, &storage_, "vms/db", known)).number;
  };
  claim(1);
  claim(2, "!");
  Folder(root_).extend("vms/db/floor", 2);
  for (uint64_t number = 6; number <= 9; ++number) EXPECT_THAT(claim(number), FieldsAre(kOk, 2, "", ""));
  EXPECT_EQ(newest(0), 9);
  storage_.delete_claims_before("vms/db", 9);
  io_.run_one();
  EXPECT_EQ(std::distance(fs::directory_iterator(root_ / "vms/db"), {}), 4);

  EXPECT_THAT(claim(7), FieldsAre(kOk, 9, "", ""));
  for (const uint64_t known : {0, 2, 6, 7, 9}) EXPECT_EQ(newest(known), 9);
  // The search that an agent of 0.3.0 asks for.
  EXPECT_EQ(read_newest("vms/db").number, 2);
}

TEST_F(FolderStorageTest, AFolderThatIsMissingOrEmptyOrAnothersSaysNothingOfClaims) {
  const auto expect_failure = [&](const std::string& why) {
    for (const Result& result : {read("vms/db/1"), read_newest("vms/db"), create("vms/db/1")}) {
      EXPECT_THAT(result, FieldsAre(kFailed, 0, "", HasSubstr(why)));
    }
    EXPECT_FALSE(fs::exists(root_ / "vms"));
  };
  create("vms/db/1");
  fs::rename(root_, scratch_.path() / "away");
  expect_failure("cannot open " + root_.string());
  fs::create_directory(root_);
  expect_failure("holds no cluster's id");
  mount("theirs");
  EXPECT_EQ(read(kClusterIdFile).content, "theirs\n");
  expect_failure("is the storage of cluster 'theirs'");

  fs::remove_all(root_);
  fs::rename(scratch_.path() / "away", root_);
  EXPECT_EQ(read_newest("vms/db").status, kOk);
}

TEST_F(FolderStorageTest, AnotherStorageOfTheClusterIsNeitherReadNorWritten) {
  int changes = 0;
  create(kStorageIdFile, "second\n");
  storage_.expect("first", /*sound=*/true, [&] { ++changes; });
  for (const Result& result : {read("vms/db/1"), read_newest("vms/db"), create("vms/db/1")})
    EXPECT_THAT(result, FieldsAre(kFailed, 0, "", HasSubstr("is storage second")));
  EXPECT_EQ(changes, 3);
  EXPECT_EQ(read(kStorageIdFile).content, "second\n");
  storage_.expect("second", /*sound=*/true, [&] { ++changes; });
  EXPECT_EQ(read_newest("vms/db").status, kAbsent);
}

TEST_F(FolderStorageTest, SaysWhetherAFolderWithNoIdHasBeenUsed) {
  const auto look = std::bind_front(&Storage::look_for, &storage_, "hosts/");
  storage_.expect("first", /*sound=*/true, [] {});
  EXPECT_EQ(await(look).status, kAbsent);
  fs::create_directory(root_ / "hosts");
  EXPECT_EQ(await(look).status, kOk);
}

TEST_F(FolderStorageTest, NoCallLeadsToAClaimOnAFolderThatLacksTheRegistration) {
  create(kStorageIdFile, "first");
  int changes = 0;
  storage_.expect("first", /*sound=*/true, [&] { ++changes; });
  storage_.expect_file("hosts/a/2");
  const auto statuses = [&] {
    return std::vector{await(std::bind_front(&Storage::read_newest_claim, &storage_, "vms/db", 0)).status,
                       await(std::bind_front(&Storage::write_draft, &storage_, "vms/db/.draft-1", "", 0)).status,
                       await(std::bind_front(&Storage::create_claim, &storage_, "vms/db/1", "")).status};
  };
  EXPECT_EQ(statuses(), (std::vector{kFailed, kFailed, kFailed}));
  EXPECT_EQ(changes, 3);
  create("hosts/a/2");
  EXPECT_EQ(statuses(), (std::vector{kAbsent, kOk, kOk}));
}

TEST_F(FolderStorageTest, ADraftIsPublishedUnlessTheNameIsTaken) {
  const auto draft_and_publish = [&](const std::string& content) {
    const std::string draft = "vms/db/.draft-" + content;
    EXPECT_EQ(await(std::bind_front(&Storage::write_draft, &storage_, draft, content, 0)).status, kOk);
    return await(std::bind_front(&Storage::publish, &storage_, draft, "vms/db/1", true)).status;
  };
  EXPECT_EQ(draft_and_publish("one"), kOk);
  EXPECT_EQ(draft_and_publish("two"), kExists);
  Folder(root_).discard("vms/db/.draft-one");
  EXPECT_EQ(read("vms/db/1").content, "one");
  EXPECT_EQ(await(std::bind_front(&Storage::publish, &storage_, "vms/db/.draft-one", "vms/db/2", true)).status,
            kFailed);
}

TEST_F(FolderStorageTest, ADraftIsWrittenOnlyBesideTheFileThatIsKnownAndGoesWhenItIsPublished) {
  const auto write_draft = std::bind_front(&Storage::write_draft, &storage_, "vms/db/.draft-1", "two", 1);
  EXPECT_EQ(await(write_draft).status, kAbsent);
  create("vms/db/1", "one");
  EXPECT_THAT(await(write_draft), FieldsAre(kOk, 0, "one", ""));
  EXPECT_EQ(await(std::bind_front(&Storage::publish, &storage_, "vms/db/.draft-1", "vms/db/2", false)).status, kOk);
  EXPECT_EQ(std::distance(fs::directory_iterator(root_ / "vms/db"), {}), 2);
}

TEST_F(FolderStorageTest, ARehearsalLeavesNothing) {
  std::optional<Rehearsed> rehearsed;
  storage_.rehearse("hosts/a", [&](Rehearsed result) { rehearsed = std::move(result); });
  while (!rehearsed) io_.run_one();
  EXPECT_EQ(rehearsed->error, "");
  EXPECT_GT(rehearsed->outside_pause, 0s);
  EXPECT_TRUE(fs::is_empty(root_ / "hosts/a"));
}

TEST_F(FolderStorageTest, FindsAWritersLockOnAVmsOwnImage) {
  const auto look = [&](const std::string& vm) {
    return await(std::bind_front(&Storage::look_for_lock, &storage_, "images/db.raw", vm)).status;
  };
  EXPECT_EQ(look("db"), kAbsent);
  create("images/db.raw");
  fs::create_symlink("db", root_ / "images/db.raw.owner");
  const Descriptor qemus{::open((root_ / "images/db.raw").c_str(), O_RDONLY | O_CLOEXEC)};
  EXPECT_EQ(look("db"), kAbsent);
  ASSERT_TRUE(lock_as_qemu_does(qemus));
  EXPECT_EQ(look("db"), kOk);
  EXPECT_EQ(look("other"), kAbsent);
}

TEST_F(FolderStorageTest, OnlyAMissingFileIsAbsent) {
  create("vms/file");
  fs::create_directory_symlink(scratch_.path(), root_ / "vms/link");
  for (const std::string folder : {"vms/file", "vms/link", "vms/../.."}) {
    EXPECT_EQ(read(folder + "/1").status, kFailed);
    EXPECT_EQ(read_newest(folder).status, kFailed);
    EXPECT_EQ(create(folder + "/1").status, kFailed);
  }
  EXPECT_FALSE(fs::exists(scratch_.path() / "1"));
}

TEST_F(FolderStorageTest, WhatItMakesHasTheFoldersPermissions) {
  fs::permissions(root_, fs::perms{0770});
  create("vms/db/1");
  EXPECT_EQ(fs::status(root_ / "vms/db").permissions(), fs::perms{0770});
  EXPECT_EQ(fs::status(root_ / "vms/db/1").permissions(), fs::perms{0640});
}

TEST_F(FolderStorageTest, AnswersNothingOnceDestroyed) {
  std::promise<std::function<void()>> answer;
  auto storage = std::make_unique<FolderStorage>(root_, [&](auto task) { answer.set_value(std::move(task)); });
  storage->read(kClusterIdFile, [](const Result&) { ADD_FAILURE(); });
  const std::function<void()> task = answer.get_future().get();
  storage.reset();
  task();
}

TEST_F(FolderStorageTest, ACallThatHangsIsMadeAgainByAnotherProcess) {
  FolderStorage storage{root_, post(), /*patience=*/1s};
  bool answered = false;
  const Storage::Done on_answer = [&](const Result& result) {
    answered = result.status == kOk;
    if (!answered) storage.read(kClusterIdFile, on_answer);
  };
  const auto reads = [&] {
    on_answer({});
    while (!answered && io_.run_one_for(std::chrono::minutes{1}) > 0) {
    }
    return answered;
  };
  ASSERT_TRUE(reads());
  for (const auto& thread : fs::directory_iterator("/proc/self/task")) {
    std::ifstream children(thread.path() / "children");
    for (pid_t child = 0; children >> child;) ::kill(child, SIGSTOP);
  }
  EXPECT_TRUE(reads());
}

}  // namespace
}  // namespace baton::storage
