// A shell stands in for etcd. Nothing watches it meanwhile, as when the supervisor is paused.
#include "store/member/kernel/rename_guard.h"

#include <gtest/gtest.h>

#include <thread>

#include "store/member/etcd_process.h"
#include "tests/support/scratch.h"

namespace baton::member {
namespace {

class RenameGuardTest : public ::testing::Test {
 protected:
  // True if the script got to its end.
  bool survives(const std::string& script) {
    const std::string whole = "cd '" + scratch_.path().string() + "' && " + script + " && : > survived";
    EtcdProcess shell{{"/bin/sh", "-c", whole}, /*inherited_descriptor=*/-1, STDOUT_FILENO, &guard_};
    while (shell.running()) std::this_thread::sleep_for(1ms);
    return exists(scratch_.path() / "survived");
  }

  testing::Scratch scratch_;
  RenameGuard guard_;
};

TEST_F(RenameGuardTest, AProcessDoesNothingAfterARename) {
  guard_.arm(scratch_.path());
  EXPECT_FALSE(survives(": > tmp1 && mv tmp1 0a.snap.db"));
  EXPECT_EQ(guard_.tripped_by(), "0a.snap.db");
  EXPECT_EQ(guard_.tripped_by(), "0a.snap.db");
}

TEST_F(RenameGuardTest, ItMayWriteAndDeleteFilesAndRenameThemElsewhere) {
  guard_.arm(scratch_.path());
  EXPECT_TRUE(survives("echo 1 > 1-1.snap && rm 1-1.snap && mkdir wal && : > wal/0.tmp && mv wal/0.tmp wal/0.wal"));
  EXPECT_EQ(guard_.tripped_by(), std::nullopt);
}

TEST_F(RenameGuardTest, OneThatIsNotArmedDoesNothing) {
  EXPECT_TRUE(survives(": > tmp1 && mv tmp1 0a.snap.db"));
  EXPECT_EQ(guard_.tripped_by(), std::nullopt);
}

}  // namespace
}  // namespace baton::member
