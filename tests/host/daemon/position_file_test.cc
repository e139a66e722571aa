// What a host reads back of the store's position.
#include "host/daemon/position_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/scratch.h"

namespace baton::host {
namespace {

TEST(PositionFile, OutlivesAPowerCutThatEmptiesOrTearsTheFileThatIsNotSynced) {
  const testing::Scratch scratch;
  cluster::StorePosition position;
  position.set_timeline(7);
  position.set_revision(100);
  PositionFile(scratch.path()).keep(position);
  EXPECT_EQ(PositionFile::read(scratch.path()).revision(), 100);

  for (const char* left : {"", "\xff\xff"}) {
    std::ofstream(scratch.path() / ".store-position") << left;
    EXPECT_EQ(PositionFile::read(scratch.path()).revision(), 100);
  }
}

}  // namespace
}  // namespace baton::host
