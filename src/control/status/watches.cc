// Matches migrations against filters.
#include "control/status/watches.h"

#include <algorithm>

#include "control/requests/paging.h"

namespace baton::control {
namespace {

constexpr size_t kMostWatches = 500;
// Migrations in one of the caller's turns, as in the largest page of a list.
constexpr uint32_t kListedAtOnce = 1000;
constexpr Duration kCheckEvery = 250ms;

}  // namespace

bool matches(const v1::MigrationFilter& filter, const v1::Migration& migration) {
  const auto fits = [](const std::string& wanted, const std::string& value) {
    return wanted.empty() || wanted == value;
  };
  return fits(filter.name(), migration.name()) && fits(filter.vm(), migration.vm()) &&
         fits(filter.drain(), migration.drain()) &&
         (fits(filter.host(), migration.source()) || fits(filter.host(), migration.destination()) ||
          std::ranges::count(migration.earlier_hosts(), filter.host()) > 0) &&
         (filter.states().empty() || std::ranges::count(filter.states(), migration.state()) > 0);
}

const Names* candidates(const v1::MigrationFilter& filter, const Fleet& fleet) {
  if (!filter.name().empty()) {
    const Migration* named = fleet.migration(filter.name());
    return &fleet.migrations_of_vm(named ? named->stored().vm() : "");
  }
  if (!filter.vm().empty()) return &fleet.migrations_of_vm(filter.vm());
  if (!filter.host().empty()) return &fleet.migrations_of_host(filter.host());
  const auto unfinished = [](int state) { return state < v1::Migration::COMPLETED; };
  if (!filter.states().empty() && std::ranges::all_of(filter.states(), unfinished)) {
    return &fleet.unfinished_migrations();
  }
  return filter.drain().empty() ? nullptr : &fleet.migrations_of_drain(filter.drain());
}

Watches::Watches(Context& context, const Barrier& barrier, Calls& calls, const Views& views)
    : fleet_(context.fleet), barrier_(barrier), calls_(calls), views_(views), alarm_(context.timers, [this] {
        end_if_out_of_touch();
      }) {
  context.fleet.add_listener(*this);
}

void Watches::add(WatchId id, v1::MigrationFilter filter, Reply<v1::Migration> each) {
  if (watches_.size() >= kMostWatches) return each(overloaded("watches"));
  watches_[id] = {std::move(filter), std::move(each)};
  calls_.when_fresh([this, id](const absl::Status& status) { begin(id, status); });
}

void Watches::begin(WatchId id, const absl::Status& status) {
  const auto entry = watches_.find(id);
  if (entry == watches_.end()) return;
  if (!status.ok()) return watches_.extract(entry).mapped().each(status);
  entry->second.begun = true;
  alarm_.ring_within(kCheckEvery);
  list_more(id);
}

// To its caller, a silent watch says that nothing has changed.
void Watches::end_if_out_of_touch() {
  if (!watches_.empty()) alarm_.ring_within(kCheckEvery);
  if (!barrier_.out_of_touch()) return;
  std::vector<Watch> ended;
  for (auto next = watches_.begin(); next != watches_.end();) {
    const auto watch = next++;
    if (watch->second.begun) ended.push_back(std::move(watches_.extract(watch).mapped()));
  }
  for (const Watch& watch : ended) {
    watch.each(absl::UnavailableError("this controller cannot reach the store; watch again, on any controller"));
  }
}

void Watches::list_more(WatchId id) {
  const auto entry = watches_.find(id);
  if (entry == watches_.end()) return;
  Watch& watch = entry->second;
  v1::Page page;
  page.set_size(kListedAtOnce);
  page.set_token(watch.listed_to);
  const auto add = [&](const std::string& name) {
    tell(watch, *fleet_.migration(name));
    return true;
  };
  const Names* names = candidates(watch.filter, fleet_);
  watch.listed_to = names ? fill_page(*names, page, add) : fill_page(fleet_.migrations(), page, add);
  watch.listed = watch.listed_to.empty();
  if (!watch.listed) calls_.queue().add(calls_.queue().running_for(), [this, id] { list_more(id); });
}

void Watches::on_migration(const Migration& migration) {
  for (const auto& [id, watch] : watches_) {
    if (watch.listed || migration.name <= watch.listed_to) tell(watch, migration);
  }
}

void Watches::tell(const Watch& watch, const Migration& migration) const {
  if (matches(watch.filter, migration.stored())) watch.each(views_.of(migration));
}

}  // namespace baton::control
