// Two devices go from one bank to another. The test plays the agents, and waits only for answers, never for a time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "hypervisor/handover/failure.h"
#include "qemu/vfio/live/receiver.h"
#include "qemu/vfio/live/sender.h"
#include "tests/qemu/vfio/fake_driver.h"
#include "tests/support/text_format.h"

namespace baton::qemu::vfio {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint32_t kDevices = 2;
constexpr uint64_t kWindow = 4096;

struct End {
  End() {
    std::vector<std::unique_ptr<Driver>> drivers;
    for (auto& device : devices)
      drivers.push_back(std::make_unique<FakeDriver>(device = std::make_shared<FakeDevice>()));
    bank.adopt(std::move(drivers));
  }
  std::vector<State> states() const {
    std::vector<State> states;
    for (const auto& device : devices) states.push_back(device->with([](FakeDevice& it) { return it.state; }));
    return states;
  }
  void steer(uint32_t device, const std::function<void(FakeDevice&)>& action) const {
    devices.at(device)->with(action);
  }

  std::array<std::shared_ptr<FakeDevice>, kDevices> devices;
  hypervisor::SharedLayout shared{parse<vm::Sharing>("window_sizes: [4096, 4096, 4096]")};
  Bank bank;
};

class VfioMove : public testing::Test {
 protected:
  VfioMove() {
    until([&] { return receiver.ready(); });
    source.steer(1, [](FakeDevice& device) { device.bulk = 3 * kWindow; });
    sender.start_streams();
    settle();
  }

  void until(const std::function<bool()>& done) {
    for (hypervisor::Poller poller;; poller.wait()) {
      source.bank.on_wake(vcpus_are_stopped);
      destination.bank.on_wake(/*vcpus_are_stopped=*/true);
      sender.on_wake();
      const vm::Loading loading = receiver.on_wake().value_or(vm::Loading{});
      for (const vm::Loading::Device& news : loading.devices()) progress.at(news.device()) = news;
      const vm::Devices news = sender.take_statuses();
      for (const vm::DeviceStatus& status : news.devices()) {
        statuses.at(status.device()) = status;
        regrowths += status.regrew() ? 1 : 0;
      }
      if (done()) return;
      source.bank.watch(poller);
      destination.bank.watch(poller);
    }
  }
  void settle() {
    until([&] { return !sender.busy() || !sender.trouble().empty(); });
  }
  // One read of each device, which then lands.
  void read_and_land() {
    vm::Read read;
    for (uint32_t device = 0; device < kDevices; ++device) {
      read.add_devices()->set_device(device);
      read.mutable_devices()->rbegin()->set_limit(progress[device].taken() + kWindow);
    }
    sender.read(read);
    settle();
    vm::Load load;
    for (uint32_t device = 0; device < kDevices; ++device) {
      std::ranges::copy(source.shared.window(device), destination.shared.window(device).begin());
      load.add_devices()->set_device(device);
      load.mutable_devices()->rbegin()->set_offset(statuses[device].offset());
    }
    on_landing();
    receiver.load(load);
  }
  void send_all() {
    for (int round = 0; round < 8; ++round) {
      read_and_land();
      until([&] { return destination.bank.idle(); });
    }
  }
  void pause() {
    sender.prepare_to_stop();
    sender.stop();
    vcpus_are_stopped = true;
    settle();
  }
  void resume() {
    source.bank.bring_to(Activity::kRunning);
    sender.resume();
    until([&] { return source.bank.is_at(Activity::kRunning); });
    vcpus_are_stopped = false;
  }
  void save_and_finish() {
    sender.save();
    send_all();
    peer::Finish finish;
    for (const vm::DeviceStatus& status : statuses) finish.add_stream_ends(status.offset());
    receiver.finish(finish);
  }
  peer::Seal verify() {
    std::optional<peer::Seal> seal;
    qemu_has_loaded = true;
    until([&] { return (seal = receiver.digest()).has_value(); });
    return seal.value_or(peer::Seal{});
  }
  uint64_t sources_digest() { return sender.saved().value_or(vm::Stopped{}).seal().digest(); }

