// Guests that write faster than their link carries, all the time or only in phases.
#include <gtest/gtest.h>

#include "tests/simulator/alone.h"

namespace baton::simulator {
namespace {

// Its memory takes 4 s to send, and its hot set 0.8 s. While it is busy, it writes at three times the link's rate.
Alone trainer(uint64_t seed, Duration busy, Duration quiet) {
  Alone alone{.link = Rate::of(20_MiB, 1s), .seed = seed};
  alone.spec.set_memory_bytes((80_MiB).count());
  v1::GuestBehaviour& guest = *alone.spec.mutable_behaviour();
  guest.set_seed(seed);
  guest.set_hot_fraction(0.2);
  guest.set_period_ms(1000 * to_seconds(busy + quiet));
  guest.set_busy_share(to_seconds(busy) / to_seconds(busy + quiet));
  guest.set_dirty_bytes_per_s(3 * alone.link.bytes_per_s * guest.busy_share());
  alone.settings.set_deadline_ms(120'000);
  return alone;
}

v1::Migration move(const Alone& alone) {
  const AloneResult result = migrate_alone(alone);
  EXPECT_EQ(result.violation, std::nullopt) << alone.seed;
  EXPECT_EQ(result.migration.state(), v1::Migration::COMPLETED) << alone.seed;
  return result.migration;
}

TEST(Phases, AGuestMovesInAQuietPhaseUnthrottledAndLittleIsSentTwice) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    const v1::Tally tally = move(trainer(seed, 5s, 3s)).tally();
    EXPECT_EQ(tally.guest_lost_us(), 0) << seed;
    EXPECT_LT(Bytes{tally.sent_bytes()}, 104_MiB) << seed;
  }
}

TEST(Phases, AGuestThatNeverRestsIsSoonThrottled) {
  const v1::Migration migration = move(trainer(1, 5s, 0s));
  EXPECT_GT(migration.tally().guest_lost_us(), 0);
  EXPECT_LT(from_ms(migration.finished_at() - migration.started_at()), 10s);
}

TEST(Phases, RestsThatAreTooShortToUseAreNotWaitedFor) {
  const v1::Migration migration = move(trainer(1, 2s, 300ms));
  EXPECT_LT(from_ms(migration.finished_at() - migration.started_at()), 15s);
}

}  // namespace
}  // namespace baton::simulator
