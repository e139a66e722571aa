// Room that has been promised is not given again, and a VM that is down has first call on the rest.
#include <fmt/core.h>

#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using testing::SizeIs;

class PromisedRoomTest : public Rig {
 protected:
  // The first three hosts take no VM, and keep a majority of the voters up.
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"v0", "v1", "v2"}) add_host(name, {.slots = 0});
  }

  void add_hosts(int count, const HostPlan& plan) {
    for (int i = 0; i < count; ++i) add_host(fmt::format("h{}", i), plan);
    wait(2s);
  }
  // Each controller is asked for that many at the same moment.
  void create_together(int count, const std::vector<Node*>& controllers) {
    const std::string etag = etag_of_cluster();
    for (Node* node : controllers) {
      for (int i = 0; i < count; ++i) {
        const std::string text = fmt::format("name: '{}-{}' spec {{ memory_bytes: 1 }} {}", node->name, i, etag);
        node->controller.api().create_vm(caller, parse<v1::CreateVmRequest>(text), [](const auto&) {});
      }
    }
    wait(5s);
  }
  // Each write that books the reserve finds that another controller has just done so, unless a turn holds that back.
  void outrun_every_booking() {
    store.on_sent = [this, turn_ends = Time::min()](const store::Transaction& sent) mutable {
      const auto put = std::ranges::find(sent.puts, keys::kReserveBooking, &store::Entry::key);
      if (put == sent.puts.end()) return;
      if (put->value.starts_with("turn")) turn_ends = queue.now() + 2s;
      if (queue.now() >= turn_ends) store.write({.puts = {{keys::kReserveBooking, "nearer:1:0"}}});
    };
  }
  size_t stored_under(const std::string& prefix) const {
    return std::ranges::count_if(store.entries(), [&](const auto& entry) { return entry.first.starts_with(prefix); });
  }
  void cordon(const std::string& name) {
    call(&Api::cordon_hosts, fmt::format("selector {{ hosts: '{}' }} reason: 'test'", name)).value();
  }
  void uncordon(const std::string& name) {
    call(&Api::uncordon_hosts, fmt::format("selector {{ hosts: '{}' }}", name)).value();
  }
  // VM "db" is down, "web" runs on h1, and the only room is on h2, which is cordoned.
  void lose_a_host_beside_a_cordoned_spare() {
    add_hosts(3, {.slots = 1});
    add_vm("db", "h0");
    add_vm("web", "h1");
    cordon("h2");
    fence("h0");
    wait(1s);
  }
  // VM "db" on h0 fits no other host until a smaller one has moved.
  void fragment_the_room(int count) {
    add_hosts(count, {.memory = 16_MiB});
    add_vm("web1", "h1", vm_spec(8_MiB));
    add_vm("web2", "h2", vm_spec(8_MiB));
    add_vm("db", "h0", vm_spec(16_MiB));
  }
};

TEST_F(PromisedRoomTest, VmsCreatedTogetherOnTwoControllersLeaveTheReserve) {
  add_hosts(10, {.slots = 10});
  call(&Api::set_fencing, "policy { reserve_percent: 40 }").value();
  create_together(50, {&nodes.front(), &nodes.back()});
  EXPECT_EQ(stored_under(keys::kVm), 60);
}

TEST_F(PromisedRoomTest, AThousandVmsCanBeCreatedTogetherUnderAReserve) {
  add_hosts(40, {.slots = 50});
  call(&Api::set_fencing, "policy { reserve_percent: 10 }").value();
  create_together(500, {&nodes.front(), &nodes.back()});
  EXPECT_EQ(stored_under(keys::kVm), 1000);
}

TEST_F(PromisedRoomTest, ACreationAndARolloutThatKeepLosingTheReserveEachGetATurn) {
  add_hosts(4, {.slots = 4});
  call(&Api::set_fencing, "policy { reserve_percent: 10 }").value();
  outrun_every_booking();
  EXPECT_TRUE(call(&Api::create_vm, "name: 'new' host: 'h1' spec { memory_bytes: 1 }").ok());
  call(&Api::start_rollout, "name: 'r' selector { hosts: 'h0' } limits { max_hosts: 1 }").value();
  wait(5s);
  EXPECT_EQ(stored_under(keys::kCordon), 1);
}

TEST_F(PromisedRoomTest, ACreationWaitsOutAnotherControllersTurnThoughThatNeverUsesIt) {
  add_hosts(4, {.slots = 4});
  call(&Api::set_fencing, "policy { reserve_percent: 10 }").value();
  store.write({.puts = {{keys::kReserveBooking, "turn of another"}}});
  const Time began = queue.now();
  EXPECT_TRUE(call(&Api::create_vm, "name: 'new' spec { memory_bytes: 1 }").ok());
  EXPECT_GE(queue.now() - began, 2s);
}

