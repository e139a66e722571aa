// A crowd of callers excuses a missing host only if that host could be in it.
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

TEST_F(DrainTest, ADeadHostIsMissedAsSoonWhileOthersKeepAttaching) {
  constexpr int kOthers = 100;
  for (int i = 0; i < kOthers; ++i) add_host(fmt::format("n{}", i), {.rack = "old"});
  wait(10s);
  const auto time_to_miss = [&](const std::string& name, bool others_restart) {
    const Time died = queue.now();
    host(name).go_silent();
    const auto is_up = [&] { return call(&Api::get_host, named(name)).value().state() == v1::Host::UP; };
    for (int i = 0; is_up() && queue.now() < died + 60s; ++i) {
      if (others_restart) host(fmt::format("n{}", i % kOthers)).restart();
      wait(10ms);
    }
    return queue.now() - died;
  };
  const Duration usual = time_to_miss("a", /*others_restart=*/false);
  const Duration in_a_crowd = time_to_miss("b", /*others_restart=*/true);
  EXPECT_LT(in_a_crowd, 30s);
  EXPECT_LT(in_a_crowd, 2 * usual);
}

TEST_F(DrainTest, AHostIsNotMissedWhileCallersWaitForTheirHandshakes) {
  wait(10s);
  host("a").go_silent();
  for (int look = 0; look < 100; ++look) {
    for (Node& node : nodes) node.controller.on_callers_held_back();
    wait(100ms);
  }
  EXPECT_EQ(asked->controller.stats().unreachable_hosts, 0);
  wait(5s);
  EXPECT_EQ(asked->controller.stats().unreachable_hosts, 1);
}

}  // namespace
}  // namespace baton::control
