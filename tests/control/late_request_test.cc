// Requests that arrive late, or twice.
#include <fmt/core.h>

#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using Code = absl::StatusCode;
using testing::HasSubstr;

class LateRequestTest : public Rig {
 protected:
  void SetUp() override {
    for (int i = 0; i < 2; ++i) start_controller({.keep_finished = 60s});
    wait(2s);
    for (const char* name : {"a", "b"}) add_host(name);
    add_vm("vm", "a");
    wait(7s);  // A controller that has just started calls nobody unreachable.
  }

  std::string fence_of(const std::string& name) { return fmt::format("{} run: {}", named(name), host(name).run); }
  void restart_controllers() {
    for (Node& node : nodes) node.kill();
    asked = &start_controller();
  }
};

TEST_F(LateRequestTest, AKeyThatWasRefusedIsRefusedAtEveryControllerOnceTheObstacleIsGone) {
  const std::string deletion = named("vm") + etag_of_vm("vm") + "idempotency_key: 'k'";
  migrate("vm");
  const absl::Status refusal = call(&Api::delete_vm, deletion).status();
  ASSERT_EQ(refusal.code(), Code::kFailedPrecondition);
  complete("vm");
  asked = &other_than(*asked);
  EXPECT_EQ(call(&Api::delete_vm, deletion).status(), refusal);
  EXPECT_FALSE(record("vm").deleting());
  EXPECT_EQ(call(&Api::list_audit, "")->entries(0).call(), "StartMigration");
}

TEST_F(LateRequestTest, ACallIsNotRefusedWhileItsOwnWriteIsOnItsWay) {
  store.weather = {.latency = 20ms, .lost_replies = 0.3, .late_requests = 0.3, .earliness = 1s, .lateness = 3s};
  std::map<std::string, absl::Status> answers;
  for (int i = 0; i < 40; ++i) {
    const std::string key = fmt::format("k{}", i);
    const std::string request =
        fmt::format("name: 'new{}' host: 'b' spec {{ memory_bytes: 1 }} idempotency_key: '{}'", i / 2, key);
    do answers[key] = call(&Api::create_vm, request).status();
    while (absl::IsUnavailable(answers[key]));
  }
  store.weather = {};
  wait(5s);
  for (const auto& [key, status] : answers) {
    cluster::Receipt receipt;
    receipt.ParseFromString(store.entries().at(keys::kReceipt + key).value);
    EXPECT_EQ(receipt.refusal_code(), status.raw_code()) << key;
  }
}

TEST_F(LateRequestTest, ACallIsNotPlannedAgainOnceItsCallerHasGone) {
  bool gone = false;
  const auto request = parse<v1::ChangeRequest>(named("vm") + etag_of_vm("vm"));
  store.weather.latency = 50ms;
  Api& api = asked->controller.api();
  api.run_for({kCaller, [&] { return std::exchange(gone, true) ? absl::CancelledError() : absl::OkStatus(); }},
              [&] { api.delete_vm(kCaller, request, [](const auto&) {}); });
  wait(5s);
  EXPECT_FALSE(record("vm").deleting());
}

TEST_F(LateRequestTest, ADeletionOrAMigrationIsOfTheVmThatItsSenderSaw) {
  const std::string etag = etag_of_vm("vm");
  migrate("vm");
  complete("vm");
  ASSERT_TRUE(call(&Api::delete_vm, named("vm") + etag).ok());
  wait(1s);
  add_vm("vm", "a");
  EXPECT_THAT(call(&Api::delete_vm, named("vm") + etag), Fails(Code::kFailedPrecondition));
  EXPECT_THAT(call(&Api::start_migration, "vm: 'vm'" + etag), Fails(Code::kFailedPrecondition));
}

TEST_F(LateRequestTest, AHostsLateWordThatAVmIsGoneDoesNotRemoveALaterOne) {
  const auto removal = parse<cluster::HostMessage>(
      fmt::format("change {{ vm: 'vm' change {{ kind: REMOVE epoch: {} }} }}", record("vm").epoch()));
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  wait(1s);
  add_vm("vm", "a");
  host("a").go_silent();
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  host("a").send(removal);
  wait(500ms);
  EXPECT_TRUE(call(&Api::get_vm, named("vm")).ok());
}

