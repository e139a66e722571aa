// A host's link, shared equally among its migrations' connections and its tenants' flows.
#include "transport/scheduling/contention.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace baton::transport {
namespace {

constexpr Rate kLink{100e6};
// What Contention allows for headers.
constexpr double kWithHeaders = 1.05;

class ContentionTest : public testing::Test {
 protected:
  ContentionTest() { contention.begin(now, counted); }

  // Each is a share of the link, for one review.
  void send(double own, double others, double weight = 1) {
    const Bytes link = kLink.in(tuning.ping_every);
    now += tuning.ping_every;
    counted += Bytes{static_cast<uint64_t>((own + others) * link.real())};
    contention.on_delivered(Bytes{static_cast<uint64_t>(own * link.real() / kWithHeaders)});
    contention.review(now, counted, in_flight, /*wanted_more=*/!contention.limit().known(), weight);
  }

  Rate limit_as_share() const { return {contention.limit().bytes_per_s * kWithHeaders / kLink.bytes_per_s}; }

  // Returns the share that the migrations end up with, if each of their connections is as strong as `strength` flows.
  double share_beside(double flows, double strength = 1, double weight = 1) {
    send(0, 1);
    double share = 0;
    for (int review = 0; review < 200; ++review) {
      const double own = strength * contention.connections();
      share = lower({own / (own + flows)}, limit_as_share()).bytes_per_s;
      send(share, 1 - share, weight);
    }
    return share;
  }

  // The least share that the host allows itself in the next five seconds, behind a queue and with no tenants.
  double least_share_alone(double wanted) {
    double least = wanted;
    for (int review = 0; review < 20; ++review) {
      const double own = lower({wanted}, limit_as_share()).bytes_per_s;
      contention.on_queue(6ms);
      send(own, 0);
      least = std::min(least, own);
    }
    return least;
  }

