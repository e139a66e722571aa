// How resources are laid out for people.
#include "cli/output/views.h"

#include <gmock/gmock.h>

#include "cli/output/table.h"

namespace baton::cli {
namespace {

using ::testing::HasSubstr;

TEST(Table, ColumnsAreAsWideAsTheirWidestCellAndEmptyCellsShow) {
  Table table({"NAME", "HOST", "NOTE"});
  table.add({"database-0", "", "slow"});
  EXPECT_EQ(table.text(),
            "NAME        HOST  NOTE\n"
            "database-0  -     slow\n");
}

TEST(Views, AHostCannotSendControlCharactersToATerminal) {
  v1::Host host;
  (*host.mutable_spec()->mutable_labels())["k"] = "\x1b[2J\r\n";
  EXPECT_THAT(details(host), HasSubstr("k=?[2J??\n"));
}

TEST(Views, ProgressSaysAHundredPercentOnlyWhenItIsDone) {
  v1::Drain drain;
  drain.set_percent_done(99.9);
  EXPECT_THAT(progress(drain), HasSubstr("#.]  99%"));
}

TEST(Views, TimeLeftIsWordedAsAnEstimateOrNotKnown) {
  v1::Drain drain;
  EXPECT_THAT(progress(drain), HasSubstr("time left not known"));
  drain.set_seconds_left(19.5);
  EXPECT_THAT(progress(drain), HasSubstr("time left about 20 s"));
}

TEST(Views, ADrainThatEndedEarlyCountsOnlyTheVmsThatMoved) {
  v1::Drain drain;
  drain.set_percent_done(88);
  drain.set_vms_total(4);
  drain.set_vms_moved(1);
  EXPECT_THAT(details(drain), HasSubstr("88%"));
  drain.set_state(v1::Drain::INCOMPLETE);
  EXPECT_THAT(details(drain), HasSubstr("25%"));
}

TEST(Views, AHandoverInDoubtStandsOutInAList) {
  std::vector<v1::Migration> migrations(1);
  migrations[0].set_state(v1::Migration::RUNNING);
  migrations[0].set_in_doubt(true);
  EXPECT_THAT(table(migrations), HasSubstr("in_doubt"));
}

}  // namespace
}  // namespace baton::cli
