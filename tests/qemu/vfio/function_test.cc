// What a device's estimates may say, whatever its driver does and whenever it regrows.
#include "qemu/vfio/live/function.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/qemu/vfio/fake_driver.h"

namespace baton::qemu::vfio {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kRoom = 1 << 16;
constexpr uint64_t kBatch = FakeDevice::kBatch;

class VfioFunction : public testing::Test {
 protected:
  void send_first_batch() {
    ASSERT_EQ(function.begin_saving().initial_bytes, kBatch);
    ASSERT_EQ(read().initial_bytes, 0);
  }
  Estimate read(size_t room = kRoom) { return function.read(room, /*initial_only=*/false).estimate; }
  // As Sender does it.
  Estimate pause() {
    const bool regrew = function.query().regrew;
    function.enter(Activity::kQuiet);
    Estimate estimate = function.query();
    estimate.regrew |= regrew;
    return estimate;
  }
  Estimate undo() {
    function.enter(Activity::kRunning);
    return function.query();
  }
  void when_entering(State when, std::function<void()> action) {
    device->on_change = [=](State state) { state == when ? action() : void(); };
  }

  std::shared_ptr<FakeDevice> device = std::make_shared<FakeDevice>();
  Function function{std::make_unique<FakeDriver>(device)};
};

TEST_F(VfioFunction, InitialStateEndsOnlyWhenTheDriverSaysSo) {
  function.begin_saving();
  device->initial += 50;
  const Estimate underestimated = read();
  EXPECT_EQ(underestimated.initial_bytes, 50);
  EXPECT_FALSE(underestimated.regrew);
  EXPECT_EQ(read().initial_bytes, 0);
}

TEST_F(VfioFunction, AReadOfInitialStateTakesNoBulk) {
  device->bulk = 300;
  send_first_batch();
  EXPECT_EQ(function.read(kRoom, /*initial_only=*/true).frames.size(), 0);
  EXPECT_EQ(function.read(108, /*initial_only=*/false).frames.size(), 108);
  EXPECT_EQ(function.query().dirty_bytes, 200);
}

TEST_F(VfioFunction, ARegrowthIsReportedOnceAndWithItsDirtyBytes) {
  send_first_batch();
  device->regrown = true;
  device->bulk = 70;
  const Estimate estimate = function.query();
  EXPECT_TRUE(estimate.regrew);
  EXPECT_EQ(estimate.initial_bytes, kBatch);
  EXPECT_EQ(estimate.dirty_bytes, 70);
  EXPECT_EQ(estimate.stop_copy_bytes, FakeDevice::kFinal);
  EXPECT_FALSE(function.query().regrew);
}

TEST_F(VfioFunction, ARegrowthWhoseReportAFailedQueryUsedUpIsNotReadAsBulk) {
  send_first_batch();
  device->regrown = true;
  device->on_query = [] { throw_system_error("failed", EIO); };
  EXPECT_TRUE(function.query().failed);
  EXPECT_EQ(function.read(kRoom, /*initial_only=*/false).frames.size(), 0);
  device->on_query = [] {};
  const Estimate estimate = read();
  EXPECT_TRUE(estimate.regrew);
  EXPECT_FALSE(estimate.failed);
}

TEST_F(VfioFunction, ARegrowthAfterTheLastQueryUndoesThePauseAndCountsOnce) {
  send_first_batch();
  when_entering(State::kPrecopyP2p, [&] { device->regrown = true; });
  const Estimate paused = pause();
  EXPECT_TRUE(paused.regrew && paused.failed);
  EXPECT_TRUE(function.query().failed);

  const Estimate resumed = undo();
  EXPECT_FALSE(resumed.regrew || resumed.failed);
  EXPECT_EQ(resumed.initial_bytes, kBatch);
  read();
  EXPECT_EQ(device->saved, std::string(2 * kBatch, 'i'));
  EXPECT_TRUE(pause().regrew) << "a true alarm must not make it less wary";
}

TEST_F(VfioFunction, AGrowthThatProvesToBeNoRegrowthUndoesOnlyOnePause) {
  send_first_batch();
  when_entering(State::kPrecopyP2p, [&] { device->final += kBatch; });
  EXPECT_TRUE(pause().failed);
  EXPECT_EQ(undo().initial_bytes, 0);
  const Estimate second = pause();
  EXPECT_FALSE(second.regrew || second.failed);
}

TEST_F(VfioFunction, BulkThatIsWrittenAsItBecomesQuietIsNoRegrowth) {
  send_first_batch();
  when_entering(State::kPrecopyP2p, [&] { device->bulk += 10 * kBatch; });
  EXPECT_FALSE(pause().regrew);
}

TEST_F(VfioFunction, WithoutP2pARegrowthAsItStopsEndsTheAttempt) {
  device->abilities.set_p2p(false);
  send_first_batch();
  pause();
  device->regrown = true;
  EXPECT_THAT([&] { function.enter(Activity::kStopped); }, ThrowsMessage<std::runtime_error>(HasSubstr("regrown")));
  function.enter(Activity::kQuiet);
  EXPECT_THAT(device->states, ElementsAre(State::kPrecopy, State::kStopCopy, State::kRunning));
}

TEST_F(VfioFunction, WithNoWordOfRegrowthItNeverEntersPrecopyAndAllOfItsStateCountsAgainstThePause) {
  device->abilities.set_reports_regrowth(false);
  device->initial = kBatch;
  const Estimate estimate = function.begin_saving();
  EXPECT_EQ(estimate.initial_bytes + estimate.dirty_bytes, 0);
  EXPECT_EQ(estimate.stop_copy_bytes, kBatch + FakeDevice::kFinal);
  EXPECT_FALSE(read().failed);
  EXPECT_FALSE(pause().regrew);
  function.enter(Activity::kStopped);
  EXPECT_TRUE(read().ended);
  EXPECT_EQ(device->saved.size(), kBatch + FakeDevice::kFinal);
  EXPECT_THAT(device->states, ElementsAre(State::kRunningP2p, State::kStopCopy));
}

TEST_F(VfioFunction, AResetByItsRunningGuestEndsOnlyTheStream) {
  send_first_batch();
  device->state = State::kRunning;
  EXPECT_THAT([&] { function.query(); }, ThrowsMessage<std::runtime_error>(HasSubstr("was reset")));
  function.end_saving();
  EXPECT_EQ(function.begin_saving().initial_bytes, kBatch);
}

TEST_F(VfioFunction, AResetWhileItsGuestIsStoppedIsNeverPassedOff) {
  send_first_batch();
  pause();
  device->state = State::kRunning;
  EXPECT_THROW(function.enter(Activity::kRunning), StateLost);
}

// A reset makes the command that is under way fail, and mlx5 then carries it out before it returns.
TEST_F(VfioFunction, AResetThatMakesAChangeOfStateFailIsNeverPassedOff) {
  function.enter(Activity::kStopped);
  when_entering(State::kRunningP2p, [&] {
    device->state = State::kRunning;
    throw_system_error("would not start", EIO);
  });
  EXPECT_THROW(function.enter(Activity::kQuiet), StateLost);
}

}  // namespace
}  // namespace baton::qemu::vfio
