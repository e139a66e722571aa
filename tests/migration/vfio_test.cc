// To an agent, each of a real guest's VFIO devices is a device like any other, and QEMU's stream comes after them.
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

constexpr auto kSpec = "memory_bytes: 68719476736 qemu { vfio { model: 'gpu' count: 2 } }";
constexpr auto kQuiet = "{ devices { offset: 100 } devices { device: 1 offset: 200 } devices { device: 2 } }";

struct GuestsHost : Script {
  GuestsHost(const std::string& name, bool adopted) : Script(name, adopted) {
    set_spec(kSpec);
    set_backend("qemu");
    facts().spec.add_backends("qemu");
  }
};

class LeavingWithVfio : public testing::Test {
 protected:
  void SetUp() override {
    host.vm("found { epoch: 5 }");
    host.attempt_is("OPEN");
    host.link_up();
    host.peer("accept { resumable: true }");
    host.vm(
        "precopying { devices { initial_bytes: 100 } devices { device: 1 initial_bytes: 200 } devices { device: 2 } }");
    host.vm(std::string("devices") + kQuiet);
    host.peer("loading { devices { taken: 100 loaded: 100 } devices { device: 1 taken: 200 loaded: 200 } }");
    host.round_lands();
    host.vm(std::string("devices") + kQuiet);
    host.attempt_is("ARMED");
    host.peer("ack { device: 2 number: 1 }");
    ASSERT_THAT(host.peer("ack { number: 1 offset: 100 }"), Not(Contains("peer turn_request")));
    ASSERT_THAT(host.peer("ack { device: 1 number: 1 offset: 200 }"), ElementsAre("peer turn_request"));
    ASSERT_THAT(host.peer("turn { number: 1 }"), ElementsAre("vm pause"));
  }

  GuestsHost host{"a", /*adopted=*/true};
};

TEST_F(LeavingWithVfio, StopsOnlyOnceEachDeviceIsAnswered) {
  EXPECT_THAT(host.vm(std::string("paused") + kQuiet), ElementsAre("vm stop_copy"));
}

TEST_F(LeavingWithVfio, ASuspectedRegrowthUndoesThePauseAndKeepsTheAttempt) {
  EXPECT_THAT(host.vm("paused { devices { device: 1 offset: 200 regrew: true failed: true } }"),
              ElementsAre("vm resume"));
  EXPECT_THAT(host.vm("resumed {}"), Not(Contains("vm renounce")));
  EXPECT_THAT(host.vm("devices { devices { device: 1 offset: 400 read: true } }"), Contains("peer request"));
  EXPECT_EQ(host.frame().request().device(), 1);
  EXPECT_EQ(host.frame().request().number(), 2);
}

TEST(ArrivingWithVfio, IsGivenTimeToPinItsMemoryButNotForEver) {
  GuestsHost host("b", /*adopted=*/false);
  host.attempt_is("OPEN");
  host.link_up();
  host.peer("offer {}");
  int seconds = 0;
  while (seconds < 1000 && std::ranges::count(host.wait(1s), "peer abort") == 0) ++seconds;
  EXPECT_GT(seconds, 120);
  EXPECT_LT(seconds, 240);
}

}  // namespace
}  // namespace baton::migration
