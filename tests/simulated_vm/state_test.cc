// A VM's state depends on its spec, its step and its inputs, and not on how it got there.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "simulation/vm/state/vm_state.h"
#include "tests/simulated_vm/specs.h"

namespace baton::sim::testing {
namespace {

using wire::Input;

// A booted VM that takes inputs one at a time, as a live one does.
struct LiveVm {
  explicit LiveVm(const v1::VmSpec& spec) : state(spec, Keeping::kBytes), fold(state.fold_rules().at_boot()) {
    state.boot();
    state.become(0, fold);
  }

  void advance(uint64_t steps) { state.become(step += steps, fold); }

  void apply(Input::Kind kind, uint32_t target, uint64_t value) {
    inputs.push_back(make_input(kind, target, value));
    inputs.back().set_step(step);
    state.fold_rules().add(fold, inputs.back());
    state.become(step, fold);
  }

  Bytes held(Part part) { return state.devices()[0].region(part).nonzero_bytes(); }

  VmState state;
  wire::Fold fold;
  uint64_t step = 0;
  std::vector<Input> inputs;
};

TEST(VmState, ReplayFromTheFoldMatchesTakingEachInputInTurn) {
  v1::VmSpec spec = busy_vm();
  spec.set_memory_bytes((256_KiB).count());
  add_regrowth(spec, 300_KiB);
  for (uint64_t seed = 0; seed < 8; ++seed) {
    std::mt19937_64 random(seed);
    // Small changes overflow the list of cuts, and large ones wrap round.
    const uint64_t largest = (seed % 2 == 0 ? 8_KiB : 600_KiB).count();
    LiveVm vm(spec);
    for (int input = 0; input < 500; ++input) {
      vm.advance(random() % 3);
      vm.apply(static_cast<Input::Kind>(random() % Input::Kind_ARRAYSIZE), random() % 2, random() % largest);
    }
    EXPECT_EQ(vm.state.digest(), reference_digest(spec, vm.step, vm.inputs)) << "seed " << seed;
    EXPECT_EQ(vm.state.digest(), vm.state.audit()) << "seed " << seed;
    EXPECT_LT(vm.fold.ByteSizeLong(), 2000);
  }
}

TEST(VmState, EachStepSeedAndWriteChangesTheDigest) {
  v1::VmSpec spec = busy_vm();
  std::set<uint64_t> digests{reference_digest(spec, 0, {}), reference_digest(spec, 1, {}),
                             reference_digest(spec, 0, {make_input(Input::WRITE, 3, 1)}),
                             reference_digest(spec, 0, {make_input(Input::WRITE, 4, 1)})};
  spec.mutable_behaviour()->set_seed(8);
  digests.insert(reference_digest(spec, 0, {}));
  EXPECT_EQ(digests.size(), 5);
}

TEST(VmState, AnAuditSeesWhatTheKeptDigestCannot) {
  LiveVm vm(busy_vm());
  for (const Region* region : vm.state.regions()) {
    std::byte& last = region->bytes(region->all()).back();
    last ^= std::byte{1};
    EXPECT_NE(vm.state.audit(), vm.state.digest());
    last ^= std::byte{1};
  }
  EXPECT_EQ(vm.state.audit(), vm.state.digest());
}

TEST(VmState, NoTwoWordsOfContentAreTheSame) {
  LiveVm vm(busy_vm());
  vm.advance(100);
  std::vector<uint64_t> words;
  for (const Region* region : vm.state.regions()) {
    const std::span<const std::byte> bytes = region->bytes(region->all());
    const std::span content(reinterpret_cast<const uint64_t*>(bytes.data()), bytes.size() / sizeof(uint64_t));
    std::ranges::copy_if(content, std::back_inserter(words), [](uint64_t word) { return word != 0; });
  }
  std::ranges::sort(words);
  EXPECT_EQ(std::ranges::adjacent_find(words), words.end());
  EXPECT_EQ(words.size() + kSlots, vm.state.nonzero_bytes().count() / sizeof(uint64_t));
}

TEST(VmState, ShrinkingFreesStateAndLaterWritesAndRegrowthRefillIt) {
  LiveVm vm(busy_vm());
  vm.apply(Input::SHRINK_BULK, 0, (128_KiB).count());
  vm.apply(Input::SHRINK_INITIAL, 0, (150_KiB).count());
  EXPECT_EQ(vm.held(kBulk), 384_KiB);
  EXPECT_EQ(vm.held(kInitial), 50_KiB);

  vm.advance(60'000);
  EXPECT_EQ(vm.held(kBulk), 512_KiB);
  for (const Bytes expected : {150_KiB, 200_KiB}) {
    vm.apply(Input::REGROW, 0, (100_KiB).count());
    EXPECT_EQ(vm.held(kInitial), expected);
  }
}

TEST(VmState, InitialStateGrowsToALargerRegrowth) {
  v1::VmSpec spec = busy_vm();
  add_regrowth(spec, 300_KiB);
  LiveVm vm(spec);
  EXPECT_EQ(vm.held(kInitial), 200_KiB);
  vm.apply(Input::REGROW, 0, (300_KiB).count());
  EXPECT_EQ(vm.held(kInitial), 300_KiB);
}

TEST(Region, AHurriedWriteAllocatesLittleMoreThanItsPage) {
  const RegionShape shape{.block_size = 4096, .blocks = 1 << 18};
  std::vector<uint64_t> ledger(shape.ledger_words());
  const MemoryFile file("test", Bytes{shape.size()});
  Region region(shape, ledger, &file, 0);
  region.set_hurried(true);
  region.generate({100'000, 1}, 1);
  EXPECT_LT(file.allocated(), MemoryFile::kUnit);
}

// How often each of 100 targets is written in 50 seconds, at 1,000 writes a second.
std::vector<int> count_writes(double skew) {
  const RegionShape shape{.block_size = 512, .blocks = 120};
  std::vector<uint64_t> ledger(shape.ledger_words());
  const Region region(shape, ledger, nullptr, 0);
  const WritePattern pattern(shape, {10, 100}, 512'000, skew);
  std::vector<int> counts(100);
  for (uint64_t step = 0; step < 50'000; step += 50) {
    pattern.play(region, step, step + 50, [&](uint64_t block) { ++counts.at(block - 10); });
  }
  return counts;
}

TEST(WritePattern, WritesEvenlyAtItsRate) {
  for (const int count : count_writes(0)) EXPECT_NEAR(count, 500, 100);
}

// How many blocks a guest with a period of a second writes in each tenth of ten periods, at 1,000 a second on average.
std::vector<int> writes_in_phases(uint64_t seed) {
  v1::GuestBehaviour guest;
  guest.set_seed(seed);
  guest.set_period_ms(1000);
  guest.set_busy_share(0.25);
  const RegionShape shape{.block_size = 512, .blocks = 1000};
  std::vector<uint64_t> ledger(shape.ledger_words());
  const Region region(shape, ledger, nullptr, 0);
  const WritePattern pattern(shape, region.all(), 512'000, 0, model::Rhythm(guest));
  std::vector<int> counts(100);
  for (uint64_t tenth = 0; tenth < counts.size(); ++tenth) {
    pattern.play(region, 100 * tenth, 100 * (tenth + 1), [&](uint64_t) { ++counts[tenth]; });
  }
  return counts;
}

TEST(WritePattern, WritesOnlyInTheBusyPartOfEachPeriodAtTheSameAverageRate) {
  const std::vector<int> counts = writes_in_phases(1);
  EXPECT_NEAR(std::reduce(counts.begin(), counts.end()), 10'000, 1);
  EXPECT_NEAR(std::ranges::max(counts), 400, 1);
  EXPECT_GE(std::ranges::count(counts, 0), 60);
  for (size_t tenth = 10; tenth < counts.size(); ++tenth) EXPECT_NEAR(counts[tenth], counts[tenth - 10], 1);
}

TEST(WritePattern, EachSeedHasItsOwnOffsetInThePeriod) {
  const std::vector<int> one = writes_in_phases(1);
  const std::vector<int> other = writes_in_phases(2);
  EXPECT_FALSE(std::ranges::equal(one, other, [](int left, int right) { return (left == 0) == (right == 0); }));
}

TEST(WritePattern, FollowsZipfsLaw) {
  const std::vector<int> counts = count_writes(1);
  EXPECT_EQ(std::reduce(counts.begin(), counts.end()), 50'000);
  EXPECT_NEAR(1.0 * counts[0] / counts[9], 10, 1.5);
  EXPECT_NEAR(1.0 * counts[4] / counts[49], 10, 1.5);
}

}  // namespace
}  // namespace baton::sim::testing
