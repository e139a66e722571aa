// The store's voters are spread, so that racks which stand side by side hold no majority.
#include "control/hosts/voters.h"

#include <fmt/core.h>

#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

// Hosts are named hRACK-N.
int fewest_neighbouring_racks_with_a_majority(const auto& voters) {
  std::vector<int> racks;
  for (const std::string& name : voters) racks.push_back(std::stoi(name.substr(1)));
  std::ranges::sort(racks);
  int fewest = INT_MAX;
  for (size_t last = racks.size() / 2; last < racks.size(); ++last)
    fewest = std::min(fewest, racks[last] - racks[last - racks.size() / 2] + 1);
  return fewest;
}

class ChoiceOfVoters : public testing::Test {
 protected:
  void put_rack(int rack, bool up = true) {
    for (int i = 0; i < 5; ++i) {
      cluster::HostRecord record;
      record.mutable_spec()->set_rack(fmt::format("rack-{}", rack));
      record.set_unreachable(!up);
      fleet.on_put({fmt::format("{}h{}-{}", keys::kHost, rack, i), record.SerializeAsString(), ++revision});
    }
  }

  Fleet fleet;
  Revision revision = 0;
};

TEST_F(ChoiceOfVoters, ItTakesOverTwoFifthsOfTheRacksAtEverySizeAndANewRackChangesFewVoters) {
  std::vector<std::string> before;
  for (int racks = 1; racks <= 300; ++racks) {
    put_rack(racks - 1);
    const std::vector<std::string> voters = best_voters(fleet);
    EXPECT_GT(5 * fewest_neighbouring_racks_with_a_majority(voters), 2 * racks) << racks;
    std::vector<std::string> kept;
    std::ranges::set_intersection(before, voters, std::back_inserter(kept));
    EXPECT_GE(kept.size(), racks > 100 ? 8 : 0) << racks;
    before = voters;
  }
}

TEST_F(ChoiceOfVoters, VotersThatReplaceThoseOfDeadRacksAreInRacksOfTheirOwn) {
  for (int rack = 0; rack < 150; ++rack) put_rack(rack, /*up=*/rack >= 50);
  const std::vector<std::string> voters = best_voters(fleet);
  std::set<int> racks;
  for (const std::string& name : voters) racks.insert(std::stoi(name.substr(1)));
  EXPECT_EQ(racks.size(), kMostVoters);
  EXPECT_GE(*racks.begin(), 50);
  EXPECT_GT(fewest_neighbouring_racks_with_a_majority(voters), 30);
}

TEST_F(Rig, VotersThatAnEarlierVersionChoseSideBySideAreReplaced) {
  start_controllers(1);
  for (int rack = 0; rack < 45; ++rack) add_host(fmt::format("h{}-0", rack), {.rack = fmt::format("rack-{}", rack)});
  wait(2s);
  cluster::QuorumRecord quorum;
  quorum.ParseFromString(store.entries().at(keys::kQuorum).value);
  EXPECT_GT(fewest_neighbouring_racks_with_a_majority(quorum.voters()), 18);

  planner().kill();
  wait(1s);
  Names side_by_side;
  for (size_t rack = 0; rack < kMostVoters; ++rack) side_by_side.insert(fmt::format("h{}-0", rack));
  quorum.mutable_voters()->Assign(side_by_side.begin(), side_by_side.end());
  const auto client = store.connect(queue);
  client->commit({.puts = {{keys::kQuorum, quorum.SerializeAsString()}}}, [](const auto&) {});
  wait(1s);
  ASSERT_EQ(store.entries().at(keys::kQuorum).value, quorum.SerializeAsString());
  start_controller();
  wait(15s);
  quorum.ParseFromString(store.entries().at(keys::kQuorum).value);
  EXPECT_GT(fewest_neighbouring_racks_with_a_majority(quorum.voters()), 18);
}

}  // namespace
}  // namespace baton::control