TEST_F(LateRequestTest, AnEtagThatWasWaitedForIsFromBeforeTheCallsOfThatWaitAndNoOthers) {
  const auto lift_after = [&](const std::string& waited) {
    const std::string etag = call(&Api::get_cluster, "waited_ms: " + waited)->etag();
    return call(&Api::uncordon_hosts, "selector { hosts: 'a' } etag: '" + etag + "'");
  };
  ASSERT_TRUE(call(&Api::cordon_hosts, "selector { hosts: 'a' } reason: 'repairs'").ok());
  wait(1s);
  EXPECT_THAT(lift_after("2000"), Fails(Code::kFailedPrecondition));
  // The cluster's clock stands still for that minute.
  for (Node& node : nodes) node.kill();
  wait(60s);
  asked = &start_controller();
  wait(5s);
  EXPECT_TRUE(lift_after("60000").ok());
}

TEST_F(LateRequestTest, AControllerOnAnotherMachineCannotTellHowLongAnOutageWas) {
  ASSERT_TRUE(call(&Api::cordon_hosts, "selector { hosts: 'a' } reason: 'repairs'").ok());
  for (Node& node : nodes) node.kill();
  wait(60s);
  asked = &start_controller({.steady_clock = 2});
  wait(5s);
  const std::string etag = call(&Api::get_cluster, "waited_ms: 60000")->etag();
  EXPECT_THAT(call(&Api::uncordon_hosts, "selector { hosts: 'a' } etag: '" + etag + "'"),
              Fails(Code::kFailedPrecondition));
}

TEST_F(LateRequestTest, AnEtagIsFromWhenItsCallerDecidedHoweverLateTheReadArrives) {
  const auto decide = [&] { return "decided_at { " + call(&Api::get_cluster, "")->now().DebugString() + "} "; };
  const auto uncordon = [&](const std::string& decision) {
    return call(&Api::uncordon_hosts,
                "selector { hosts: 'a' } etag: '" + call(&Api::get_cluster, decision)->etag() + "'");
  };
  const std::string before = decide();
  wait(5ms);
  call(&Api::cordon_hosts, "selector { hosts: 'a' } reason: 'repairs'").value();
  wait(5ms);
  const std::string after = decide();
  wait(10s);
  EXPECT_THAT(uncordon(before), Fails(Code::kFailedPrecondition));
  EXPECT_TRUE(uncordon(after).ok());

  asked = &start_controller();
  wait(2s);
  EXPECT_THAT(call(&Api::get_cluster, after), Fails(Code::kAborted));
  EXPECT_THAT(call(&Api::get_vm, named("vm") + after), Fails(Code::kAborted));
  EXPECT_THAT(call(&Api::list_vms, after), Fails(Code::kAborted));
}

TEST_F(LateRequestTest, ACancelFromBeforeAnOperatorStartedTheMigrationIsRefused) {
  const std::string early = etag_of_cluster();
  EXPECT_THAT(call(&Api::cancel_migration, named(migrate("vm")) + early), Fails(Code::kFailedPrecondition));
}

