// What a call or an event costs the controllers must not grow with the fleet or with its history.
//
// The mirror and its indexes are ordered containers, so a walk shows in the count of steps from one element to the
// next. The linker sends each such step through this file.
#include <fmt/core.h>

#include "control/cluster/membership.h"
#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "tests/control/rig.h"

namespace {
thread_local size_t steps = 0;
}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming, cert-dcl37-c, cert-dcl51-cpp)
#define BATON_COUNT(function)                      \
  extern "C" void* __real_##function(void* node);  \
  extern "C" void* __wrap_##function(void* node) { \
    ++steps;                                       \
    return __real_##function(node);                \
  }
BATON_COUNT(_ZSt18_Rb_tree_incrementPSt18_Rb_tree_node_base)
BATON_COUNT(_ZSt18_Rb_tree_incrementPKSt18_Rb_tree_node_base)
BATON_COUNT(_ZSt18_Rb_tree_decrementPSt18_Rb_tree_node_base)
BATON_COUNT(_ZSt18_Rb_tree_decrementPKSt18_Rb_tree_node_base)
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming, cert-dcl37-c, cert-dcl51-cpp)

namespace baton::control {
namespace {

constexpr int kSmall = 2500;
constexpr int kLarge = 7500;
constexpr int kHostsInRack = 100;

// Two controllers and four hosts take part. A third controller only beats, and its hosts only have records. Each of
// those has a VM, and in its past a call that decided something, a migration and a drain.
class SizedFleet : public Rig {
 public:
  explicit SizedFleet(int others) {
    start_controllers(2);
    for (const char* name : {"a", "b", "c", "d"}) add_host(name);
    add_vm("vm", "a");
    add_vm("other", "b");
    wait(7s);
    old_etag = call(&Api::get_vm, named("vm"))->etag();
    beat();
    wait(1s);
    store::Transaction past;
    std::string rack;
    for (int i = 0; i < others; ++i) {
      if (i % kHostsInRack == 0) rack = next_rack();
      add_records(past, i, rack);
    }
    store.write(past);
    // Until the voters have been chosen again.
    wait(35s);
  }

  size_t steps_of(const std::function<void(SizedFleet&)>& work) {
    const size_t before = steps;
    const Time end = queue.now() + 2s;
    work(*this);
    queue.run_until(end);
    return steps - before;
  }

  // From before all those calls.
  std::string old_etag;

 private:
  void TestBody() override {}

  void beat() {
    store.write({.puts = {{keys::kMember + "third", ""}}});
    queue.at(queue.now() + 300ms, [this] { beat(); });
  }

  // Of the third controller's.
  std::string next_rack() {
    for (;;) {
      std::string rack = fmt::format("x{}", ++racks_tried_);
      const auto ranks_lower = [&](const Node& node) {
        return Membership::rank(node.name, rack) < Membership::rank("third", rack);
      };
      if (std::ranges::all_of(nodes, ranks_lower)) return rack;
    }
  }

  void add_records(store::Transaction& transaction, int number, const std::string& rack) {
    const uint64_t generation = parse_cluster_record(store.entries().at(keys::kCluster)).generation();
    const std::string name = fmt::format("x{}", number);
    const auto add = [&](const std::string& prefix, auto record, const std::string& text) {
      transaction.puts.push_back({prefix + name, parse<decltype(record)>(text).SerializeAsString()});
    };
    add(keys::kHost, cluster::HostRecord{},
        fmt::format("spec {{ name: '{}' rack: '{}' vm_slots: 1 labels {{ key: 'age' value: 'old' }} }} "
                    "run: 1 generation: {}",
                    name, rack, generation));
    add(keys::kVm, cluster::VmRecord{},
        fmt::format("name: '{0}' owner: '{0}' running_run: 1 generation: {1}", name, generation));
    add(keys::kReceipt, cluster::Receipt{}, fmt::format("decided: {0} created {{ order: {0} }}", number));
    add(keys::kMigration, cluster::MigrationRecord{},
        fmt::format("migration {{ name: '{0}' vm: '{0}' source: '{0}' state: COMPLETED }}", name));
    add(keys::kDrain, cluster::DrainRecord{},
        fmt::format("drain {{ name: '{0}' state: FINISHED }} hosts: '{0}'", name));
    for (int topic = 0; number == 0 && topic < 256; ++topic) {
      transaction.puts.push_back({keys::kTopic + std::to_string(topic), "decided"});
    }
  }

