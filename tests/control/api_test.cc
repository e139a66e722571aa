// Refusals, idempotency, paging and the audit trail.
#include <fmt/core.h>

#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using Code = absl::StatusCode;
using testing::ElementsAre;

class ApiTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    add_host("a");
    add_host("b", {.slots = 1});
    add_vm("vm", "a");
  }

  // All but the controllers' own signs of life.
  std::map<std::string, std::string> contents() const {
    std::map<std::string, std::string> values;
    for (const auto& [key, entry] : store.entries()) {
      if (!key.starts_with(keys::kMember)) values[key] = entry.value;
    }
    return values;
  }
};

TEST_F(ApiTest, MalformedRequestsAreRefusedAndChangeNothing) {
  const auto before = contents();
  for (const char* request :
       {"name: 'x/y' spec { memory_bytes: 4096 }", "name: 'x'", "name: 'x' spec { memory_bytes: 18446744073709551615 }",
        "name: 'x' spec { memory_bytes: 4096 devices { model: 'a1' } }",
        "name: 'x' spec { memory_bytes: 4096 devices { count: 1 } }",
        "name: 'x' spec { memory_bytes: 4096 behaviour { zero_fraction: nan } }"}) {
    EXPECT_THAT(call(&Api::create_vm, request), Fails(Code::kInvalidArgument)) << request;
  }
  for (const char* settings :
       {"pause_budget_ms: 0", "deadline_ms: 0", "max_throttle_percent: 100", "max_guest_loss_ms: 0"}) {
    EXPECT_THAT(call(&Api::start_migration, fmt::format("vm: 'vm' settings {{ {} }}", settings)),
                Fails(Code::kInvalidArgument));
  }
  EXPECT_THAT(call(&Api::start_drain, ""), Fails(Code::kInvalidArgument));
  EXPECT_THAT(call(&Api::list_audit, "token: 'nonsense'"), Fails(Code::kInvalidArgument));
  EXPECT_EQ(contents(), before);
}

TEST_F(ApiTest, UnknownNamesAreNotFound) {
  EXPECT_THAT(call(&Api::get_vm, named("nope")), Fails(Code::kNotFound));
  EXPECT_THAT(call(&Api::fence_host, named("nope")), Fails(Code::kNotFound));
  EXPECT_THAT(call(&Api::cancel_migration, named("nope")), Fails(Code::kNotFound));
  EXPECT_THAT(call(&Api::pause_drain, named("nope")), Fails(Code::kNotFound));
  EXPECT_THAT(call(&Api::start_migration, "vm: 'vm' destination: 'nope'"), Fails(Code::kNotFound));
  EXPECT_THAT(call(&Api::start_drain, "selector { hosts: 'a' racks: 'nope' }"), Fails(Code::kNotFound));
}

TEST_F(ApiTest, ADestinationThatWillNotDoIsRefused) {
  add_vm("filler", "b");
  add_host("other-model", {.models = {"b2"}});
  add_host("other-pool", {.labels = {{"pool", "x"}}});
  const auto before = contents();
  EXPECT_THAT(call(&Api::start_migration, "vm: 'vm' destination: 'b'"), Fails(Code::kResourceExhausted));
  for (const char* destination : {"a", "other-model", "other-pool"}) {
    EXPECT_THAT(call(&Api::start_migration, fmt::format("vm: 'vm' destination: '{}'", destination)),
                Fails(Code::kFailedPrecondition));
  }
  EXPECT_EQ(contents(), before);
}

TEST_F(ApiTest, AMigratingVmCanBeNeitherMigratedNorDeleted) {
  migrate("vm");
  EXPECT_THAT(call(&Api::start_migration, "vm: 'vm'"), Fails(Code::kFailedPrecondition));
  EXPECT_THAT(call(&Api::delete_vm, named("vm")), Fails(Code::kFailedPrecondition));
}

TEST_F(ApiTest, ARepeatedKeyReturnsTheSameMigrationFromAnyController) {
  const std::string first = migrate("vm", "idempotency_key: 'k'");
  complete("vm");
  asked = &other_than(*asked);
  EXPECT_EQ(migrate("vm", "idempotency_key: 'k'"), first);
  EXPECT_TRUE(open_attempts().empty());
  EXPECT_THAT(call(&Api::start_migration, "vm: 'vm' destination: 'a' idempotency_key: 'k'"),
              Fails(Code::kInvalidArgument));
}