TEST_F(LateRequestTest, NoChangeIsMadeWithoutAnEtag) {
  add_vm("idle", "a");
  const std::string migration = named(migrate("vm"));
  const std::string drain = named(start_drain("selector { hosts: 'a' } limits { parallel: 1 }"));
  std::vector<absl::Status> answers;
  const auto ask = [&]<typename Request, typename Response>(
                       void (Api::*method)(const Caller&, Request, Reply<Response>), const std::string& text) {
    (asked->controller.api().*method)(kCaller, parse<Request>(text),
                                      [&](const auto& answer) { answers.push_back(answer.status()); });
  };
  ask(&Api::create_vm, named("new") + "spec { memory_bytes: 1 }");
  ask(&Api::start_migration, "vm: 'idle'");
  ask(&Api::update_migration, migration + "settings { deadline_ms: 500000 }");
  ask(&Api::cancel_migration, migration);
  ask(&Api::cordon_hosts, "selector { hosts: 'b' } reason: 'repairs'");
  ask(&Api::uncordon_hosts, "selector { hosts: 'a' }");
  ask(&Api::undrain_hosts, "selector { hosts: 'a' }");
  ask(&Api::start_drain, "selector { hosts: 'b' }");
  ask(&Api::update_drain, drain + "cap_bytes_per_s: 100000000");
  ask(&Api::pause_drain, drain);
  ask(&Api::cancel_drain, drain);
  ask(&Api::set_host_bandwidth, "selector { hosts: 'a' } bandwidth { cap_bytes_per_s: 100000000 }");
  ask(&Api::set_rack_bandwidth, "racks: 'r0' bandwidth { cap_bytes_per_s: 100000000 }");
  asked->controller.api().revoke_certificate(kCaller, {}, parse<v1::RevokeCertificateRequest>(named("host:x")),
                                             [&](const auto& answer) { answers.push_back(answer.status()); });
  wait(1s);
  ASSERT_EQ(answers.size(), 14);
  for (const absl::Status& answer : answers) EXPECT_THAT(answer.ToString(), testing::HasSubstr("lacks an etag"));
}

TEST_F(LateRequestTest, ARevocationThatCouldMatchNoCertificateIsRefused) {
  absl::Status status;
  const auto request = parse<v1::RevokeCertificateRequest>(named("host:x:00AB") + etag_of_cluster());
  asked->controller.api().revoke_certificate(kCaller, {}, request,
                                             [&](const auto& answer) { status = answer.status(); });
  wait(1s);
  EXPECT_EQ(status.code(), Code::kInvalidArgument);
}

TEST_F(LateRequestTest, SuchARevocationFromAnEarlierVersionCanBeLifted) {
  const std::string record = parse<v1::Revocation>(named("host:x:00AB")).SerializeAsString();
  store.write({.puts = {{keys::kRevocation + "host:x:00AB", record}}});
  wait(1s);
  EXPECT_TRUE(call(&Api::lift_revocation, named("host:x:00AB")).ok());
}

TEST_F(LateRequestTest, NoCordonOrRevocationIsLiftedByARequestFromBeforeItWasMade) {
  const std::string early = etag_of_cluster();
  ASSERT_TRUE(call(&Api::cordon_hosts, "selector { hosts: 'a' hosts: 'b' } reason: 'repairs' force: true").ok());
  asked->controller.api().revoke_certificate(kCaller, {}, parse<v1::RevokeCertificateRequest>(named("host:x") + early),
                                             [](const auto&) {});
  wait(1s);
  EXPECT_THAT(call(&Api::uncordon_hosts, "selector { hosts: 'a' }" + early), Fails(Code::kFailedPrecondition));
  EXPECT_THAT(call(&Api::lift_revocation, named("host:x") + early), Fails(Code::kFailedPrecondition));

  const std::string late = etag_of_cluster();
  EXPECT_TRUE(call(&Api::uncordon_hosts, "selector { hosts: 'a' }" + late).ok());
  EXPECT_TRUE(call(&Api::uncordon_hosts, "selector { hosts: 'b' }" + late).ok());
  EXPECT_TRUE(call(&Api::lift_revocation, named("host:x") + late).ok());
}