  int racks_tried_ = 0;
};

TEST(Work, DoesNotGrowWithTheFleet) {
  const std::vector<std::pair<std::string, std::function<void(SizedFleet&)>>> cases{
      {"nothing", [](SizedFleet&) {}},
      {"reads",
       [](SizedFleet& fleet) {
         EXPECT_TRUE(fleet.call(&Api::get_cluster, "").ok());
         EXPECT_TRUE(fleet.call(&Api::get_vm, "name: 'vm'").ok());
         EXPECT_TRUE(fleet.call(&Api::get_host, "name: 'a'").ok());
         EXPECT_TRUE(fleet.call(&Api::list_vms, "host: 'a'").ok());
         EXPECT_TRUE(fleet.call(&Api::list_migrations, "filter { vm: 'vm' }").ok());
         EXPECT_TRUE(fleet.call(&Api::list_audit, "").ok());
       }},
      {"first pages",
       [](SizedFleet& fleet) {
         EXPECT_TRUE(fleet.call(&Api::list_vms, "").ok());
         EXPECT_TRUE(fleet.call(&Api::list_hosts, "").ok());
         EXPECT_TRUE(fleet.call(&Api::list_migrations, "").ok());
         EXPECT_TRUE(fleet.call(&Api::list_drains, "").ok());
       }},
      {"lists of the few",
       [](SizedFleet& fleet) {
         EXPECT_TRUE(fleet.call(&Api::list_vms, "states: [MIGRATING, IN_DOUBT]").ok());
         EXPECT_TRUE(fleet.call(&Api::list_hosts, "only_cordoned: true").ok());
         EXPECT_TRUE(fleet.call(&Api::list_hosts, "states: [UNREACHABLE, FENCED]").ok());
         EXPECT_TRUE(fleet.call(&Api::list_migrations, "filter { states: RUNNING }").ok());
         EXPECT_TRUE(fleet.call(&Api::list_drains, "states: RUNNING").ok());
       }},
      {"metrics", [](SizedFleet& fleet) { EXPECT_GT(fleet.planner().controller.stats().hosts, 0); }},
      {"a migration with an old etag",
       [](SizedFleet& fleet) {
         fleet.migrate("vm", fmt::format("destination: 'c' etag: '{}'", fleet.old_etag));
         fleet.complete("vm");
       }},
      {"a new VM", [](SizedFleet& fleet) { fleet.add_vm("new", "d"); }},
      {"a cordon",
       [](SizedFleet& fleet) {
         EXPECT_TRUE(fleet.call(&Api::cordon_hosts, "selector { hosts: 'x7' } reason: 'test'").ok());
       }},
      {"labels",
       [](SizedFleet& fleet) {
         EXPECT_TRUE(
             fleet.call(&Api::set_host_labels, "selector { hosts: 'x9' } set { key: 'fan' value: 'bad' }").ok());
         const std::string old = "labels { key: 'age' value: 'old' }";
         const std::string both = fmt::format("selector {{ {} labels {{ key: 'fan' value: 'bad' }} }}", old);
         EXPECT_EQ(fleet.call(&Api::list_hosts, both)->hosts_size(), 1);
         EXPECT_TRUE(fleet.call(&Api::cordon_hosts, both + " reason: 'test'").ok());
         EXPECT_EQ(fleet.call(&Api::list_hosts, fmt::format("selector {{ {} }}", old))->hosts_size(), 100);
       }},
      {"a drain", [](SizedFleet& fleet) { fleet.drain(fleet.start_drain("selector { hosts: 'x8' }")); }},
      {"a controller's death", [](SizedFleet& fleet) { fleet.other_than(fleet.planner()).kill(); }},
  };
  SizedFleet small{kSmall};
  SizedFleet large{kLarge};
  for (const auto& [name, work] : cases) {
    const size_t few = small.steps_of(work);
    // A single walk over anything would take all of that difference.
    EXPECT_LT(large.steps_of(work), few + (kLarge - kSmall) / 4) << name;
    EXPECT_GT(few, 0) << name;
  }
}

TEST(Work, OfARolloutsHostDoesNotGrowWithTheFleet) {
  const auto steps_in = [](int size) {
    SizedFleet fleet{size};
    fleet.call(&Api::start_rollout, "name: 'r' all_hosts: true limits { max_hosts: 1 }").value();
    // Until placement has been told of every host.
    fleet.wait(8s);
    return fleet.steps_of([](SizedFleet& fleet) {
      const auto taken = fleet.call(&Api::take_rollout_host, "rollout: 'r'").value();
      const std::string lease = fmt::format("host: '{}' lease: '{}'", taken.host(), taken.lease());
      EXPECT_TRUE(fleet.call(&Api::report_rollout_host, "rollout: 'r' state: DONE " + lease).ok());
      fleet.wait(500ms);
      EXPECT_EQ(fleet.call(&Api::list_rollout_hosts, "states: EMPTYING")->hosts_size(), 1);
    });
  };
  EXPECT_LT(steps_in(kLarge), steps_in(kSmall) + (kLarge - kSmall) / 4);
}

// VMs of as many sizes and three priorities are down, and fit no host that is left.
class SizedOutage : public Rig {
 public:
  explicit SizedOutage(int down) {
    start_controllers(2);
    for (const char* name : {"a", "b", "c", "d"}) add_host(name, {.memory = 16_MiB});
    const int lost = down / kVmsOnHost;
    for (int i = 0; i < lost; ++i) add_host(fmt::format("lost{}", i));
    add_host("last", {.memory = 1_MiB});
    add_vm("vm", "a");
    add_vm("small", "last");
    for (int i = 0; i < down; ++i) {
      const Bytes memory = 1_GiB + 4_KiB * (i * 7919 % down);
      call(&Api::create_vm,
           fmt::format("name: 'x{}' host: 'lost{}' spec {{ memory_bytes: {} }} policy {{ priority: {} }}", i, i % lost,
                       memory.count(), i % 3))
          .value();
    }
    for (int i = 0; i < lost; ++i) fence(fmt::format("lost{}", i));
    wait(35s);
  }

