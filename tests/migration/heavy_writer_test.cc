// A guest that has a reservation, and rewrites in each round all that the round sent.
#include <gtest/gtest.h>

#include "migration/convergence/reserver.h"
#include "migration/convergence/rounds.h"

namespace baton::migration {
namespace {

constexpr Rate kLink{10e6};
constexpr int kManyRounds = 100;

class HeavyWriter : public testing::Test {
 protected:
  Situation leaving(Duration transfer) {
    flow.memory_left = kLink.in(transfer);
    return {now, now - Time{}, limits, flow, devices, true};
  }
  void send_a_round() {
    now += kLink.time_for(flow.memory_left);
    flow.sent += flow.memory_left;
    flow.round = demand.round;
  }

  Time now = Time{} + 2s;
  Limits limits{.pause_budget = 300ms, .deadline = 10s, .max_throttle_percent = 99};
  Flow flow{.round = 1,
            .round_sent = true,
            .round_landed = true,
            .ordinary_rate = kLink,
            .pause_rate = kLink,
            .has_reservation = true,
            .reservation_measured = true};
  Demand demand{.round = 1};
  DeviceWatch devices{v1::VmSpec{}};
  Actions actions;
};

TEST_F(HeavyWriter, IsThrottledIfItsRestKeepsOutgrowingTheBudgetJustBeforeThePause) {
  for (const bool wary : {false, true}) {
    limits.wary = wary;
    const Duration most_that_fits = wary ? 119ms : 238ms;
    Rounds rounds(AttemptNumber{1});
    for (int round = 0; round < kManyRounds; ++round) {
      rounds.advance(leaving(most_that_fits - 2ms), demand, actions);
      rounds.take_failure();
      rounds.advance(leaving(most_that_fits + 2ms), demand, actions);
      send_a_round();
    }
    EXPECT_TRUE(rounds.throttle() > 0 || rounds.throttling_failed()) << "wary: " << wary;
  }
}

TEST_F(HeavyWriter, GivesUpItsReservationWhenItsRoundsGainNothing) {
  Reserver reserver(1);
  int rounds = 0;
  do {
    reserver.advance(leaving(400ms), {.for_rounds = true, .sending = true}, demand, actions);
    send_a_round();
  } while (demand.reservation_ticket != 0 && ++rounds < kManyRounds);
  EXPECT_LT(rounds, 10);
}

TEST_F(HeavyWriter, GivesUpItsReservationWhenItsRoundWaitsForADevice) {
  Reserver reserver(1);
  const Time began = now;
  do {
    reserver.advance(leaving(400ms), {.for_rounds = true, .sending = true}, demand, actions);
    now += 50ms;
  } while (demand.reservation_ticket != 0 && now - began < 1min);
  EXPECT_LT(now - began, 3s);
}

TEST_F(HeavyWriter, KeepsItsReservationWhileItsRoundsShrink) {
  Reserver reserver(1);
  for (Duration transfer = 10s; transfer > 300ms; transfer = scaled(transfer, 0.85)) {
    reserver.advance(leaving(transfer), {.for_rounds = true, .sending = true}, demand, actions);
    ASSERT_EQ(demand.reservation_ticket, 1);
    send_a_round();
  }
}

}  // namespace
}  // namespace baton::migration