TEST_F(LateRequestTest, NoSettingIsChangedByARequestFromBeforeAnOperatorLastSetIt) {
  const std::string drain = named(start_drain("selector { hosts: 'a' }"));
  const std::string migration = named(record("vm").migration());
  const auto set_all = [&](int value, const std::string& etag) {
    const std::string cap = fmt::format("cap_bytes_per_s: {}000000", value);
    return std::vector<Code>{
        call(&Api::update_migration, fmt::format("{} settings {{ deadline_ms: {}00000 }} {}", migration, value, etag))
            .status()
            .code(),
        call(&Api::update_drain, drain + cap + etag).status().code(),
        call(&Api::set_host_bandwidth, "selector { hosts: 'a' } bandwidth { " + cap + " }" + etag).status().code(),
        call(&Api::set_rack_bandwidth, "racks: 'r0' bandwidth { " + cap + " }" + etag).status().code()};
  };
  const std::string early = etag_of_cluster();
  // Neither the planner's writes nor a new timeline are an operator's.
  arm("vm");
  start_controller();
  wait(3s);
  EXPECT_THAT(set_all(2, early), testing::Each(Code::kOk));
  EXPECT_THAT(set_all(3, early), testing::Each(Code::kFailedPrecondition));
  EXPECT_THAT(call(&Api::cancel_migration, migration + early), Fails(Code::kFailedPrecondition));
  EXPECT_THAT(set_all(4, etag_of_cluster()), testing::Each(Code::kOk));
}

TEST_F(LateRequestTest, ADrainStaysAsAnOperatorLastWantedItEvenIfThatCallChangedNothing) {
  const std::string name = start_drain("selector { hosts: 'a' }");
  std::string early = etag_of_cluster();
  ASSERT_TRUE(call(&Api::resume_drain, named(name)).ok());
  EXPECT_THAT(call(&Api::pause_drain, named(name) + early), Fails(Code::kFailedPrecondition));
  EXPECT_THAT(call(&Api::cancel_drain, named(name) + early), Fails(Code::kFailedPrecondition));
  early = etag_of_cluster();
  ASSERT_TRUE(call(&Api::pause_drain, named(name) + early).ok());
  EXPECT_TRUE(call(&Api::pause_drain, named(name) + early).ok());
  EXPECT_THAT(call(&Api::resume_drain, named(name) + early), Fails(Code::kFailedPrecondition));
}

TEST_F(LateRequestTest, NoHostIsCordonedOrDrainedByARequestFromBeforeItsOwnerLiftedItsCordons) {
  const std::string early = etag_of_cluster();
  ASSERT_TRUE(call(&Api::undrain_hosts, "selector { hosts: 'a' }").ok());
  EXPECT_THAT(call(&Api::start_drain, "selector { hosts: 'a' }" + early), Fails(Code::kFailedPrecondition));
  const std::string cordon = "reason: 'repairs'" + early;
  EXPECT_THAT(call(&Api::cordon_hosts, "selector { racks: 'r0' }" + cordon), Fails(Code::kFailedPrecondition));
  EXPECT_TRUE(call(&Api::cordon_hosts, "selector { hosts: 'b' }" + cordon).ok());
  caller = Caller{"operator:bob"};
  EXPECT_TRUE(call(&Api::cordon_hosts, "selector { hosts: 'a' }" + cordon).ok());
}

TEST_F(LateRequestTest, TheStoreItselfRefusesADrainThatALiftHasOvertaken) {
  const auto request = parse<v1::StartDrainRequest>("selector { hosts: 'b' }" + etag_of_cluster());
  for (int i = 0; i < 30; ++i) {
    store.weather = {.latency = 20ms, .late_requests = 0.3, .earliness = 1s, .lateness = 3s};
    auto dated = request;
    dated.set_etag(call(&Api::get_cluster, "").value_or(v1::Cluster{}).etag());
    if (dated.etag().empty()) continue;
    other_than(*asked).controller.api().start_drain(kCaller, dated, [](const auto&) {});
    wait(100ms);
    store.weather = {};
    const bool lifted = call(&Api::undrain_hosts, "selector { hosts: 'b' }").ok();
    wait(10s);
    EXPECT_FALSE(lifted && call(&Api::get_host, named("b"))->cordoned()) << i;
  }
}