 private:
  static constexpr int kVmsOnHost = 50;

  void TestBody() override {}
};

TEST(Work, DoesNotGrowWithTheVmsThatAreDown) {
  constexpr int kFew = 500;
  constexpr int kMany = 2500;
  const std::vector<std::pair<std::string, std::function<void(Rig&)>>> cases{
      {"nothing", [](Rig&) {}},
      {"a new VM", [](Rig& rig) { rig.add_vm("new", "d"); }},
      {"a migration",
       [](Rig& rig) {
         rig.migrate("vm");
         rig.complete("vm");
       }},
      {"a deletion", [](Rig& rig) { rig.call(&Api::delete_vm, "name: 'new'").value(); }},
      {"a host for one of them",
       [](Rig& rig) {
         rig.add_host("large", {.slots = 1});
         rig.wait(1s);
         EXPECT_EQ(rig.call(&Api::get_host, "name: 'large'")->vms(), 1);
       }},
      {"another fence",
       [](Rig& rig) {
         rig.fence("last");
         rig.wait(1s);
         EXPECT_NE(rig.record("small").owner(), "last");
       }},
  };
  const auto steps_of = [](Rig& rig, const auto& work) {
    const size_t before = steps;
    const Time end = rig.queue.now() + 2s;
    work(rig);
    rig.queue.run_until(end);
    return steps - before;
  };
  SizedOutage small{kFew};
  SizedOutage large{kMany};
  for (const auto& [name, work] : cases) {
    const size_t few = steps_of(small, work);
    const size_t many = steps_of(large, work);
    RecordProperty(name, fmt::format("{} and {}", few, many));
    EXPECT_LT(many, few + (kMany - kFew) / 2) << name;
  }
}

// A rollout whose window is full. Half of its hosts wait for a migration that never ends, and workers hold the others.
class SizedWindow : public Rig {
 public:
  static constexpr int kHosts = 400;

