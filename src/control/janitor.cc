// Sweeps a bounded amount each second, oldest first.
#include "control/janitor.h"

#include <ranges>
#include <unordered_set>

#include "control/keys.h"

namespace baton::control {
namespace {

constexpr Duration kSweepEvery = 1s;
constexpr size_t kErasuresInOneSweep = 500;
constexpr size_t kMostFinishedMigrations = 200'000;
constexpr size_t kMostReceipts = 400'000;

}  // namespace

Janitor::Janitor(Context& context, const Membership& membership)
    : context_(context), membership_(membership), alarm_(context.timers, [this] { sweep(); }) {}

void Janitor::sweep() {
  alarm_.ring_within(kSweepEvery);
  if (!membership_.planning() || in_flight_ > 0) return;
  sweep_drains();
  sweep_migrations();
  sweep_receipts();
}

void Janitor::sweep_migrations() {
  const Fleet& fleet = context_.fleet;
  size_t kept = fleet.finished_migrations().size();
  for (const auto& [order, name] : fleet.finished_migrations()) {
    const Migration& migration = *fleet.migration(name);
    const bool old = is_older(migration.record.finished(), context_.options.keep_finished);
    if (kept-- <= kMostFinishedMigrations && !old) return;
    // A drain's counts and blockers are worked out from its migrations.
    const Drain* drain = fleet.drain(migration.stored().drain());
    if (drain && !is_over(drain->stored())) continue;
    if (!erase(keys::kMigration + name, migration.revision)) return;
  }
}

void Janitor::sweep_receipts() {
  const Fleet& fleet = context_.fleet;
  size_t kept = fleet.receipts().size();
  for (const auto& [order, name] : fleet.receipts_by_age()) {
    const Receipt& receipt = fleet.receipts().at(name);
    if (kept-- <= kMostReceipts && !is_older(receipt.record.created(), context_.options.keep_receipts)) return;
    if (!erase(keys::kReceipt + name, receipt.revision)) return;
  }
}

// A drain's record is what bars its hosts, so an old one stays for as long as it is the newest that bars any of them.
void Janitor::sweep_drains() {
  const auto is_old = [this](const Drain& drain) {
    return is_over(drain.stored()) && is_older(drain.record.finished(), context_.options.keep_finished);
  };
  const auto drains = context_.fleet.drains() | std::views::values;
  if (std::ranges::none_of(drains, is_old)) return;
  std::unordered_set<std::string_view> barred_by_newer;
  for (const Drain& drain : drains | std::views::reverse) {
    const size_t barred = barred_by_newer.size();
    barred_by_newer.insert(drain.hosts.begin(), drain.hosts.end());
    const bool needed = barred_by_newer.size() > barred;
    if (!needed && is_old(drain) && !erase(keys::kDrain + drain.name, drain.revision)) return;
  }
}

bool Janitor::erase(const std::string& key, Revision revision) {
  ++in_flight_;
  context_.commit({.conditions = {{.key = key, .revision = revision}}, .erases = {{key}}},
                  [this](const store::Outcome&) { --in_flight_; });
  return in_flight_ < kErasuresInOneSweep;
}

}  // namespace baton::control
