// Whatever a VFIO driver answers, a device's frames fit their room, and it never claims to have no initial state left
// without the driver's word. And whatever a source sends, a destination loads it or says that it is damaged.
#include "base/check.h"
#include "hypervisor/handover/failure.h"
#include "qemu/vfio/live/receiver.h"
#include "tests/qemu/vfio/fake_driver.h"

namespace baton::qemu::vfio::fuzzing {
namespace {

class Input {
 public:
  explicit Input(std::span<const uint8_t> bytes) : bytes_(bytes) {}

  bool empty() const { return bytes_.empty(); }
  uint8_t byte() { return empty() ? 0 : std::exchange(bytes_, bytes_.subspan(1)).front(); }
  // Of any size.
  uint64_t number() {
    const uint64_t digits = byte();
    return digits << byte() % 64;
  }

 private:
  std::span<const uint8_t> bytes_;
};

struct WildDriver final : Driver {
  explicit WildDriver(Input& input) : input(input) {
    offers.set_p2p(input.byte() % 2 == 0);
    offers.set_precopy(input.byte() % 2 == 0);
  }
  void may_fail() {
    if (input.byte() == 1) now = static_cast<State>(input.byte() % 8);
    if (input.byte() == 1) throw_system_error("failed", EIO);
  }

  const v1::VfioMigration& abilities() const override { return offers; }
  State state() override { return may_fail(), now; }
  void set_state(State state) override { may_fail(), now = state; }
  uint64_t stop_copy_size() override { return may_fail(), input.number(); }
  PrecopyInfo precopy_info() override {
    may_fail();
    const PrecopyInfo info{.flags = input.byte(), .initial_bytes = input.number(), .dirty_bytes = input.number()};
    has_initial = info.initial_bytes > 0;
    return info;
  }
  size_t read(std::span<std::byte> into) override {
    return may_fail(), std::min<uint64_t>(input.number(), into.size());
  }
  void write(std::span<const std::byte> /*bytes*/) override {}

  Input& input;
  v1::VfioMigration offers;
  State now = State::kRunning;
  bool has_initial = false;
};

void save(Input input) try {
  auto owned = std::make_unique<WildDriver>(input);
  const WildDriver& driver = *owned;
  Function function(std::move(owned));
  Estimate estimate = function.begin_saving();
  for (Activity activity = Activity::kRunning; !input.empty();) {
    if (activity != Activity::kStopped)
      BATON_CHECK(estimate.failed || estimate.initial_bytes > 0 || !driver.has_initial);
    const uint8_t choice = input.byte() % 5;
    if (choice == 0) estimate = function.query();
    if (choice == 1 && activity != Activity::kStopped)
      function.enter(activity = static_cast<Activity>(input.byte() % 3));
    if (choice < 2) continue;
    const size_t room = input.number();
    const Function::Piece piece = function.read(room, /*initial_only=*/choice == 2);
    BATON_CHECK(piece.frames.size() <= room);
    estimate = piece.estimate;
  }
} catch (const std::runtime_error&) {
  // The attempt would end.
}

void load(std::span<const std::byte> bytes) try {
  static constexpr size_t kWindow = 4096;
  static const hypervisor::SharedLayout kShared([] {
    vm::Sharing sharing;
    sharing.mutable_window_sizes()->Resize(2, kWindow);
    return sharing;
  }());
  bytes = bytes.first(std::min(bytes.size(), kWindow));
  std::ranges::copy(bytes, kShared.window(0).begin());
  const auto device = std::make_shared<FakeDevice>();
  std::vector<std::unique_ptr<Driver>> drivers;
  drivers.push_back(std::make_unique<FakeDriver>(device));
  Bank bank;
  bank.adopt(std::move(drivers));
  Receiver receiver(bank, kShared, [] { return true; });
  const auto until = [&](auto done) {
    for (hypervisor::Poller poller; bank.on_wake(true), receiver.on_wake(), !done(); poller.wait()) bank.watch(poller);
  };
  until([&] { return receiver.ready(); });
  peer::Finish finish;
  finish.add_stream_ends(bytes.size());
  receiver.finish(finish);
  until([&] { return receiver.digest().has_value(); });
  BATON_CHECK(device->loaded.size() <= bytes.size());
} catch (const handover::CorruptState&) {
  // The attempt would end.
}

}  // namespace
}  // namespace baton::qemu::vfio::fuzzing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace baton::qemu::vfio::fuzzing;
  save(Input({data, size}));
  // Each load starts a thread.
  if (size % 8 == 0) load(std::as_bytes(std::span(data, size)));
  return 0;
}
