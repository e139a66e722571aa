// Reads that may be a few seconds old: how old they get, what a token guarantees, and what stays strict.
#include <fmt/core.h>

#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;

class RecentReadsTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"a", "b", "c"}) add_host(name);
    add_vm("old", "a");
    wait(2s);
    writer = asked = &planner();
    reader = &other_than(planner());
  }

  // It also sets `waited` and `was_fresh`.
  template <typename Request, typename Response>
  absl::StatusOr<Response> read(void (Api::*method)(Request, Reply<Response>), const std::string& request,
                                const Recency& recency) {
    const auto result = std::make_shared<std::optional<absl::StatusOr<Response>>>();
    Api& api = reader->controller.api();
    was_fresh = false;
    api.run_for({.caller = caller, .recency = recency, .on_fresh = [this] { was_fresh = true; }}, [=, &api] {
      (api.*method)(parse<Request>(request), [=](auto answer) { *result = std::move(answer); });
    });
    const Time began = queue.now();
    while (!*result && queue.run_one(began + 30s)) {
    }
    waited = queue.now() > began;
    return result->value();
  }
  ReadToken create(const std::string& vm) {
    asked = writer;
    call(&Api::create_vm, named(vm) + "spec { memory_bytes: 1 }").value();
    return writer->controller.api().read_token();
  }
  // Both controllers start again on it.
  void go_back_to(const simulator::MemoryStore::Disk& disk) {
    for (Node& node : nodes) node.kill();
    store.set_down(true);
    store.swap_disk(disk);
    store.set_down(false);
    writer = reader = asked = &start_controller();
    wait(5s);
  }

  Node* writer = nullptr;
  Node* reader = nullptr;
  bool waited = false;
  bool was_fresh = false;
};

TEST_F(RecentReadsTest, OneIsAnsweredAtOnceAndAStrictOneIsNot) {
  EXPECT_TRUE(read(&Api::get_vm, named("old"), {2s}).ok());
  EXPECT_FALSE(waited);
  EXPECT_TRUE(was_fresh);
  EXPECT_TRUE(read(&Api::get_vm, named("old"), {}).ok());
  EXPECT_TRUE(waited);
}

TEST_F(RecentReadsTest, NoneMissesAChangeFromBeforeItsAgeOnAControllerThatLags) {
  reader->store->set_lag(1500ms);
  int missed = 0;
  for (int i = 0; i < 30; ++i) {
    const std::string vm = fmt::format("vm{}", i);
    create(vm);
    missed += !read(&Api::get_vm, named(vm), {3s}).ok();
    const Duration age = 100ms * (i + 1);
    wait(age);
    EXPECT_TRUE(read(&Api::get_vm, named(vm), {age}).ok()) << i;
  }
  EXPECT_GT(missed, 0);
}

TEST_F(RecentReadsTest, TheyOutlastTheStoreByAFewSecondsWhateverAgeIsAllowed) {
  store.set_down(true);
  wait(2s);
  EXPECT_TRUE(read(&Api::list_vms, "", {1h}).ok());
  wait(2s);
  EXPECT_THAT(read(&Api::list_vms, "", {1h}), Fails(StatusCode::kUnavailable));
  EXPECT_FALSE(was_fresh);
}

TEST_F(RecentReadsTest, AControllerThatWakesFromAPauseAsksTheStoreFirst) {
  reader->pause();
  create("new");
  wait(3s);
  reader->store->set_lag(1s);
  reader->resume();
  EXPECT_TRUE(read(&Api::get_vm, named("new"), {2s}).ok());
}

TEST_F(RecentReadsTest, ATokenShowsItsWriteOnAControllerThatLags) {
  reader->store->set_lag(1s);
  const ReadToken token = create("new");
  EXPECT_THAT(read(&Api::get_vm, named("new"), {4s}), Fails(StatusCode::kNotFound));
  EXPECT_TRUE(read(&Api::get_vm, named("new"), {4s, token}).ok());
  EXPECT_TRUE(read(&Api::get_vm, named("new"), {4s, token}).ok());
  EXPECT_FALSE(waited);
}

TEST_F(RecentReadsTest, ATokenOutlastsARestartOfEveryController) {
  const ReadToken token = create("new");
  go_back_to(store.copy_disk());
  EXPECT_TRUE(read(&Api::get_vm, named("new"), {4s, token}).ok());
  EXPECT_FALSE(waited);
}

// No host is left to show the rollback, so the generation stays, and the revisions come round again.
TEST_F(RecentReadsTest, ATokenThatARollbackHasLostIsRefused) {
  const auto before = store.copy_disk();
  const ReadToken kept = writer->controller.api().read_token();
  wait(1s);
  const ReadToken lost = create("new");
  for (auto& [name, host] : hosts) host.go_silent();
  go_back_to(before);
  ASSERT_EQ(reader->controller.api().read_token().generation, lost.generation);
  ASSERT_GT(reader->controller.api().read_token().revision, lost.revision);
  for (const Duration age : {0s, 4s})
    EXPECT_THAT(read(&Api::list_vms, "", {age, lost}), Fails(StatusCode::kOutOfRange));
  EXPECT_TRUE(read(&Api::list_vms, "", {4s, kept}).ok());
}

