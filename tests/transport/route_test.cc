// Where a route's bottleneck is, going by queues.
#include "transport/scheduling/route.h"

#include <gtest/gtest.h>

namespace baton::transport {
namespace {

constexpr Duration kDistance = 1ms;

class RouteTest : public testing::Test {
 protected:
  // It has been served for a second.
  Route& add_route(Bytes each_second, Duration queue) {
    Route& route = routes_.emplace(LinkId{routes_.size() + 1}, Route{Path{tuning_}}).first->second;
    route.serving = 1;
    route.distance = kDistance;
    route.path.assume_least_trip(kDistance);
    route.path.on_pong(kDistance + queue, 0s);
    carry_for_a_second(route, each_second);
    return route;
  }
  void carry_for_a_second(Route& route, Bytes bytes) {
    peer::Received received;
    received.set_channel(1);
    received.set_chunks(route.path.chunks_sent());
    for (int chunk = 0; chunk < 100; ++chunk) route.path.on_sent(1, {.bytes = bytes / 100, .sent_at = now_});
    for (int chunk = 0; chunk < 100; ++chunk) {
      received.set_chunks(received.chunks() + 1);
      route.path.on_received(now_ += 10ms, received);
    }
  }
  bool is_limited(const Route& route, std::optional<Duration> queue_to_controller) const {
    return is_limited_by_destination(route, routes_, queue_to_controller, 2ms);
  }

 private:
  Tuning tuning_;
  Routes routes_;
  Time now_{};
};

TEST_F(RouteTest, AQueueThatHeartbeatsDoNotMeetIsTheDestinations) {
  const Route& route = add_route(10_MiB, 10ms);
  EXPECT_TRUE(is_limited(route, 0ms));
  EXPECT_FALSE(is_limited(route, 9ms));
  EXPECT_FALSE(is_limited(route, std::nullopt));
}

TEST_F(RouteTest, ASmallerWindowInTheSameQueueIsNoSignOfASlowDestination) {
  add_route(40_MiB, 10ms);
  EXPECT_FALSE(is_limited(add_route(10_MiB, 10ms), 10ms));
}

TEST_F(RouteTest, NorIsASlightlyLongerQueueBesideARouteThatIsNotMuchFaster) {
  add_route(25_MiB, 10ms);
  EXPECT_FALSE(is_limited(add_route(10_MiB, 12ms), 10ms));
}

TEST_F(RouteTest, ALongerQueueOrLossesBesideAFasterRouteAre) {
  add_route(40_MiB, 10ms);
  EXPECT_TRUE(is_limited(add_route(10_MiB, 12ms), 10ms));
  Route& lossy = add_route(10_MiB, 10ms);
  lossy.is_losing = true;
  EXPECT_TRUE(is_limited(lossy, 10ms));
}

TEST_F(RouteTest, SoAreLossesOnARouteThatHasCollapsedWhileHeartbeatsMeetNoQueue) {
  Route& route = add_route(40_MiB, 1ms);
  route.is_losing = true;
  EXPECT_FALSE(is_limited(route, 0ms));
  carry_for_a_second(route, 2_MiB);
  EXPECT_TRUE(is_limited(route, 0ms));
  EXPECT_FALSE(is_limited(route, 5ms));
}

TEST_F(RouteTest, ARouteThatBeganBehindTheHostsQueueDoesNotHideIt) {
  add_route(40_MiB, 10ms).distance = kDistance + 10ms;
  EXPECT_FALSE(is_limited(add_route(10_MiB, 10ms), 10ms));
}

}  // namespace
}  // namespace baton::transport
