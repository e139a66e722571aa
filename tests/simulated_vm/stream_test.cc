// A device's stream carries its state, in the order and with the load times that the protocol relies on.
#include <gmock/gmock.h>

#include <random>

#include "simulation/vm/device/stream_reader.h"
#include "simulation/vm/device/stream_writer.h"
#include "simulation/vm/state/fold.h"
#include "tests/simulated_vm/specs.h"

namespace baton::sim::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using wire::Input;

constexpr uint64_t kNoLimit = UINT64_MAX / 2;

// One device on each host, and one window between them.
class Stream : public ::testing::Test {
 protected:
  void begin() {
    rules.emplace(spec);
    fold = rules->at_boot();
    source.emplace(rules->devices()[0], Keeping::kBytes).boot();
    source->become(step, fold.devices(0));
    destination.emplace(rules->devices()[0], Keeping::kBytes);
    writer.emplace(*source, Window(ring), generation);
    reader.emplace(*destination, Window(ring), device_behaviour(spec), [this](uint64_t n) { loaded.push_back(n); });
  }

  void apply(Input::Kind kind, Bytes size) {
    Input input = make_input(kind, 0, size.count());
    input.set_step(step);
    rules->add(fold, input);
    source->become(step, fold.devices(0));
    if (kind == Input::REGROW) writer->on_regrown(++generation);
  }

  uint64_t offset() const { return writer->status().offset(); }

  void pass(uint64_t most = kNoLimit, bool initial_only = false) {
    writer->write(std::min(offset() + most, reader->progress().taken() + ring.size()), initial_only);
    reader->read(offset(), [this] { return time; });
  }

  void pass_initial_state() { pass(kNoLimit, /*initial_only=*/true); }

  void finish() {
    writer->stop();
    while (!writer->status().ended()) pass();
    EXPECT_EQ(reader->progress().loaded(), offset());
    EXPECT_EQ(destination->digest(), source->digest());
  }

  v1::VmSpec spec = busy_vm();
  std::vector<std::byte> ring = std::vector<std::byte>((1_MiB).count());
  std::optional<FoldRules> rules;
  wire::Fold fold;
  uint64_t step = 0;
  uint64_t generation = 1;
  std::optional<DeviceState> source;
  std::optional<DeviceState> destination;
  std::optional<StreamWriter> writer;
  std::optional<StreamReader> reader;
  Time time;
  std::vector<uint64_t> loaded;
};

TEST_F(Stream, ArrivesWholeWhereverItIsCutAndWhateverChanges) {
  add_regrowth(spec, 250_KiB);
  ring.resize((64_KiB).count());
  begin();
  std::mt19937_64 random(1);
  for (int turn = 0; turn < 20'000; ++turn) {
    pass(random() % (1 << random() % 17), random() % 4 == 0);
    source->advance(step += random() % 2);
    if (random() % 50 == 0) apply(static_cast<Input::Kind>(Input::REGROW + random() % 3), 1_KiB * (random() % 250));
    ASSERT_EQ(writer->status().initial_bytes() == 0, !loaded.empty() && loaded.back() == generation);
  }
  finish();
  EXPECT_TRUE(std::ranges::is_sorted(loaded));
}

TEST_F(Stream, ArrivesWholeWhenSeveralChangesComeInOneRequest) {
  add_regrowth(spec, 250_KiB);
  std::mt19937_64 random(1);
  for (int run = 0; run < 300 && !HasFailure(); ++run) {
    writer.reset();
    reader.reset();
    begin();
    for (int request = 0; request < 6; ++request) {
      pass(random() % 2 == 0 ? kNoLimit : random() % (1 << 17));
      ++step;
      for (uint64_t inputs = 1 + random() % 4; inputs > 0; --inputs) {
        Input input = make_input(static_cast<Input::Kind>(Input::REGROW + random() % 3), 0, 1024 * (random() % 250));
        input.set_step(step);
        rules->add(fold, input);
      }
      const bool regrows = fold.devices(0).head() != source->fold().head();
      source->become(step, fold.devices(0));
      if (regrows) writer->on_regrown(++generation);
    }
    finish();
  }
}