  const Tuning tuning;
  Contention contention{tuning};
  Time now = Time{} + 1h;
  Bytes counted = 1_GiB;
  Bytes in_flight;
};

TEST_F(ContentionTest, AloneOnItsLinkAHostUsesOneConnectionAndHasNoLimit) {
  for (int review = 0; review < 20; ++review) send(1, 0);
  EXPECT_EQ(contention.connections(), 1);
  EXPECT_FALSE(contention.shares_its_link());
  EXPECT_FALSE(contention.limit().known());
}

TEST_F(ContentionTest, ItUsesAboutAsManyConnectionsAsItsTenantsHave) {
  EXPECT_NEAR(share_beside(5), 0.55, 0.05);
  EXPECT_FALSE(contention.bold());
}

TEST_F(ContentionTest, AHostWithLittleLeftAsksForLess) {
  EXPECT_LT(share_beside(5, /*strength=*/1, /*weight=*/0.3), 0.35);
}

TEST_F(ContentionTest, ItTurnsBoldOnlyOnceTheMostConnectionsAreTooFew) {
  share_beside(4, /*strength=*/0.1);
  EXPECT_EQ(contention.connections(), tuning.channels);
  EXPECT_TRUE(contention.bold());
}

TEST_F(ContentionTest, TenantsThatOneConnectionWouldCrowdOutKeepTwoFifthsForGood) {
  EXPECT_LT(share_beside(1, /*strength=*/20), 0.6);
}

TEST_F(ContentionTest, TenantsThatOtherHostsCrowdTooAreLeftHalfOfWhatTheyHad) {
  send(0, 1);
  // The room that this host leaves does not go to them.
  for (int review = 0; review < 12; ++review) {
    send(lower({0.7}, limit_as_share()).bytes_per_s, 0.3);
    ASSERT_TRUE(contention.limit().known());
  }
  EXPECT_NEAR(limit_as_share().bytes_per_s, 0.48, 0.03);
}

TEST_F(ContentionTest, AHostWhoseSmallTenantsSoonRecoverLeavesRoomForOtherHostsTenantsButNotForEver) {
  const auto send_behind_a_queue = [&](double others) {
    const double own = lower({0.5}, limit_as_share()).bytes_per_s;
    contention.on_queue(6ms);
    send(own, others);
    return own;
  };
  send(0, 0.2);
  send_behind_a_queue(0.06);
  for (int review = 0; review < 4; ++review) send_behind_a_queue(0.15);
  for (int review = 0; review < 20; ++review) EXPECT_NEAR(send_behind_a_queue(0.2), 0.27, 0.03) << review;
  for (int review = 0; review < 140; ++review) send_behind_a_queue(0.2);
  EXPECT_GT(send_behind_a_queue(0.2), 0.44);
}

TEST_F(ContentionTest, SmallTenantsThatAreCrowdedToAlmostNothingAreNotTakenToHaveEnded) {
  send(0, 0.2);
  for (int review = 0; review < 4; ++review) {
    contention.on_queue(6ms);
    send(lower({0.6}, limit_as_share()).bytes_per_s, 0.02);
  }
  ASSERT_TRUE(contention.limit().known());
  EXPECT_LT(limit_as_share().bytes_per_s, 0.3);
}

TEST_F(ContentionTest, TenantsThatRecoverSlowlyMakeUpWhatTheyLost) {
  constexpr int kReviews = 40;
  send(0, 1);
  double others = 0.05;
  double sum = 0;
  for (int review = 0; review < kReviews; ++review) {
    const double own = lower({0.9}, limit_as_share()).bytes_per_s;
    others = std::min(others + 0.04, 1 - own);
    send(own, others);
    sum += others;
  }
  EXPECT_GT(sum / kReviews, 0.45);
}

TEST_F(ContentionTest, TenantsThatVanishBehindAQueueAreLeftRoomForAFewSeconds) {
  send(0, 1);
  for (int review = 1; review <= 40; ++review) {
    contention.on_queue(6ms);
    send(lower({1}, limit_as_share()).bytes_per_s, 0);
    EXPECT_EQ(lower({1}, limit_as_share()).bytes_per_s < 0.82, review <= 12) << review;
  }
}

TEST_F(ContentionTest, TenantsThatCutTheirDemandHoldTheHostBackOnlyForSeconds) {
  send(0, 1);
  double least = 1;
  for (int review = 0; review < 120; ++review) {
    const double own = lower({0.7}, limit_as_share()).bytes_per_s;
    if (review * tuning.ping_every > 6s) least = std::min(least, own);
    if (review * tuning.ping_every > 8s) {
      ASSERT_GT(own, 0.6) << "at review " << review;
    }
    contention.on_queue(own < 0.7 ? 0ms : 6ms);
    send(own, 0.3);
  }
  EXPECT_GT(least, 0.6);
}

TEST_F(ContentionTest, TenantsThatCutTheirDemandByOverHalfHoldTheHostBackOnlyForSeconds) {
  send(0, 1);
  double sum = 0;
  for (int review = 0; review < 48; ++review) {
    const double own = lower({0.7}, limit_as_share()).bytes_per_s;
    contention.on_queue(own < 0.7 ? 0ms : 6ms);
    send(own, 0.3);
    if (review >= 32) sum += own;
  }
  EXPECT_GT(sum / 16, 0.66);
}

// An open bug: see journal/bugs/tenants-who-cut-their-demand-hold-a-host-back.md.
TEST_F(ContentionTest, TenantsThatCutTheirDemandBehindOthersQueueHoldTheHostBackOnlyForSeconds) {
  send(0, 1);
  double own = 0;
  for (int review = 0; review < 48; ++review) {
    own = lower({0.7}, limit_as_share()).bytes_per_s;
    contention.on_queue(6ms);
    send(own, 0.3);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(own, 0.6), "own");
}

TEST_F(ContentionTest, CrowdedTenantsAreNotForgottenBecauseTheQueueEmptiesEachTimeThatTheyBackOff) {
  send(0, 1);
  for (int review = 0; review < 40; ++review) {
    contention.on_queue(review % 8 < 6 ? 0ms : 6ms);
    send(lower({0.7}, limit_as_share()).bytes_per_s, 0.3);
  }
  ASSERT_TRUE(contention.limit().known());
  EXPECT_LT(limit_as_share().bytes_per_s, 0.5);
}

TEST_F(ContentionTest, TenantsThatFallQuietCostLittleAndAreForgottenWithinSeconds) {
  share_beside(1, /*strength=*/5);
  constexpr int kReviews = 48;
  double sum = 0;
  for (int review = 0; review < kReviews; ++review) {
    const double own = lower({1}, limit_as_share()).bytes_per_s;
    send(own, 0);
    sum += own;
  }
  EXPECT_GT(sum / kReviews, 0.97);
  for (int review = 0; review < kReviews; ++review) {
    send(1, 0);
    EXPECT_FALSE(contention.limit().known());
  }
}

TEST_F(ContentionTest, ALimitThatWasSetInAQuietMomentDoesNotLast) {
  send(0, 1);
  send(0.001, 0);
  send(0.0005, 0);
  EXPECT_FALSE(contention.limit().known());
}

TEST_F(ContentionTest, TenantsThatWantLittleCostLittleMoreThanThat) {
  constexpr int kReviews = 100;
  double sum = 0;
  for (int review = 0; review < kReviews; ++review) {
    const double own = lower({0.8}, limit_as_share()).bytes_per_s;
    send(own, 0.2);
    sum += own;
  }
  EXPECT_GT(sum / kReviews, 0.78);
}

TEST_F(ContentionTest, BytesThatAreStillInFlightAreNotTakenForOtherTraffic) {
  const Bytes burst = kLink.in(tuning.ping_every);
  contention.review(now + tuning.ping_every, counted + burst, /*in_flight=*/burst, /*wanted_more=*/true, /*weight=*/1);
  EXPECT_FALSE(contention.shares_its_link());
}

TEST_F(ContentionTest, BytesThatWaitedInASocketAreNotTakenForTenantsWhoWereThenCrowdedOut) {
  in_flight = 768_KiB;
  for (int review = 0; review < 4; ++review) send(0.1, 0);
  for (int review = 0; review < 2; ++review) send(0.1, 0.012);
  EXPECT_GT(least_share_alone(0.1), 0.09);
}

TEST_F(ContentionTest, NorIsABurstThatShowsInOnlyOneReview) {
  for (int review = 0; review < 4; ++review) send(0.1, 0);
  send(0.1, 0.02);
  EXPECT_GT(least_share_alone(0.1), 0.09);
}

TEST_F(ContentionTest, TenantsThatBeginAfterTheMigrationsAreLeftRoomToo) {
  in_flight = 768_KiB;
  for (int review = 0; review < 4; ++review) send(0.5, 0);
  for (int review = 0; review < 2; ++review) send(0.5, 0.5);
  EXPECT_LT(least_share_alone(0.5), 0.3);
}

TEST_F(ContentionTest, ItIsLossyForAWhileAfterSteadyLossesButNotAfterOneBurst) {
  contention.on_retransmitted(1_MiB);
  send(1, 0);
  EXPECT_FALSE(contention.lossy());
  for (int review = 0; review < 4; ++review) {
    contention.on_retransmitted(8_KiB);
    send(1, 0);
  }
  EXPECT_TRUE(contention.lossy());
  for (int review = 0; review < 4; ++review) send(1, 0);
  EXPECT_FALSE(contention.lossy());
}

TEST_F(ContentionTest, PacketsThatOnlyChangePlacesAreNotDropped) {
  const auto retransmit = [&](Bytes needless) {
    for (int review = 0; review < 4; ++review) {
      contention.on_retransmitted(64_KiB);
      contention.on_duplicated(needless);
      send(1, 0);
    }
  };
  retransmit(60_KiB);
  EXPECT_FALSE(contention.drops_packets());
  retransmit(8_KiB);
  EXPECT_TRUE(contention.drops_packets());
}

}  // namespace
}  // namespace baton::transport