  End source;
  End destination;
  bool vcpus_are_stopped = false;
  bool qemu_has_loaded = false;
  Sender sender{source.bank, source.shared};
  Receiver receiver{destination.bank, destination.shared, [this] { return qemu_has_loaded; }};
  std::function<void()> on_landing = [] {};
  std::array<vm::DeviceStatus, kDevices> statuses;
  std::array<vm::Loading::Device, kDevices> progress;
  int regrowths = 0;
};

TEST_F(VfioMove, EachDeviceLoadsItsOwnStreamAndStopsOnlyOnceQemuHasLoaded) {
  send_all();
  pause();
  save_and_finish();
  EXPECT_TRUE(receiver.have_loaded_all());
  EXPECT_FALSE(receiver.digest());
  EXPECT_TRUE(destination.bank.idle());
  EXPECT_EQ(verify().digest(), sources_digest());

  destination.bank.bring_to(Activity::kRunning);
  until([&] { return destination.bank.is_at(Activity::kRunning); });
  for (uint32_t device = 0; device < kDevices; ++device) {
    EXPECT_EQ(destination.devices[device]->loaded, source.devices[device]->saved);
    EXPECT_TRUE(source.devices[device]->saved.ends_with('f'));
    EXPECT_THAT(source.devices[device]->states, ElementsAre(State::kPrecopy, State::kPrecopyP2p, State::kStopCopy));
    EXPECT_THAT(destination.devices[device]->states,
                ElementsAre(State::kResuming, State::kStop, State::kRunningP2p, State::kRunning));
  }
}

TEST_F(VfioMove, ABatchCountsAsLoadedOnlyOnceItsWriteHasReturnedAndHoldsUpNoOtherDevice) {
  destination.steer(0, [](FakeDevice& device) { device.holds_loads = true; });
  read_and_land();
  until([&] { return progress[1].loaded() == statuses[1].offset(); });
  EXPECT_EQ(progress[0].taken(), statuses[0].offset());
  EXPECT_EQ(progress[0].loaded(), 0);
  EXPECT_TRUE(progress[0].has_newest_batch());
  destination.steer(0, [](FakeDevice& device) { device.holds_loads = false; });
  until([&] { return progress[0].loaded() == statuses[0].offset(); });
  EXPECT_EQ(progress[0].bulk_bytes(), 0);
}

TEST_F(VfioMove, TheyAreAskedOnlyOnceTheVcpusHaveStoppedAndAnUndoneAttemptGoesOn) {
  send_all();
  sender.prepare_to_stop();
  sender.stop();
  until([&] { return source.bank.idle(); });
  EXPECT_TRUE(sender.busy());
  EXPECT_THAT(source.states(), Each(State::kPrecopy));
  source.steer(0, [](FakeDevice& device) { device.regrown = true; });
  vcpus_are_stopped = true;
  settle();
  EXPECT_EQ(regrowths, 1);
  EXPECT_EQ(statuses[0].initial_bytes(), FakeDevice::kBatch);

  const uint64_t sent = statuses[1].offset();
  resume();
  send_all();
  EXPECT_EQ(statuses[1].offset(), sent);
  pause();
  save_and_finish();
  EXPECT_EQ(verify().digest(), sources_digest());
}

TEST_F(VfioMove, ARegrowthThatAnotherDevicesLastDmaCausesIsInTheAnswerToThePause) {
  send_all();
  source.steer(1, [&](FakeDevice& last) {
    last.on_change = [&](State) { source.steer(0, [](FakeDevice& other) { other.regrown = true; }); };
  });
  pause();
  EXPECT_EQ(regrowths, 1);
  EXPECT_TRUE(statuses[0].failed());
}

TEST_F(VfioMove, AQueryThatHangsInThePauseDoesNotKeepTheGuestFromRunning) {
  source.steer(0, [](FakeDevice& device) { device.holds_queries = true; });
  sender.prepare_to_stop();
  sender.stop();
  vcpus_are_stopped = true;
  until([] { return true; });
  resume();
  sender.close();
  EXPECT_TRUE(source.bank.is_at(Activity::kRunning));
  source.steer(0, [](FakeDevice& device) { device.holds_queries = false; });
  settle();
  EXPECT_THAT(source.states(), Each(State::kRunning));
}

TEST_F(VfioMove, ADeviceThatDeclinesToStopEndsTheAttemptAndKeepsItsState) {
  source.steer(1, [](FakeDevice& device) {
    device.on_change = [](State state) {
      state == State::kPrecopyP2p ? throw_system_error("declined", EBUSY) : void();
    };
  });
  pause();
  EXPECT_THAT(sender.trouble(), HasSubstr("device 1 declined"));
  EXPECT_THAT(sender.troubled_devices(), ElementsAre(1));
  EXPECT_FALSE(source.bank.is_at(Activity::kQuiet));
  resume();
  sender.close();
  settle();
  EXPECT_THAT(source.states(), Each(State::kRunning));
}

TEST_F(VfioMove, ADeviceThatCannotRunAgainEndsItsGuestsProcess) {
  pause();
  source.steer(0, [](FakeDevice& device) { device.state = State::kError; });
  EXPECT_THAT([&] { resume(); }, ThrowsMessage<handover::DeviceFailure>(HasSubstr("device 0 lost its state")));
}

TEST_F(VfioMove, ADeviceThatIsBusyForAWhileOrStaysInPrecopyCostsNoGuest) {
  pause();
  source.steer(0, [](FakeDevice& device) {
    device.on_change = [refusals = 3](State) mutable {
      refusals-- > 0 ? throw_system_error("is busy", EBUSY) : void();
    };
  });
  resume();
  source.steer(1, [](FakeDevice& device) { device.on_change = [](State) { throw_system_error("is busy", EBUSY); }; });
  sender.close();
  until([&] { return source.bank.idle(); });
  EXPECT_THAT(source.states(), ElementsAre(State::kRunning, State::kPrecopy));
}

TEST_F(VfioMove, AnAbandonedStopCopyStartsThemAllQuietFirst) {
  pause();
  sender.save();
  settle();
  source.bank.bring_to(Activity::kRunning);
  sender.close();
  settle();
  EXPECT_THAT(source.devices[0]->states,
              ElementsAre(State::kPrecopy, State::kPrecopyP2p, State::kStopCopy, State::kRunningP2p, State::kRunning));
}

TEST_F(VfioMove, ADestinationsRefusalNamesTheDevice) {
  destination.steer(1, [](FakeDevice& device) { device.refuses_loads = true; });
  EXPECT_THAT([&] { send_all(); }, ThrowsMessage<handover::DeviceFailure>(HasSubstr("device 1 would not load")));
}

TEST_F(VfioMove, AFlippedBitThatTheDriverTakesShowsInTheDigest) {
  on_landing = [&] { destination.shared.window(0)[20] ^= std::byte{1}; };
  send_all();
  pause();
  save_and_finish();
  EXPECT_NE(verify().digest(), sources_digest());
}

}  // namespace
}  // namespace baton::qemu::vfio