TEST_F(ApiTest, AChangeWhoseOutcomeWasLostTakesEffectOnce) {
  store.weather.lost_replies = 0.4;
  for (int i = 0; i < 20; ++i) {
    const std::string request = fmt::format("selector {{ hosts: 'b' }} idempotency_key: 'k{}'", i);
    for (int tries = 0; !call(&Api::start_drain, request).ok(); ++tries) ASSERT_LT(tries, 20);
  }
  store.weather = {};
  EXPECT_EQ(call(&Api::list_drains, "")->drains_size(), 20);
}

TEST_F(ApiTest, TwoControllersCannotFillOneSlot) {
  int created = 0;
  const std::string creation = "host: 'b' spec { memory_bytes: 4096 }" + etag_of_cluster();
  for (Node& node : nodes) {
    for (const char* suffix : {"x", "y"}) {
      auto request = parse<v1::CreateVmRequest>(creation + named(node.name + suffix));
      node.controller.api().create_vm(kCaller, request, [&](const auto& vm) { created += vm.ok(); });
    }
  }
  wait(1s);
  EXPECT_EQ(created, 1);
  EXPECT_EQ(call(&Api::get_host, named("b"))->vms(), 1);
}

TEST_F(Rig, TwoCreationsOfOneNameEachHoldTheirOwnSlot) {
  start_controller();
  add_host("large");
  const std::string etag = etag_of_cluster();
  const auto create = [&](const std::string& name, const std::string& host) {
    const auto request =
        parse<v1::CreateVmRequest>(named(name) + etag + "host: '" + host + "' spec { memory_bytes: 4096 }");
    asked->controller.api().create_vm(kCaller, request, [](const auto&) {});
  };
  for (int i = 0; i < 20; ++i) {
    const std::string small = fmt::format("small{}", i);
    add_host(small, {.slots = 2});
    add_vm(small + "-first", small);
    create(small + "-twin", small);
    create(small + "-twin", "large");
    create(small + "-other", small);
    wait(1s);
    EXPECT_LE(call(&Api::get_host, named(small))->vms(), 2);
  }
}

TEST_F(Rig, ACreationThatReachesTheStoreLateFindsItsSlotTaken) {
  start_controller();
  add_host("small", {.slots = 2});
  add_vm("first", "small");
  const std::string etag = etag_of_cluster();
  const auto create = [&](const std::string& name) {
    const auto request = parse<v1::CreateVmRequest>(named(name) + etag + "host: 'small' spec { memory_bytes: 4096 }");
    asked->controller.api().create_vm(kCaller, request, [](const auto&) {});
  };
  create("late");
  // The read that comes before its write has left by then.
  wait(100us);
  // The write leaves within one latency, and is told that its outcome is unknown no sooner than one more after that.
  store.weather = {.latency = 100ms, .late_requests = 1, .earliness = 5s, .lateness = 6s};
  wait(110ms);
  // Its retry must wait for a read too, so a rival is the first to find the slot free.
  store.weather = {.latency = 100ms};
  for (int i = 0; i < 300; ++i) {
    create("rival");
    wait(10ms);
  }
  wait(5s);
  ASSERT_EQ(record("rival").owner(), "small");
  EXPECT_EQ(call(&Api::get_host, named("small"))->vms(), 2);
}

TEST_F(Rig, ACreationAndAMigrationCannotFillOneSlot) {
  start_controllers(2);
  add_host("source");
  for (int i = 0; i < 40; ++i) {
    const std::string vm = fmt::format("vm{}", i);
    const std::string host = fmt::format("small{}", i);
    add_host(host, {.slots = 1 + static_cast<uint32_t>(i % 2)});
    add_vm(vm, "source");
    const std::string etag = etag_of_cluster();
    const auto move =
        parse<v1::StartMigrationRequest>(fmt::format("vm: '{}' destination: '{}'", vm, host) + etag_of_vm(vm));
    planner().controller.api().start_migration(kCaller, move, [](const auto&) {});
    wait(i * 250us);
    for (const char* suffix : {"x", "y"}) {
      const auto create = parse<v1::CreateVmRequest>(
          fmt::format("name: '{}{}' host: '{}' spec {{ memory_bytes: 4096 }}", vm, suffix, host) + etag);
      other_than(planner()).controller.api().create_vm(kCaller, create, [](const auto&) {});
    }
    wait(1s);
    const v1::Host after = call(&Api::get_host, named(host)).value();
    EXPECT_EQ(after.vms() + after.reserved_slots(), after.spec().vm_slots()) << host;
  }
}

