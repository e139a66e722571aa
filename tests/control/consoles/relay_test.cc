// Who may use a console, and how its calls reach the guest's host.
#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using testing::HasSubstr;

class ConsoleTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"a", "b"}) {
      PuppetHost& added = add_host(name, {.backends = {"qemu"}});
      for (const char* feature : {"machine:pc-q35-10.0", "cpu:qemu64", "hardware:1", "hardware:2"})
        added.spec.add_features(feature);
      added.restart();
    }
    wait(1s);
    add_guest();
    session = call(&Api::open_console, named("db") + etag_of_vm("db")).value().id();
  }
  void add_guest() {
    add_vm("db", "a", parse<v1::VmSpec>("memory_bytes: 134217728 backend: 'qemu' qemu { kernel: 'k' }"));
  }
  absl::StatusOr<v1::UseConsoleResponse> use() { return call(&Api::use_console, "session: '" + session + "'"); }
  void begin_use(Reply<v1::UseConsoleResponse> reply) {
    asked->controller.api().use_console(caller, parse<v1::UseConsoleRequest>("session: '" + session + "'"),
                                        std::move(reply));
  }

  std::string session;
};

TEST_F(ConsoleTest, EveryControllerReachesTheHostEvenWithoutTheStore) {
  wait(100ms);
  store.weather = {.lost_requests = 1};
  for (Node& node : nodes) {
    asked = &node;
    EXPECT_EQ(use().value().output(), "a");
  }
}

TEST_F(ConsoleTest, ACallThatWaitsFollowsTheGuest) {
  host("a").answers_consoles = false;
  migrate("db");
  std::string output;
  begin_use([&](const auto& answer) { output = answer.value().output(); });
  complete("db");
  wait(100ms);
  EXPECT_EQ(output, "b");
}

TEST_F(ConsoleTest, ASessionIsItsOpenersAndReachesNoLaterVmOfThatName) {
  caller = Caller{"operator:bob"};
  EXPECT_THAT(use(), Fails(StatusCode::kFailedPrecondition));
  caller = kCaller;
  const std::string old_etag = etag_of_vm("db");
  call(&Api::delete_vm, named("db")).value();
  wait(2s);
  add_guest();
  EXPECT_THAT(use(), Fails(StatusCode::kNotFound));
  EXPECT_THAT(call(&Api::open_console, named("db") + old_etag), Fails(StatusCode::kFailedPrecondition));
  EXPECT_EQ(host("a").console_calls, 0);
}

TEST_F(ConsoleTest, AKeyNamesOneSessionWhileItIsKeptAndAnotherAfterwards) {
  const auto open = [&] {
    return call(&Api::open_console, named("db") + etag_of_vm("db") + "idempotency_key: 'mine'").value().id();
  };
  session = open();
  wait(1s);
  EXPECT_EQ(open(), session);
  EXPECT_TRUE(use().ok());
  const auto janitor = store.connect(*asked);
  janitor->commit({.erases = {{keys::kReceipt + "mine"}}}, [](const auto&) {});
  wait(1s);
  const std::string later = open();
  EXPECT_NE(later, session);
  EXPECT_THAT(use(), Fails(StatusCode::kFailedPrecondition));
  session = later;
  EXPECT_TRUE(use().ok());
}

TEST_F(ConsoleTest, TheKeyOfAnotherCallIsNoSession) {
  call(&Api::stop_vm, named("db") + etag_of_vm("db") + "idempotency_key: 'stop'").value();
  session = "stop";
  EXPECT_THAT(use(), Fails(StatusCode::kFailedPrecondition));
}

TEST_F(ConsoleTest, ItSaysWhenTheAgentIsSilentOrTooOld) {
  host("a").answers_consoles = false;
  EXPECT_THAT(use(), Fails(StatusCode::kUnavailable));
  host("a").serves_consoles = false;
  host("a").on_lost();
  wait(3s);
  for (Node& node : nodes) {
    asked = &node;
    EXPECT_THAT(use().status().ToString(), HasSubstr("is of 0.3.0"));
  }
}

TEST_F(ConsoleTest, NoNumberOfCallsTakesMoreThanAHostsRate) {
  size_t answered = 0;
  for (Node& node : nodes) {
    asked = &node;
    for (int i = 0; i < 2000; ++i) begin_use([&](const auto&) { ++answered; });
  }
  wait(2s);
  EXPECT_EQ(answered, 4000);
  EXPECT_LE(host("a").console_calls, 2 * 250);
  EXPECT_TRUE(use().ok());
}

}  // namespace
}  // namespace baton::control
