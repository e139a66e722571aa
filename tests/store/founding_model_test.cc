// Tries the founding rules on every history of three members, up to a number of power cuts. The power fails after any
// step of a founding, and before it returns a disk may be emptied, unmounted, rolled back, made read-only or damaged.
#include <gtest/gtest.h>

#include <array>
#include <set>

#include "store/member/rules.h"

namespace baton::member {
namespace {

constexpr size_t kMembers = 3;
// Four take minutes.
constexpr int kPowerCuts = 3;

struct ModelDisk {
  uint64_t term = 0;
  uint64_t index = 0;
  // As Disk::log() gives it: it does not move until a majority serves.
  uint64_t commit = 0;
  uint64_t founding_term = 0;
  bool incomplete = false;
  bool damaged = false;
  // No member knows this: it has every confirmed write.
  bool current = false;

  auto operator<=>(const ModelDisk&) const = default;
};

// A member is sound again once it has caught up with a store that serves.
enum class Health { kSound, kEmptied, kRolledBack, kReadOnly, kDamaged };

struct World {
  std::array<ModelDisk, kMembers> disks;
  std::array<Health, kMembers> health{};
  // A volume that is not mounted, or a backup of one.
  std::optional<std::pair<size_t, ModelDisk>> aside;

  auto operator<=>(const World&) const = default;

  size_t count(Health wanted) const { return std::ranges::count(health, wanted); }

  Report report(size_t member) const {
    const ModelDisk& disk = disks[member];
    Report report;
    report.set_name(std::to_string(member));
    report.set_cluster_id(disk.index != 0 || disk.incomplete ? "x" : "");
    report.set_last_term(disk.term);
    report.set_last_index(disk.index);
    report.set_commit_index(disk.commit);
    report.set_founding_term(disk.founding_term);
    report.set_incomplete(disk.incomplete);
    report.set_damaged(disk.damaged);
    report.set_unfit(health[member] == Health::kReadOnly);
    return report;
  }

  Survey survey(size_t by) const { return {report((by + 1) % kMembers), report((by + 2) % kMembers)}; }
};

// Only the order of foundings and of indexes matters, so worlds that differ in nothing else become one.
World renumbered(World world) {
  std::vector<ModelDisk*> disks;
  for (ModelDisk& disk : world.disks) disks.push_back(&disk);
  if (world.aside) disks.push_back(&world.aside->second);
  std::set<uint64_t> foundings{0};
  std::set<uint64_t> indexes{0};
  for (const ModelDisk* disk : disks) {
    foundings.insert({disk->term / kTermsPerFounding, disk->founding_term / kTermsPerFounding});
    indexes.insert({disk->index, disk->commit});
  }
  const auto rank = [](const std::set<uint64_t>& all, uint64_t one) {
    return static_cast<uint64_t>(std::distance(all.begin(), all.find(one)));
  };
  for (ModelDisk* disk : disks) {
    for (uint64_t* term : {&disk->term, &disk->founding_term}) {
      *term = rank(foundings, *term / kTermsPerFounding) * kTermsPerFounding + *term % kTermsPerFounding;
    }
    for (uint64_t* index : {&disk->index, &disk->commit}) *index = rank(indexes, *index);
  }
  return world;
}

// Any disks may fail in ways that show. Nothing shows that a disk is old, so that one must be the only bad one.
std::vector<World> with_each_fault(const World& world) {
  std::vector<World> worlds{world};
  for (size_t member = 0; member < kMembers; ++member) {
    const Health before = world.health[member];
    const auto add = [&](Health health) -> World& {
      worlds.push_back(world);
      worlds.back().health[member] = health;
      return worlds.back();
    };
    const bool others_sound = world.count(Health::kSound) - (before == Health::kSound ? 1 : 0) == kMembers - 1;
    if (before == Health::kReadOnly) add(Health::kSound);
    if (others_sound || world.count(Health::kRolledBack) == 0) {
      World& unmounted = add(Health::kEmptied);
      unmounted.aside = {member, std::exchange(unmounted.disks[member], {})};
    }
    if (before == Health::kSound && world.count(Health::kRolledBack) == 0) {
      add(Health::kReadOnly);
      add(Health::kDamaged).disks[member].damaged = true;
    }
    if (before == Health::kSound) add(before).aside = {member, world.disks[member]};
    if (others_sound && world.aside && world.aside->first == member) {
      World& rolled_back = add(Health::kRolledBack);
      rolled_back.disks[member] = world.aside->second;
      rolled_back.aside.reset();
    }
  }
  return worlds;
}

class Search {
 public:
  void run() {
    World first;
    first.disks.fill({.term = 2, .index = 2, .commit = 2, .current = true});
    on_power_cut(first);
    for (int cuts = 1; cuts <= kPowerCuts; ++cuts) {
      for (const World& dark : std::exchange(next_, {})) {
        for (const World& world : with_each_fault(dark)) {
          if (::testing::Test::HasFailure()) return;
          if (!started_.insert(renumbered(world)).second) continue;
          const std::optional<size_t> founder = checked_founder(world);
          if (cuts == kPowerCuts) continue;
          on_power_cut(world);
          if (founder) found(world, *founder);
        }
      }
    }
  }