TEST_F(LateRequestTest, ALiftIsRefusedIfItsOwnersCordonReachedTheStoreJustAheadOfIt) {
  store.weather.latency = 20ms;
  for (const std::string selector : {"selector { hosts: 'b' } ", "selector { racks: 'r0' } "}) {
    for (Duration ahead = 0ms; ahead < 100ms; ahead += 10ms) {
      const std::string request = selector + etag_of_cluster();
      other_than(*asked).controller.api().cordon_hosts(
          kCaller, parse<v1::CordonHostsRequest>(request + "reason: 'x' force: true"), [](const auto&) {});
      wait(ahead);
      const bool lifted = call(&Api::uncordon_hosts, request).ok();
      wait(2s);
      EXPECT_NE(lifted, call(&Api::get_host, named("b"))->cordoned()) << selector << to_string(ahead);
      ASSERT_TRUE(call(&Api::uncordon_hosts, selector).ok());
    }
  }
}

TEST_F(LateRequestTest, NoVmIsCreatedOrMovedByARequestThatALaterOneHasReplaced) {
  const std::string creation = "spec { memory_bytes: 1 }" + etag_of_cluster();
  const std::string move = "vm: 'vm'" + etag_of_vm("vm");
  migrate("vm");
  complete("vm");
  EXPECT_THAT(call(&Api::start_migration, move), Fails(Code::kFailedPrecondition));
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  wait(1s);
  EXPECT_THAT(call(&Api::create_vm, named("vm") + creation), Fails(Code::kFailedPrecondition));
  EXPECT_TRUE(call(&Api::create_vm, named("other") + creation).ok());
  EXPECT_TRUE(call(&Api::create_vm, named("vm") + "spec { memory_bytes: 1 }" + etag_of_cluster()).ok());
}

TEST_F(LateRequestTest, AMomentThatTheStoreHasLostUnnoticedIsNotQuoted) {
  for (const char* name : {"a", "b"}) host(name).go_silent();
  const store::Entry record = store.entries().at(keys::kCluster);
  const store::Entry timeline = store.entries().at(keys::kTimeline);
  restart_controllers();
  wait(3s);
  const std::string lost = etag_of_cluster();
  for (Node& node : nodes) node.kill();
  store.write({.puts = {record, timeline}});
  restart_controllers();
  wait(3s);
  ASSERT_EQ(call(&Api::get_cluster, "")->restore(), 0);
  EXPECT_THAT(call(&Api::uncordon_hosts, "selector { hosts: 'a' }" + lost), Fails(Code::kFailedPrecondition));
  EXPECT_THAT(call(&Api::start_drain, "selector { hosts: 'a' }" + lost), Fails(Code::kFailedPrecondition));
}

TEST_F(Rig, ARequestIsNotCarriedOutAgainOnceItsReceiptHasExpired) {
  start_controller({.keep_receipts = 20s});
  add_host("a");
  const std::string cordon =
      "selector { hosts: 'a' } reason: 'x' idempotency_key: 'k' etag: '" + call(&Api::get_cluster, "")->etag() + "'";
  ASSERT_TRUE(call(&Api::cordon_hosts, cordon).ok());
  wait(30s);
  EXPECT_THAT(call(&Api::cordon_hosts, cordon), Fails(Code::kFailedPrecondition));
}

TEST_F(Rig, NorOnceLaterCallsHaveCrowdedItsReceiptOut) {
  start_controller({.most_receipts = 3});
  for (const char* name : {"a", "b"}) add_host(name);
  const std::string cordon = "selector { hosts: 'a' } reason: 'x' idempotency_key: 'k'" + etag_of_cluster();
  ASSERT_TRUE(call(&Api::cordon_hosts, cordon).ok());
  for (int i = 0; i < 4; ++i) add_vm(fmt::format("vm{}", i), "b");
  wait(5s);
  EXPECT_THAT(call(&Api::cordon_hosts, cordon), Fails(Code::kFailedPrecondition));
  EXPECT_TRUE(call(&Api::uncordon_hosts, "selector { hosts: 'a' }").ok());
}

TEST_F(Rig, AVmsEtagOutlastsTheReceiptsOnlyWhileItsRecordStaysTheSame) {
  start_controller({.keep_receipts = 20s});
  add_host("a");
  add_vm("vm", "a");
  const std::string request =
      named("vm") + etag_of_vm("vm") + "policy { priority: 1 } fields: 'priority' idempotency_key: 'k'";
  wait(30s);
  ASSERT_TRUE(call(&Api::set_vm_policy, request).ok());
  wait(30s);
  EXPECT_THAT(call(&Api::set_vm_policy, request), Fails(Code::kFailedPrecondition));
}