TEST_F(Rig, ThePlacementThatTakesTheLastSlotMayOvertakeAnother) {
  start_controllers(2);
  store.weather.latency = 8ms;
  for (int i = 0; i < 200; ++i) {
    const std::string small = fmt::format("small{}", i);
    const std::string source = fmt::format("source{}", i);
    add_host(source);
    add_host(small, {.slots = 3});
    asked = &planner();
    add_vm(small + "-first", small);
    for (const char* suffix : {"-x", "-y"}) add_vm(source + suffix, source);
    const std::string etag = etag_of_cluster();
    std::vector<v1::StartMigrationRequest> moves;
    for (const std::string& vm : {source + "-x", source + "-y"}) {
      moves.push_back(
          parse<v1::StartMigrationRequest>(fmt::format("vm: '{}' destination: '{}'", vm, small) + etag_of_vm(vm)));
    }
    for (const auto& move : moves) planner().controller.api().start_migration(kCaller, move, [](const auto&) {});
    wait(10ms + i * 100us);
    const auto create = parse<v1::CreateVmRequest>(
        fmt::format("name: '{0}-new' host: '{0}' spec {{ memory_bytes: 4096 }}", small) + etag);
    other_than(planner()).controller.api().create_vm(kCaller, create, [](const auto&) {});
    wait(200ms);
    const v1::Host after = call(&Api::get_host, named(small)).value();
    EXPECT_LE(after.vms() + after.reserved_slots(), 3) << small;
  }
}

TEST_F(ApiTest, EachVmOfABatchSucceedsOrFailsAlone) {
  const auto one = [](const char* name) {
    return fmt::format("vms {{ name: '{}' spec {{ memory_bytes: 1 }} }}", name);
  };
  EXPECT_THAT(call(&Api::create_vms, one("x") + one("vm") + one("y")), Fails(Code::kAlreadyExists));
  EXPECT_EQ(call(&Api::list_vms, "")->vms_size(), 3);
}

TEST_F(ApiTest, AVmIsStartingUntilItsHostSaysThatItRuns) {
  host("a").sends_reports = false;
  add_vm("new", "a");
  wait(1s);
  EXPECT_EQ(call(&Api::get_vm, named("new"))->state(), v1::Vm::STARTING);
  host("a").sends_reports = true;
  wait(300ms);
  for (Node& node : nodes) {
    asked = &node;
    EXPECT_EQ(call(&Api::get_vm, named("new"))->state(), v1::Vm::RUNNING);
    EXPECT_EQ(call(&Api::get_vm, named("new"))->started_from(), "boot");
  }
}

TEST_F(ApiTest, AVmThatHasMovedIsNotSaidToHaveBooted) {
  wait(1s);
  ASSERT_EQ(call(&Api::get_vm, named("vm"))->started_from(), "boot");
  migrate("vm");
  complete("vm");
  EXPECT_EQ(call(&Api::get_vm, named("vm"))->started_from(), "");
}

TEST_F(ApiTest, ARecreatedVmStartsAboveTheOldOnesEpochAndAttempts) {
  migrate("vm");
  complete("vm");
  const cluster::VmRecord old = record("vm");
  call(&Api::delete_vm, named("vm")).value();
  wait(100ms);
  EXPECT_THAT(call(&Api::get_vm, named("vm")), Fails(Code::kNotFound));
  add_vm("vm", "a");
  EXPECT_GT(record("vm").first_epoch(), old.epoch());
  EXPECT_GT(record("vm").last_attempt(), old.last_attempt());
}

TEST_F(ApiTest, PagesCoverEveryVmOnce) {
  add_vms(6, "a");
  std::vector<int> sizes;
  std::set<std::string> names;
  std::string token;
  do {
    const auto page = call(&Api::list_vms, fmt::format("page {{ size: 3 token: '{}' }}", token)).value();
    sizes.push_back(page.vms_size());
    for (const auto& vm : page.vms()) names.insert(vm.name());
    token = page.next_page_token();
  } while (!token.empty());
  EXPECT_THAT(sizes, ElementsAre(3, 3, 1));
  EXPECT_EQ(names.size(), 7);
}