  size_t worlds() const { return started_.size(); }

 private:
  void on_power_cut(const World& world) {
    const auto [dark, is_new] = seen_.insert(renumbered(world));
    if (is_new) next_.push_back(*dark);
  }

  static std::string describe(const World& world) {
    std::string text;
    for (size_t member = 0; member < kMembers; ++member) {
      text += world.report(member).ShortDebugString() + (world.disks[member].current ? " (current)\n" : "\n");
    }
    return text;
  }

  static std::optional<size_t> checked_founder(const World& world) {
    std::optional<size_t> founder;
    for (size_t member = 0; member < kMembers; ++member) {
      if (!should_found(world.report(member), world.survey(member))) continue;
      EXPECT_FALSE(founder) << "two found the store:\n" << describe(world);
      founder = member;
    }
    const auto is_good = [&](size_t member) { return world.disks[member].current && !world.disks[member].damaged; };
    if (founder) {
      EXPECT_TRUE(is_good(*founder)) << *founder << " founds the store:\n" << describe(world);
    } else {
      EXPECT_LT(world.count(Health::kSound), kMembers - 1) << "nobody founds the store:\n" << describe(world);
    }
    return founder;
  }

  void found(World world, size_t founder) {
    world.disks[founder].founding_term = founding_term(world.report(founder), world.survey(founder));
    Report announced = world.report(founder);
    announced.set_state(Report::FOUNDING);
    for (const unsigned storing : {0, 1, 2, 3}) {
      World stored = world;
      for (const size_t step : {1, 2}) {
        const size_t member = (founder + step) % kMembers;
        const uint64_t term = term_to_store(world.report(member), {announced});
        if ((storing & step) != 0 && term != 0) stored.disks[member].founding_term = term;
      }
      on_power_cut(stored);
      if (!term_is_stored(announced, stored.survey(founder))) continue;
      for (const uint64_t elections : {1, 2}) start_alone(stored, founder, elections);
    }
  }

  void start_alone(World world, size_t founder, uint64_t elections) {
    ModelDisk& disk = world.disks[founder];
    disk.term = disk.founding_term + elections;
    disk.index += 2;
    disk.incomplete = false;
    on_power_cut(world);
    for (const size_t step : {1, 2}) {
      const size_t second = (founder + step) % kMembers;
      const size_t third = (founder + kMembers - step) % kMembers;
      World of_two = world;
      if (!join(of_two, second, founder)) continue;
      serve(of_two, founder, second);
      if (!join(of_two, third, founder)) continue;
      serve(of_two, founder, third);
      serve(of_two, second, third);
    }
  }

  bool join(World& world, size_t member, size_t leader) {
    if (world.health[member] == Health::kReadOnly) return false;
    ModelDisk& disk = world.disks[member];
    const ModelDisk& from = world.disks[leader];
    if (disk.index == 0) {
      disk.incomplete = true;
      on_power_cut(world);
      disk.term = disk.index = 1;
      on_power_cut(world);
    }
    disk.term = from.term;
    disk.index = from.index;
    disk.current = from.current;
    disk.damaged = false;
    on_power_cut(world);
    disk.incomplete = false;
    world.health[member] = world.health[leader] = Health::kSound;
    on_power_cut(world);
    return true;
  }

  // These two confirm a write. Only the leader learns that it is committed.
  void serve(World& world, size_t leader, size_t follower) {
    ModelDisk& leads = world.disks[leader];
    ModelDisk& follows = world.disks[follower];
    const ModelDisk& ahead = leads.index < follows.index ? follows : leads;
    follows.commit = ahead.index;
    leads.current = ahead.current;
    leads.index = ahead.index + 1;
    on_power_cut(world);
    leads.commit = follows.index = leads.index;
    for (ModelDisk& disk : world.disks) disk.current = &disk == &leads || &disk == &follows;
    if (world.aside) world.aside->second.current = false;
    on_power_cut(world);
  }

  std::set<World> seen_;
  std::set<World> started_;
  std::vector<World> next_;
};

TEST(FoundingModel, TheFounderHasEveryConfirmedWriteAndTwoSoundMembersAlwaysHaveOne) {
  Search search;
  search.run();
  EXPECT_GT(search.worlds(), 10'000);
}

}  // namespace
}  // namespace baton::member
