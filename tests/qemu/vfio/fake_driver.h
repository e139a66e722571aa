// A VFIO driver in memory, with mlx5's habits: it reports a regrowth once, and only to a query in PRE_COPY.
// Its stream is text: 'i' for initial state, 'b' for bulk and 'f' for final. Any thread may steer it.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/system_error.h"
#include "qemu/vfio/driver.h"

namespace baton::qemu::vfio {

struct FakeDevice {
  static constexpr uint64_t kBatch = 1000;
  static constexpr uint64_t kFinal = 100;

  FakeDevice() {
    abilities.set_stop_copy(true);
    abilities.set_precopy(true);
    abilities.set_p2p(true);
    abilities.set_reports_regrowth(true);
  }

  // Runs that with the device locked.
  auto with(auto action) {
    const std::scoped_lock lock(mutex);
    changed.notify_all();
    return action(*this);
  }

  v1::VfioMigration abilities;
  State state = State::kRunning;
  std::vector<State> states;
  // Each may throw, as the driver would fail. The first comes before a change of state.
  std::function<void(State)> on_change = [](State) {};
  std::function<void()> on_query = [] {};
  // It has regrown, and no query has seen that.
  bool regrown = false;
  uint64_t initial = 0;
  uint64_t bulk = 0;
  uint64_t final = kFinal;
  std::string saved;
  std::string loaded;
  // Calls wait while these are set.
  bool holds_loads = false;
  bool holds_queries = false;
  bool refuses_loads = false;

  std::mutex mutex;
  std::condition_variable changed;
};

class FakeDriver final : public Driver {
 public:
  explicit FakeDriver(std::shared_ptr<FakeDevice> device) : device_(std::move(device)) {}

  const v1::VfioMigration& abilities() const override { return device_->abilities; }
  State state() override {
    return device_->with([](FakeDevice& device) { return device.state; });
  }

  void set_state(State state) override {
    device_->with([state](FakeDevice& device) {
      if (device.state == State::kError) throw_system_error("would not change its state", EINVAL);
      device.on_change(state);
      const bool had_stream = device.state == State::kPrecopy || device.state == State::kPrecopyP2p;
      if (!had_stream && (state == State::kPrecopy || state == State::kStopCopy)) {
        device.saved.clear();
        device.initial = FakeDevice::kBatch;
        device.regrown = false;
      }
      if (state == State::kStopCopy && std::exchange(device.regrown, false)) device.initial = FakeDevice::kBatch;
      device.states.push_back(device.state = state);
    });
  }

  uint64_t stop_copy_size() override {
    return device_->with([](FakeDevice& device) {
      return device.initial + device.bulk + device.final + (device.regrown ? FakeDevice::kBatch : 0);
    });
  }

  PrecopyInfo precopy_info() override {
    FakeDevice& device = *device_;
    std::unique_lock lock(device.mutex);
    device.changed.wait(lock, [&] { return !device.holds_queries; });
    if (device.state != State::kPrecopy && device.state != State::kPrecopyP2p)
      throw_system_error("has no stream", ENODEV);
    const bool reports = device.state == State::kPrecopy && std::exchange(device.regrown, false);
    if (reports) device.initial = FakeDevice::kBatch;
    device.on_query();
    return {.flags = reports ? PrecopyInfo::kReinit : 0,
            .initial_bytes = device.initial,
            .dirty_bytes = reports ? 0 : device.bulk};
  }

  size_t read(std::span<std::byte> into) override {
    return device_->with([into](FakeDevice& device) {
      const bool is_last = device.state == State::kStopCopy;
      uint64_t& part = device.initial > 0 ? device.initial : device.bulk > 0 || !is_last ? device.bulk : device.final;
      const char letter = &part == &device.initial ? 'i' : &part == &device.bulk ? 'b' : 'f';
      const size_t length = std::min<uint64_t>(part, into.size());
      std::ranges::fill(into.first(length), static_cast<std::byte>(letter));
      device.saved.append(length, letter);
      part -= length;
      return length;
    });
  }

  void write(std::span<const std::byte> bytes) override {
    FakeDevice& device = *device_;
    std::unique_lock lock(device.mutex);
    device.changed.wait(lock, [&] { return !device.holds_loads; });
    if (device.refuses_loads || device.state != State::kResuming)
      throw_system_error("would not load its state", EINVAL);
    device.loaded.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }

 private:
  const std::shared_ptr<FakeDevice> device_;
};

}  // namespace baton::qemu::vfio
