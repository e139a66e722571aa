// The rule by which cells share a limit, against cells and commands that are modelled here.
#include "cli/zone/shares.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <numeric>
#include <random>

#include "cli/zone/steward.h"

namespace baton::cli {
namespace {

using testing::ElementsAre;
using testing::Pair;

// A cell takes a place for each piece of its work, as far as its limit allows.
class Model {
 public:
  Model(uint32_t limit, const std::vector<uint32_t>& work, uint64_t cap = 0) {
    v1::ZoneShare share;
    share.set_limit(limit);
    share.set_cap_bytes_per_s(cap);
    for (size_t i = 0; i < work.size(); ++i) share.add_cells(name(i));
    for (size_t i = 0; i < work.size(); ++i) {
      share.set_cell(name(i));
      cells.held[name(i)] = {.share = share, .cap_bytes_per_s = cap / work.size(), .wanted = work[i]};
    }
  }

  static std::string name(size_t cell) { return {static_cast<char>('a' + cell)}; }

  void write(const Holding& next) {
    Holding& cell = cells.held.at(next.share.cell());
    if (next.share.version() != cell.share.version() + 1) return;
    cell.share = next.share;
    cell.places = next.places;
    cell.cap_bytes_per_s = next.cap_bytes_per_s;
  }
  void fill(const std::string& name) {
    Holding& cell = cells.held.at(name);
    cell.taken = std::max(cell.taken, std::min(cell.places, cell.wanted));
  }
  void finish_one(const std::string& name) {
    Holding& cell = cells.held.at(name);
    if (cell.taken == 0) return;
    --cell.taken;
    cell.is_over = --cell.wanted == 0;
  }
  void settle(const NewLimits& limits = {}) {
    for (int round = 0; round < 10; ++round) {
      for (const auto& [name, cell] : cells.held) {
        if (!cell.answers) continue;
        if (const auto next = next_holding(name, cells, name == "a" ? limits : NewLimits{})) write(*next);
      }
    }
  }
  auto each(auto Holding::*field) const {
    std::vector<uint64_t> values;
    for (const auto& [name, cell] : cells.held) values.push_back(cell.*field);
    return values;
  }
  std::vector<uint64_t> places() const { return each(&Holding::places); }
  // What the cells could have out at once, whatever any command did next.
  uint64_t most_out() const {
    uint64_t sum = 0;
    for (const auto& [name, cell] : cells.held) sum += std::max(cell.places, cell.taken);
    return sum;
  }
  void finish(const std::string& name) {
    Holding& cell = cells.held.at(name);
    cell.taken = cell.wanted = 0;
    cell.is_over = true;
  }

