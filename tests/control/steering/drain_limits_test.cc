// Changing a drain's limits on migrations while it runs, by an operator or for a zone.
#include <fmt/core.h>

#include "tests/control/rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using testing::IsEmpty;
using testing::SizeIs;

class DrainLimitsTest : public Rig {
 protected:
  void start(const std::string& more) {
    start_controllers(2);
    for (const char* each : {"old", "new"}) add_host(each);
    add_vms(8, "old");
    name_ = start_drain("selector { hosts: 'old' } " + more);
    wait(1s);
  }
  absl::StatusOr<v1::Drain> update(const std::string& changes) {
    absl::StatusOr<v1::Drain> answer = call(&Api::update_drain, named(name_) + changes);
    wait(1s);
    return answer;
  }
  static std::string zone(int version) { return fmt::format(" zone {{ id: 'z' limit: 4 version: {} }} ", version); }

 private:
  std::string name_;
};

TEST_F(DrainLimitsTest, AHigherLimitStartsMoreAndALowerOneCancelsNone) {
  start("limits { parallel: 1 at_once: true }");
  update("parallel: 3").value();
  EXPECT_THAT(open_attempts(), SizeIs(3));
  EXPECT_EQ(update("parallel: 1")->places_taken(), 3);
  for (const size_t left : {2, 1, 1}) {
    complete(open_attempts().front().name());
    wait(1s);
    EXPECT_THAT(open_attempts(), SizeIs(left));
  }
}

TEST_F(DrainLimitsTest, ACellsPartIsFoundByTheZonesIdAndSaysWhatItWaitsFor) {
  start(zone(0));
  EXPECT_THAT(call(&Api::list_drains, "zone_id: 'other'")->drains(), IsEmpty());
  const auto found = call(&Api::list_drains, "zone_id: 'z'").value();
  ASSERT_THAT(found.drains(), SizeIs(1));
  EXPECT_THAT(found.drains(0).waiting_for(), testing::HasSubstr("baton drain watch z"));
}

TEST_F(DrainLimitsTest, ACellWithNoShareStartsNoMigration) {
  start("limits { at_once: true }" + zone(0));
  EXPECT_THAT(open_attempts(), IsEmpty());
  EXPECT_THAT(update("parallel: 2"), Fails(StatusCode::kFailedPrecondition));
  EXPECT_THAT(update("parallel: 2" + zone(2)), Fails(StatusCode::kAborted));
  update("parallel: 8" + zone(1)).value();
  EXPECT_THAT(open_attempts(), SizeIs(8));
  complete_all();
  const v1::Drain over = update("parallel: 0" + zone(2)).value();
  EXPECT_EQ(over.state(), v1::Drain::FINISHED);
  EXPECT_EQ(over.zone().version(), 2);
}

}  // namespace
}  // namespace baton::control