TEST_F(ApiTest, APageOfLargeDrainsIsShort) {
  std::string selector;
  for (int i = 0; i < 300; ++i) selector += fmt::format("hosts: '{}' ", add_host(fmt::format("{:063}", i)).spec.name());
  for (int i = 0; i < 20; ++i) start_drain("selector { " + selector + "}");
  const auto first = call(&Api::list_drains, "").value();
  EXPECT_LT(first.ByteSizeLong(), 300 << 10);
  const auto rest = call(&Api::list_drains, fmt::format("page {{ token: '{}' }}", first.next_page_token())).value();
  EXPECT_EQ(first.drains_size() + rest.drains_size(), 20);
}

TEST_F(ApiTest, ADrainWithManyWordyBlockersFitsOneAnswer) {
  for (const char* name : {"full", "empty"}) add_host(name, {.slots = 2000});
  add_vms(1001, "full");
  std::string selector;
  for (int i = 0; i < 170'000; ++i) selector += "hosts: 'full' ";
  const std::string name = start_drain("selector { " + selector + "} limits { parallel: 1001 at_once: true }");
  cluster::Ending ending;
  ending.mutable_failure()->set_reason(v1::REASON_STALLED);
  ending.mutable_failure()->set_detail(std::string(1536, 'x'));
  ending.mutable_failure()->set_advice(std::string(1536, 'x'));
  for (uint32_t device = 0; device < 256; ++device) ending.mutable_failure()->add_devices(device);
  for (int round = 0; round < 100 && drain(name).vms_blocked() < 1000; ++round) {
    for (const cluster::VmRecord& vm : open_attempts()) {
      if (vm.name() != "full-vm0") host("full").change(vm.name(), cluster::Change::CLOSE, ending);
    }
    wait(1s);
  }
  EXPECT_EQ(drain(name).vms_blocked(), 1000);
  EXPECT_LT(call(&Api::list_drains, "")->ByteSizeLong(), 4 << 20);
}

TEST_F(ApiTest, TheAuditTrailSaysWhoAskedForWhatNewestFirst) {
  const std::string name = migrate("vm");
  const auto first = call(&Api::list_audit, "size: 1").value();
  ASSERT_EQ(first.entries_size(), 1);
  EXPECT_EQ(first.entries(0).caller(), "operator:alice");
  EXPECT_EQ(first.entries(0).call(), "StartMigration");
  EXPECT_EQ(first.entries(0).subject(), name + " of vm");
  const auto rest = call(&Api::list_audit, fmt::format("token: '{}'", first.next_page_token())).value();
  ASSERT_EQ(rest.entries_size(), 1);
  EXPECT_EQ(rest.entries(0).call(), "CreateVm");
}

TEST_F(ApiTest, AWatchHearsWhatThereIsAndThenEachChange) {
  migrate("vm");
  std::vector<v1::Migration::State> states;
  asked->controller.api().watch_migrations(WatchId{1}, parse<v1::MigrationFilter>("vm: 'vm'"),
                                           [&](const auto& migration) { states.push_back(migration->state()); });
  wait(50ms);
  complete("vm");
  asked->controller.api().unwatch(WatchId{1});
  migrate("vm");
  EXPECT_THAT(states, ElementsAre(v1::Migration::RUNNING, v1::Migration::COMPLETED));
}

TEST_F(ApiTest, OverloadIsRefusedWithAHint) {
  absl::Status last;
  for (int i = 0; i < 30'000 && last.ok(); ++i) {
    asked->controller.api().get_vm(parse<v1::GetRequest>(named("vm")), [&](const auto& vm) { last = vm.status(); });
  }
  EXPECT_EQ(last.code(), Code::kResourceExhausted);
  EXPECT_TRUE(last.GetPayload(kRetryAfterMs));
  wait(100ms);
  EXPECT_TRUE(call(&Api::get_vm, named("vm")).ok());
}

TEST_F(Rig, FinishedMigrationsAndReceiptsExpire) {
  start_controller({.keep_finished = 10s, .keep_receipts = 20s});
  add_host("a");
  add_host("b");
  add_vm("vm", "a");
  const std::string name = migrate("vm");
  wait(15s);
  complete("vm");
  EXPECT_TRUE(call(&Api::get_migration, named(name)).ok());
  wait(12s);
  EXPECT_THAT(call(&Api::get_migration, named(name)), Fails(Code::kNotFound));
  EXPECT_EQ(call(&Api::list_audit, "")->entries_size(), 0);
}

}  // namespace
}  // namespace baton::control