  Holdings cells;
};

TEST(Shares, AreDealtInProportionToTheWork) {
  Model zone(10, {100, 300, 100});
  zone.settle();
  EXPECT_THAT(zone.places(), ElementsAre(2, 6, 2));
  EXPECT_THAT(deal(2, {{"a", 5}, {"b", 9}, {"c", 7}}), ElementsAre(Pair("a", 0), Pair("b", 1), Pair("c", 1)));
}

TEST(Shares, NoneIsUsedUntilEveryCellHasStarted) {
  Model zone(10, {100, 100, 100});
  zone.cells.held.erase("c");
  zone.settle();
  EXPECT_THAT(zone.places(), ElementsAre(0, 0));
}

TEST(Shares, ACellThatFinishesGivesItsPlacesAndItsCapToTheOthers) {
  Model zone(9, {100, 100, 100}, 600);
  zone.settle();
  zone.finish("a");
  zone.settle();
  EXPECT_THAT(zone.places(), ElementsAre(0, 5, 4));
  EXPECT_THAT(zone.each(&Holding::cap_bytes_per_s), ElementsAre(200, 300, 300));
  EXPECT_EQ(zone.cells.held["a"].share.stage(), v1::ZoneShare::STARTED);
  zone.finish("b");
  zone.finish("c");
  zone.settle();
  EXPECT_EQ(zone.cells.held["a"].share.stage(), v1::ZoneShare::OVER);
}

TEST(Shares, ASilentCellKeepsItsPlacesAndIsGivenNoMore) {
  Model zone(9, {100, 100, 100});
  zone.settle();
  zone.cells.held["b"].answers = false;
  zone.finish("a");
  zone.settle();
  EXPECT_THAT(zone.places(), ElementsAre(0, 3, 6));
}

TEST(Shares, APlaceThatWasTakenAsItWasGivenArrivesOnlyOnceItIsFree) {
  Model zone(2, {5, 5});
  zone.settle();
  Holdings seen = zone.cells;
  seen.held["a"].wanted = 0;
  zone.fill("a");
  zone.write(next_holding("a", seen).value());
  zone.settle();
  EXPECT_THAT(zone.places(), ElementsAre(0, 1));
  zone.finish_one("a");
  zone.settle();
  EXPECT_THAT(zone.places(), ElementsAre(0, 2));
}

TEST(Shares, TheLimitCanBeLoweredAndRaised) {
  Model zone(12, {100, 100, 100});
  zone.settle();
  zone.settle({.limit = 3});
  EXPECT_EQ(cell_in_debt(zone.cells), std::nullopt);
  EXPECT_EQ(zone.most_out(), 3);
  zone.settle({.limit = 30});
  EXPECT_EQ(zone.most_out(), 30);
  EXPECT_THAT(zone.places(), testing::Each(testing::Ge(8)));
}

TEST(Shares, ARestoredCellLearnsWhatItHadGivenAway) {
  Model zone(4, {100, 100});
  zone.settle();
  const Holding backup = zone.cells.held["a"];
  zone.finish("a");
  zone.settle();
  zone.cells.held["a"] = backup;
  zone.settle();
  EXPECT_THAT(zone.places(), ElementsAre(0, 4));
}

TEST(Shares, APlaceThatARestoredCellGaveTwiceIsTakenBack) {
  Model zone(3, {100, 100, 100});
  zone.settle();
  zone.finish("b");
  const Holding backup = zone.cells.held["b"];
  zone.settle();
  ASSERT_THAT(zone.places(), ElementsAre(2, 0, 1));
  zone.cells.held["b"] = backup;
  Holdings seen = zone.cells;
  seen.held.erase("a");
  zone.write(next_holding("b", seen).value());
  zone.settle();
  EXPECT_EQ(zone.most_out(), 3);
}

TEST(Shares, ARestoredCellUsesAndGivesNoPlaceWhileTheCellThatHasThemIsSilent) {
  for (const bool has_an_old_reading : {false, true}) {
    Model zone(3, {100, 100, 100});
    zone.settle();
    const Holdings early = zone.cells;
    zone.finish("b");
    zone.settle();
    ASSERT_THAT(zone.places(), ElementsAre(2, 0, 1));

    Holding& restored = zone.cells.held["b"] = early.held.at("b");
    restored.share.set_is_restored(true);
    restored.sated_at = 0;
    zone.cells.held["c"].read_at = restored.version_seen_at = Time{1s};
    for (const char* cell : {"b", "c", "b", "c"}) {
      Holdings seen = zone.cells;
      (seen.held["a"] = early.held.at("a")).answers = false;
      if (!has_an_old_reading) seen.held.erase("a");
      if (const auto next = next_holding(cell, seen)) zone.write(*next);
    }
    EXPECT_THAT(zone.places(), ElementsAre(2, 0, 1));
    EXPECT_TRUE(restored.share.is_restored());

    zone.cells.held["a"].read_at = Time{1s};
    zone.settle();
    EXPECT_FALSE(restored.share.is_restored());
    EXPECT_EQ(zone.most_out(), 3);
  }
}

TEST(Shares, NoCellBeginsAnythingWhileTheOthersUseUpALoweredLimit) {
  Model zone(6, {100, 100, 100});
  zone.settle();
  for (const char* cell : {"a", "b", "c"}) zone.fill(cell);
  zone.settle({.limit = 3});
  std::mt19937 random(1);
  size_t begun = 0;
  for (int step = 0; step < 100; ++step) {
    zone.finish_one(Model::name(random() % 3));
    zone.settle();
    const auto taken = [&] {
      return std::accumulate(zone.cells.held.begin(), zone.cells.held.end(), 0U,
                             [](uint32_t sum, const auto& each) { return sum + each.second.taken; });
    };
    const uint32_t before = taken();
    for (const char* cell : {"a", "b", "c"}) zone.fill(cell);
    ASSERT_LE(taken(), std::max(before, 3U)) << step;
    begun += taken() - before;
  }
  EXPECT_GT(begun, 20);
}

TEST(Shares, HostsThatDieInAFinishedCellTakePlacesFromTheOthers) {
  Model zone(4, {1, 100, 100});
  zone.finish("a");
  zone.settle();
  for (const auto& [dead, left] : {std::pair{1, 3}, {4, 0}, {0, 4}}) {
    zone.cells.held["a"].taken = zone.cells.held["a"].wanted = dead;
    zone.settle();
    EXPECT_EQ(zone.places()[1] + zone.places()[2], left) << dead;
  }
}

TEST(Shares, ACellThatLeftPlacesIdleGetsThoseThatNoOtherWants) {
  Model zone(1, {5, 1});
  zone.cells.held["a"].sated_at = 0;
  zone.settle();
  EXPECT_THAT(zone.places(), ElementsAre(0, 1));
  zone.finish("b");
  zone.settle();
  EXPECT_THAT(zone.places(), ElementsAre(1, 0));
}

TEST(Shares, TheLimitCanBeRaisedOnceTheFirstCellHasLostItsRecord) {
  Model zone(1, {5, 5});
  zone.settle();
  zone.cells.held.erase("a");
  zone.cells.gone = {"a"};
  zone.write(next_holding("b", zone.cells, {.limit = 3}).value());
  EXPECT_THAT(zone.places(), ElementsAre(2));
}

// Three commands have readings of any age, misjudge what cells want, and die. Their writes arrive in any order, late or
// never. Afterwards one command that sees everything must still finish the work, with every place.
TEST(Shares, TheLimitHoldsWhateverTheCommandsSeeAndNoPlaceIsLost) {
  size_t waits_for_a_giver = 0;
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const auto below = [&](size_t bound) { return static_cast<uint32_t>(random() % bound); };
    std::vector<uint32_t> work(2 + below(4));
    for (uint32_t& pieces : work) pieces = 1 + below(40);
    uint32_t highest_limit = 1 + below(12);
    Model zone(highest_limit, work);
    std::array<Holdings, 3> commands;
    std::vector<Holding> on_their_way;
    for (int step = 0; step < 1500; ++step) {
      const std::string cell = Model::name(below(work.size()));
      Holdings& seen = commands[below(commands.size())];
      const uint32_t draw = below(100);
      if (draw < 35) {
        Holding& reading = seen.held[cell] = zone.cells.held[cell];
        if (below(4) == 0) reading.sated_at = reading.taken;
        waits_for_a_giver += reading.taken > reading.places;
      } else if (draw < 60 && seen.held.contains(cell)) {
        NewLimits limits;
        if (cell == "a" && seed % 2 == 1 && below(20) == 0) limits.limit = 1 + below(12);
        if (const auto next = next_holding(cell, seen, limits)) on_their_way.push_back(*next);
      } else if (draw < 80 && !on_their_way.empty()) {
        std::swap(on_their_way[below(on_their_way.size())], on_their_way.back());
        if (below(5) > 0) zone.write(on_their_way.back());
        on_their_way.pop_back();
      } else if (draw < 92) {
        zone.fill(cell);
      } else if (draw < 99) {
        zone.finish_one(cell);
      } else {
        seen = {};
      }
      const uint32_t limit = zone.cells.held["a"].share.limit();
      highest_limit = std::max(highest_limit, limit);
      ASSERT_LE(zone.most_out(), highest_limit) << "seed " << seed << ", step " << step;
    }
    for (int round = 0; round < 400; ++round) {
      zone.settle();
      for (const auto& [name, cell] : zone.cells.held) zone.fill(name);
      for (const auto& [name, cell] : zone.cells.held) zone.finish_one(name);
      if (zone.cells.held["a"].share.stage() == v1::ZoneShare::OVER) break;
    }
    ASSERT_THAT(zone.each(&Holding::wanted), testing::Each(0)) << "seed " << seed;
    ASSERT_EQ(zone.most_out(), zone.cells.held["a"].share.limit()) << "seed " << seed;
  }
  EXPECT_GT(waits_for_a_giver, 100);
}

std::string reason_for(const std::vector<std::string>& texts) {
  std::map<std::string, v1::Rollout> parts;
  for (const std::string& text : texts) {
    v1::Rollout& part = parts[Model::name(parts.size())];
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text + " limits { max_failures: 2 }", &part));
  }
  return reason_to_halt(parts);
}