TEST_F(PromisedRoomTest, TheReserveAllowsForTheVmsThatADrainHasYetToMove) {
  add_hosts(4, {.slots = 4});
  add_vms(4, "h0");
  call(&Api::set_fencing, "policy { reserve_percent: 50 }").value();
  start_drain("selector { hosts: 'h0' } limits { parallel: 1 }");
  EXPECT_THAT(call(&Api::create_vm, "name: 'new' spec { memory_bytes: 1 }"), Fails(StatusCode::kResourceExhausted));
}

TEST_F(PromisedRoomTest, ARolloutsReserveAllowsForAVmThatIsArriving) {
  add_hosts(4, {.slots = 2});
  for (const char* name : {"h0", "h1", "h2", "h3"}) add_vms(1, name);
  const std::string limits = "limits { max_hosts: 2 reserve_percent: 10 }";
  call(&Api::start_rollout, "name: 'r' selector { hosts: ['h0', 'h1', 'h2', 'h3'] } " + limits).value();
  wait(5s);
  EXPECT_EQ(stored_under(keys::kCordon), 1);
}

TEST_F(PromisedRoomTest, ANewVmOnAnotherControllerDoesNotGetRoomBeforeOneThatIsDown) {
  lose_a_host_beside_a_cordoned_spare();
  asked = &other_than(planner());
  uncordon("h2");
  EXPECT_THAT(call(&Api::create_vm, "name: 'new' spec { memory_bytes: 1 }"), Fails(StatusCode::kResourceExhausted));
  wait(1s);
  EXPECT_EQ(record("db").owner(), "h2");
}

TEST_F(PromisedRoomTest, NorDoesAnEmergencyDrain) {
  lose_a_host_beside_a_cordoned_spare();
  uncordon("h2");
  start_drain("selector { hosts: 'h1' } overrides { emergency: true }");
  wait(1s);
  EXPECT_EQ(record("db").owner(), "h2");
}

TEST_F(PromisedRoomTest, ARolloutNeitherFillsThatRoomNorCordonsIt) {
  lose_a_host_beside_a_cordoned_spare();
  uncordon("h2");
  call(&Api::start_rollout, "name: 'r' selector { hosts: ['h1', 'h2'] } limits { max_hosts: 1 }").value();
  wait(1s);
  EXPECT_EQ(record("db").owner(), "h2");
}

TEST_F(PromisedRoomTest, AVmThatIsDownAndFitsNowhereHoldsUpNothing) {
  add_hosts(2, {.slots = 2, .memory = 8_MiB});
  add_host("large", {.memory = 64_MiB});
  add_vm("db", "large", vm_spec(64_MiB));
  fence("large");
  wait(1s);
  add_vms(2, "h0");
  const std::string name = start_drain("selector { hosts: 'h0' }");
  complete_all();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
}

TEST_F(PromisedRoomTest, NoRoomIsKeptForAVmThatIsInDoubt) {
  add_hosts(3, {.slots = 1});
  add_vm("db", "h0");
  migrate("db", "destination: 'h1'");
  arm("db");
  fence("h0");
  wait(1s);
  ASSERT_TRUE(record("db").has_attempt());
  EXPECT_TRUE(call(&Api::create_vm, "name: 'new' spec { memory_bytes: 1 }").ok());
}

TEST_F(PromisedRoomTest, RoomIsMadeThoughAnUnreachableHostHasSome) {
  fragment_the_room(4);
  host("h3").go_silent();
  wait(15s);
  fence("h0");
  wait(1s);
  complete_all();
  wait(1s);
  EXPECT_THAT(record("db").owner(), testing::AnyOf("h1", "h2"));
}

TEST_F(PromisedRoomTest, RoomIsMadeForAVmThatItsHostHasFailedToStart) {
  fragment_the_room(3);
  host("h0").boots = false;
  for (const auto kind : {cluster::Change::RECOVER, cluster::Change::START_FAILED}) {
    host("h0").change("db", kind);
    wait(1s);
  }
  complete_all();
  wait(1s);
  EXPECT_THAT(record("db").owner(), testing::AnyOf("h1", "h2"));
}

TEST_F(PromisedRoomTest, AnotherControllerGivesAwayNoneOfTheRoomThatIsBeingMade) {
  fragment_the_room(3);
  fence("h0");
  wait(1s);
  ASSERT_THAT(open_attempts(), SizeIs(1));
  asked = &other_than(planner());
  EXPECT_THAT(call(&Api::create_vm, "name: 'new' spec { memory_bytes: 1 }"), Fails(StatusCode::kResourceExhausted));
}

TEST_F(PromisedRoomTest, ADrainWaitsForAHostOfTheKindThatItsVmNeeds) {
  const HostPlan in_pool{.labels = {{"pool", "batch"}}};
  add_hosts(1, in_pool);
  add_vm("job", "h0");
  const std::string name = start_drain("selector { hosts: 'h0' } limits { wait_for_room: true }");
  wait(10s);
  EXPECT_EQ(drain(name).state(), v1::Drain::RUNNING);
  add_host("replacement", in_pool);
  wait(1s);
  complete_all();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
}

}  // namespace
}  // namespace baton::control