  explicit SizedWindow(int window) {
    start_controllers(2);
    for (int i = 0; i < kHosts; ++i) add_host(name_of(i), {.rack = name_of(i), .labels = {{"old", "yes"}}});
    for (int i = 0; i < kHosts / 4; ++i) add_host("spare-" + name_of(i));
    for (int i = 0; i < kHosts; ++i) {
      if (i < window / 2 || (i >= window && i < window + 20)) add_vm("vm-" + name_of(i), name_of(i));
    }
    call(&Api::start_rollout, "name: 'r' selector { labels { key: 'old' value: 'yes' } } " +
                                  fmt::format("limits {{ max_hosts: {} }}", window))
        .value();
    wait(5s);
    for (int i = 0; i < window / 2; ++i) take();
    for (const cluster::VmRecord& vm : open_attempts()) stuck_.insert(vm.name());
    EXPECT_EQ(stuck_.size(), window / 2);
  }

  // Beyond those of as long a rest.
  int64_t steps_for_one_more_host() {
    const int64_t resting = steps_of([] {});
    int64_t sum = steps_of([this] { report(); }) - resting;
    std::vector<cluster::VmRecord> moving = open_attempts();
    std::erase_if(moving, [this](const cluster::VmRecord& vm) { return stuck_.contains(vm.name()); });
    EXPECT_THAT(moving, testing::SizeIs(1));
    sum += steps_of([&] { complete(moving.at(0).name()); }) - resting;
    return sum + steps_of([this] { take(); }) - resting;
  }

 private:
  void TestBody() override {}

  static std::string name_of(int number) { return fmt::format("h{:03}", number); }
  void take() {
    held_ = call(&Api::take_rollout_host, "rollout: 'r'").value();
    EXPECT_NE(held_.host(), "");
  }
  void report() {
    const std::string lease = fmt::format("host: '{}' lease: '{}'", held_.host(), held_.lease());
    call(&Api::report_rollout_host, "rollout: 'r' state: DONE " + lease).value();
  }
  int64_t steps_of(const std::function<void()>& work) {
    const size_t before = steps;
    const Time end = queue.now() + 2s;
    work();
    queue.run_until(end);
    return static_cast<int64_t>(steps - before);
  }

  Names stuck_;
  v1::TakeRolloutHostResponse held_;
};

TEST(Work, OfARolloutsHostDoesNotGrowWithTheWindow) {
  constexpr int kNarrow = 40;
  constexpr int kWide = 360;
  const auto steps_in = [](int size) {
    constexpr int kRounds = 8;
    SizedWindow window{size};
    int64_t sum = 0;
    for (int i = 0; i < kRounds; ++i) sum += window.steps_for_one_more_host();
    return sum / kRounds;
  };
  const int64_t few = steps_in(kNarrow);
  const int64_t many = steps_in(kWide);
  RecordProperty("steps", fmt::format("{} and {}", few, many));
  // A single walk over the window would take all of that difference.
  EXPECT_LT(many, few + (kWide - kNarrow) / 2);
  EXPECT_GT(few, 0);
}

}  // namespace
}  // namespace baton::control