TEST_F(Stream, InitialOnlyStopsWhereTheInitialStateEnds) {
  begin();
  const vm::DeviceStatus before = writer->status();
  pass_initial_state();
  EXPECT_EQ(offset(), before.initial_bytes());
  EXPECT_EQ(writer->status().dirty_bytes(), before.dirty_bytes());
  EXPECT_THAT(loaded, ElementsAre(1));
}

TEST_F(Stream, FinalStateWaitsUntilTheDeviceHasStopped) {
  begin();
  pass();
  EXPECT_EQ(destination->region(kFinal).nonzero_bytes(), Bytes{});
  EXPECT_GE(writer->status().stop_copy_bytes(), (8_KiB).count());
  EXPECT_FALSE(writer->status().ended());
  finish();
}

TEST_F(Stream, ADeviceWithNoInitialStateStillLoadsABatch) {
  spec.mutable_devices(0)->set_initial_bytes(0);
  begin();
  EXPECT_GT(writer->status().initial_bytes(), 0);
  pass_initial_state();
  EXPECT_THAT(loaded, ElementsAre(1));
}

TEST_F(Stream, RegrowthJoinsAFirstBatchThatHasNotBegun) {
  begin();
  apply(Input::REGROW, 50_KiB);
  pass_initial_state();
  EXPECT_THAT(loaded, ElementsAre(2));
  EXPECT_LT(offset(), (201_KiB).count());
}

TEST_F(Stream, EachRegrowthIsABatchUnlessItWasReplacedUnread) {
  begin();
  pass_initial_state();
  const uint64_t first_batch = offset();
  for (int regrowths = 0; regrowths < 3; ++regrowths) apply(Input::REGROW, 100_KiB);
  pass_initial_state();
  EXPECT_THAT(loaded, ElementsAre(1, 3, 4));
  EXPECT_LT(offset() - first_batch, (201_KiB).count());
}

TEST_F(Stream, ARegrowthThatShrankToNothingIsStillLoaded) {
  begin();
  pass();
  apply(Input::REGROW, 100_KiB);
  apply(Input::SHRINK_INITIAL, 1_GiB);
  finish();
  EXPECT_THAT(loaded, ElementsAre(1, 2));
  EXPECT_EQ(destination->region(kInitial).nonzero_bytes(), Bytes{});
}

TEST_F(Stream, ADeviceReportsABatchAtOnceAndTakesNothingMoreUntilItIsLoaded) {
  device_behaviour(spec).set_load_ms(100);
  device_behaviour(spec).set_load_bytes_per_s((1000_KiB).real());
  begin();
  const uint64_t batch = writer->status().initial_bytes();
  pass();
  time += 299ms;
  pass();
  EXPECT_TRUE(reader->progress().has_newest_batch());
  EXPECT_EQ(reader->progress().taken(), batch);
  EXPECT_EQ(reader->progress().loaded(), 0);
  EXPECT_THAT(loaded, IsEmpty());

  time += 1ms;
  pass();
  EXPECT_THAT(loaded, ElementsAre(1));
  EXPECT_EQ(reader->progress().loaded(), offset());
}

TEST_F(Stream, AnyFlippedBitOfAHeaderIsCaught) {
  begin();
  writer->write(kNoLimit, /*initial_only=*/false);
  for (size_t bit = 0; bit < 2 * 8 * sizeof(RecordHeader); ++bit) {
    ring[bit / 8] ^= std::byte{1} << bit % 8;
    StreamReader fresh(*destination, Window(ring), {}, [](uint64_t) { FAIL(); });
    fresh.read(offset(), [] { return Time{}; });
    EXPECT_TRUE(fresh.garbled()) << "bit " << bit;
    ring[bit / 8] ^= std::byte{1} << bit % 8;
  }
}

}  // namespace
}  // namespace baton::sim::testing