TEST_F(RecentReadsTest, AControllerThatHasNotSeenARollbackDoesNotAnswerATokenFromAfterIt) {
  const auto before = store.copy_disk();
  for (int i = 0; i < 100; ++i) store.write({.puts = {{keys::kTopic + "0", "decided"}}});
  wait(500ms);
  for (auto& [name, host] : hosts) host.go_silent();
  reader->store->set_cut_off(true);
  writer->kill();
  store.set_down(true);
  store.swap_disk(before);
  store.set_down(false);
  writer = asked = &start_controller();
  wait(100ms);
  const ReadToken token = writer->controller.api().read_token();
  ASSERT_NE(token.timeline, 0);
  ASSERT_LT(token.revision, reader->controller.api().read_token().revision);
  ASSERT_TRUE(read(&Api::list_vms, "", {4s}).ok());
  EXPECT_THAT(read(&Api::list_vms, "", {4s, token}), Fails(StatusCode::kUnavailable));
}

TEST_F(RecentReadsTest, ATokenOfAnotherClusterOrOfTheFutureIsRefused) {
  const auto [generation, timeline, revision] = create("new");
  for (const ReadToken token : {ReadToken{generation + 1, timeline, revision}, ReadToken{generation, timeline + 1, 1},
                                ReadToken{generation, timeline, UINT64_MAX}}) {
    EXPECT_THAT(read(&Api::list_vms, "", {4s, token}), Fails(StatusCode::kOutOfRange));
  }
}

TEST_F(RecentReadsTest, NoHostIsCalledSafeToRebootFromAnOldMirror) {
  const auto cordon_until_safe = [&] {
    call(&Api::cordon_hosts, "selector { hosts: 'b' } reason: 'test'").value();
    wait(5s);
    ASSERT_TRUE(read(&Api::get_host, named("b"), {4s})->safe_to_reboot());
  };
  const auto uncordon_unseen = [&] {
    reader->store->set_lag(1s);
    call(&Api::uncordon_hosts, "selector { hosts: 'b' }").value();
  };
  cordon_until_safe();
  uncordon_unseen();
  EXPECT_FALSE(read(&Api::get_host, named("b"), {4s})->safe_to_reboot());
  cordon_until_safe();
  uncordon_unseen();
  EXPECT_FALSE(read(&Api::list_hosts, "", {4s})->hosts(1).safe_to_reboot());
  EXPECT_TRUE(read(&Api::list_hosts, "", {4s}).ok());
  EXPECT_FALSE(waited);
}

TEST_F(RecentReadsTest, NorIsOneShownAsReadyInARollout) {
  call(&Api::start_rollout, "name: 'r' selector { hosts: 'b' } limits { max_hosts: 1 }").value();
  wait(5s);
  const auto taken = call(&Api::take_rollout_host, "rollout: 'r'").value();
  wait(1s);
  EXPECT_TRUE(read(&Api::get_rollout, named("r"), {4s})->counts().ready() == 1 && waited);
  EXPECT_TRUE(read(&Api::list_rollouts, "", {4s})->rollouts(0).counts().ready() == 1 && waited);
  reader->store->set_lag(1s);
  call(&Api::report_rollout_host, fmt::format("rollout: 'r' host: 'b' state: DONE lease: '{}'", taken.lease())).value();
  EXPECT_EQ(read(&Api::list_rollout_hosts, "rollout: 'r'", {4s})->hosts(0).state(), v1::RolloutHost::DONE);
  EXPECT_TRUE(read(&Api::get_rollout, named("r"), {4s}).ok());
  EXPECT_FALSE(waited);
}

TEST_F(RecentReadsTest, EventsAndTheEtagsOfADecisionAreStrict) {
  EXPECT_TRUE(read(&Api::list_events, "", {4s}).ok() && waited);
  EXPECT_TRUE(read(&Api::get_cluster, "waited_ms: 1", {4s}).ok() && waited);
  EXPECT_TRUE(read(&Api::get_vm, named("old") + "waited_ms: 1", {4s}).ok() && waited);
  EXPECT_TRUE(read(&Api::list_vms, "waited_ms: 1", {4s}).ok() && waited);
}

TEST(Recency, ATokenIsTakenOnlyWhole) {
  const std::string token = ReadToken{UINT64_MAX, 2, 0x1234}.text();
  EXPECT_EQ(parse_recency("1", token)->after.value().text(), token);
  for (const std::string& bad : {token.substr(0, token.size() - 1), token + "0", "-" + token.substr(1), std::string()})
    EXPECT_THAT(parse_recency("1", bad), Fails(StatusCode::kInvalidArgument)) << bad;
}

TEST(Recency, AnAgeIsAWholeNumberOfMilliseconds) {
  EXPECT_EQ(parse_recency("1500", {})->max_age, 1500ms);
  EXPECT_EQ(parse_recency({}, {})->max_age, 0s);
  for (const char* bad : {"", "-1", "1.5", "3s", "99999999999999999999"})
    EXPECT_THAT(parse_recency(bad, {}), Fails(StatusCode::kInvalidArgument)) << bad;
}

}  // namespace
}  // namespace baton::control