TEST(Halts, FollowAnyCellsOrTheFailuresOfAll) {
  EXPECT_EQ(reason_for({"failures: 1", ""}), "");
  EXPECT_EQ(reason_for({"", "state: HALTED"}), "it halted in cell b");
  EXPECT_EQ(reason_for({"failures: 1", "state: INCOMPLETE failures: 1"}), "2 of the zone's hosts have failed");
  EXPECT_EQ(reason_for({"failures: 1", "state: INCOMPLETE failures: 1 zone { failures_are_excused: true }"}), "");
  EXPECT_EQ(reason_for({"failures: 1", "state: PAUSED failures: 1"}), "");
}

TEST(Shares, AReadingFromBeforeALimitWasLoweredDoesNotUndoThat) {
  Model zone(4, {9, 9});
  zone.settle();
  for (const char* cell : {"a", "b"}) zone.fill(cell);
  const Holding earlier = zone.cells.held.at("a");
  zone.settle({.limit = 2});
  const uint32_t lowered = zone.cells.held.at("b").places;
  ASSERT_LT(lowered, 2);

  zone.cells.held.at("a") = earlier;
  zone.cells.held.at("b").version_seen_at = earlier.read_at + 1ms;
  EXPECT_EQ(next_holding("b", zone.cells).value_or(zone.cells.held.at("b")).places, lowered);
}

TEST(Shares, ACommandThatHasNeverReadACellLeavesWhatWasWithheldForIt) {
  Model zone(6, {9, 9, 9});
  zone.settle();
  for (const char* cell : {"a", "b", "c"}) zone.fill(cell);
  zone.settle({.limit = 2});
  for (const char* cell : {"b", "b", "c", "c"}) zone.finish_one(cell);
  zone.settle();
  ASSERT_EQ(zone.most_out(), 2);

  const uint32_t out_in_silent_cell = zone.cells.held.extract("a").mapped().taken;
  zone.settle();
  EXPECT_EQ(out_in_silent_cell + zone.most_out(), 2);
}

}  // namespace
}  // namespace baton::cli
