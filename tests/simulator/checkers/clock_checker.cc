// Notes when controllers send their writes, since one may commit many seconds after it was decided.
#include "tests/simulator/checkers/clock_checker.h"

#include <ranges>

#include "base/check.h"
#include "control/state/keys.h"

namespace baton::simulator {
namespace {

namespace keys = control::keys;

// A source stops up to 250 ms early so as to clean up in time, and times are rounded to milliseconds.
constexpr Duration kTimeToCleanUp = 260ms;
// From a call's arrival at a healthy controller until that sends its write.
constexpr Duration kTimeToTakeACall = 1s;

std::optional<Duration> retention_of(const std::string& key) {
  const control::Options options;
  if (key.starts_with(keys::kReceipt)) return options.keep_receipts;
  if (key.starts_with(keys::kMigration) || key.starts_with(keys::kDrain)) return options.keep_finished;
  return std::nullopt;
}

}  // namespace

ClockChecker::ClockChecker(World& world) : world_(world) {
  world.witnesses.add(*this);
  world.store.on_sent = [this](const store::Transaction& transaction) { on_sent(transaction); };
}

void ClockChecker::on_sent(const store::Transaction& transaction) {
  for (const store::Range& erased : transaction.erases) check_erasure(erased.key);
  for (const store::Entry& put : transaction.puts) {
    if (retention_of(put.key)) first_sent_.try_emplace(put.key, world_.now());
    if (!put.key.starts_with(keys::kMigration)) continue;
    cluster::MigrationRecord record;
    BATON_CHECK(record.ParseFromString(put.value));
    Migration& migration = migrations_[record.migration().name()];
    if (record.migration().state() != v1::Migration::QUEUED) {
      migration.started = std::min(migration.started, world_.now());
    }
  }
}

void ClockChecker::check_erasure(const std::string& key) {
  // A rollout erases a host's finished drain with its cordon.
  const auto drain = world_.records.drains.find(key.substr(key.rfind('/') + 1));
  if (drain != world_.records.drains.end() && drain->second.has_noticed_at()) return;
  const auto sent = first_sent_.find(key);
  if (sent == first_sent_.end() || world_.now() - sent->second >= retention_of(key)) return;
  world_.log.violate("clocks", "{} is erased after only {}", key, to_string(world_.now() - sent->second));
}

void ClockChecker::on_migration(const v1::Migration& before, const v1::Migration& after) {
  Migration& migration = migrations_[after.name()];
  migration.deadline = std::min(migration.deadline, from_ms(after.settings().deadline_ms()));
  if (before.state() == after.state()) return;
  if (after.state() == v1::Migration::COMPLETED || after.state() == v1::Migration::RELOCATED)
    migration.completed = world_.now();
  const bool has_just_failed = before.state() <= v1::Migration::RUNNING && after.state() > v1::Migration::RUNNING;
  if (!has_just_failed || after.failure().reason() != v1::REASON_DEADLINE || migration.started == kNever) return;
  const Duration age = world_.now() - migration.started;
  if (age + kTimeToCleanUp >= migration.deadline) return;
  world_.log.violate("clocks", "{} ran out of time after {} of {}", after.name(), to_string(age),
                     to_string(migration.deadline));
}

void ClockChecker::on_drain(const cluster::DrainRecord& /*before*/, const cluster::DrainRecord& after) {
  const v1::Drain& drain = after.drain();
  const auto sent = first_sent_.find(keys::kDrain + drain.name());
  if (drain.vms_moved() == 0 || sent == first_sent_.end()) return;
  // A controller that was held up may have had the call for any length of time.
  const Time asked = sent->second - kTimeToTakeACall;
  if (world_.faults.hit_between(FaultHistory::kControlPlane, asked, sent->second)) return;
  const auto moved = std::ranges::count_if(world_.records.migrations | std::views::values, [&](const auto& each) {
    return migrations_[each.name()].completed >= asked && std::ranges::count(drain.selector().hosts(), each.source());
  });
  if (drain.selector().hosts_size() != static_cast<int>(drain.hosts()) || drain.vms_moved() <= moved) return;
  world_.log.violate("clocks", "{} counts {} VMs as moved, but only {} have left its hosts since it began",
                     drain.name(), drain.vms_moved(), moved);
}

}  // namespace baton::simulator