TEST_F(Rig, ANewClusterDoesNotCountRunsFromOne) {
  start_controller();
  EXPECT_NE(add_host("a").run, add_host("b").run);
}

TEST_F(LateRequestTest, AListOfCopiesDoesNotReplaceANewerOne) {
  const auto list = [&](int sequence, const std::string& copies) {
    host("b").send(parse<cluster::HostMessage>(
        fmt::format("unrecorded {{ run: {} sequence: {} {} }}", host("b").run, sequence, copies)));
    wait(1s);
    return call(&Api::list_vms, "states: UNRECORDED")->vms_size();
  };
  const std::string copy = "copies { vm: 'stray' silent: true }";
  EXPECT_EQ(list(2, ""), 0);
  EXPECT_EQ(list(1, copy), 0);
  EXPECT_EQ(list(3, copy), 1);
  EXPECT_EQ(list(2, ""), 1);
}

TEST_F(LateRequestTest, ARemovalIsOfTheRunThatItsSenderSaw) {
  const std::string removal = named("b") + "etag: '" + call(&Api::get_host, named("b"))->etag() + "'";
  host("b").restart();
  wait(1s);
  host("b").go_silent();
  wait(10s);
  EXPECT_THAT(call(&Api::remove_host, removal).status().message(), HasSubstr("may have changed"));
}

TEST_F(LateRequestTest, ARepeatIsAnsweredAfterItsMigrationHasExpired) {
  const std::string name = migrate("vm", "idempotency_key: 'k'");
  complete("vm");
  wait(70s);
  ASSERT_THAT(call(&Api::get_migration, named(name)), Fails(Code::kNotFound));
  const v1::Migration repeated = call(&Api::start_migration, "vm: 'vm' idempotency_key: 'k'").value();
  EXPECT_EQ(repeated.name(), name);
  EXPECT_EQ(repeated.state(), v1::Migration::EXPIRED);
}

TEST_F(LateRequestTest, AFenceMustNameItsRun) {
  host("a").go_silent();
  wait(10s);
  EXPECT_THAT(call(&Api::fence_host, named("a")), Fails(Code::kInvalidArgument));
}

TEST_F(LateRequestTest, NoControllerFencesARunThatAnyCanHear) {
  for (Node& node : nodes) {
    asked = &node;
    EXPECT_THAT(call(&Api::fence_host, fence_of("a")).status().message(), HasSubstr("is still heard"));
  }
  host("a").go_silent();
  EXPECT_TRUE(call(&Api::fence_host, fence_of("a")).ok());
}

TEST_F(LateRequestTest, ARunThatTheStoreLostUnnoticedKeepsItsNumberToItself) {
  const std::vector<store::Entry> earlier{store.entries().at(keys::kHost + "b"), store.entries().at(keys::kRun + "b")};
  std::set<uint64_t> runs{host("b").run};
  for (int i = 0; i < 3; ++i) {
    host("b").restart();
    wait(5s);
    EXPECT_TRUE(runs.insert(host("b").run).second);
    host("b").go_silent();
    store.write({.puts = earlier});
    restart_controllers();
  }
}

TEST_F(LateRequestTest, AnAttemptThatMayHaveEndedByTheOldDeadlineIsFollowedByOneMore) {
  const std::string name = migrate("vm", "settings { deadline_ms: 6000 }");
  ASSERT_TRUE(call(&Api::update_migration, named(name) + "settings { deadline_ms: 600000 }").ok());
  fail("vm", v1::REASON_DEADLINE, /*retry=*/false);
  wait(1s);
  ASSERT_TRUE(record("vm").has_attempt());
  fail("vm", v1::REASON_DEADLINE, /*retry=*/false);
  wait(1s);
  EXPECT_EQ(migration(name).state(), v1::Migration::FAILED);
}

}  // namespace
}  // namespace baton::control
