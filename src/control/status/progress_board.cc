// Rewrites the board whenever a figure has risen, and less often the larger it is.
#include "control/status/progress_board.h"

#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr Duration kShortestRest = 250ms;
// For each entry, and for each host of a drain, which has to be counted.
constexpr Duration kRestForEach = 500us;
// So that the board fits one write.
constexpr size_t kMostEntries = 20'000;

}  // namespace

ProgressBoard::ProgressBoard(Context& context, const Membership& membership, const Reports& reports, const Views& views,
                             Gossiper& gossiper)
    : context_(context),
      membership_(membership),
      reports_(reports),
      views_(views),
      gossiper_(gossiper),
      alarm_(context.timers, [this] { update(); }) {}

// The last record of a migration or a drain has its figure, but another controller may have written a lower one.
bool ProgressBoard::is_recorded_elsewhere(const std::string& name, double percent) const {
  if (const Migration* migration = context_.fleet.migration(name)) return migration->stored().percent_done() >= percent;
  const Drain* drain = context_.fleet.drain(name);
  return !drain || drain->stored().percent_done() >= percent;
}

void ProgressBoard::update() {
  const Fleet& fleet = context_.fleet;
  if (!membership_.planning() || writing_ || fleet.caught_up() < fleet.progress_revision()) {
    return alarm_.ring_within(kShortestRest);
  }
  std::map<std::string, double> figures = fleet.progress();
  std::erase_if(figures, [this](const auto& entry) { return is_recorded_elsewhere(entry.first, entry.second); });
  bool risen = false;
  const auto raise = [&](const std::string& name, double percent) {
    if (percent <= fleet.percent_done(name) || (figures.size() >= kMostEntries && !figures.contains(name))) return;
    figures[name] = percent;
    risen = true;
  };
  size_t hosts = 0;
  for (const auto& name : fleet.unfinished_drains()) {
    const Drain& drain = *fleet.drain(name);
    const v1::Drain& view = views_.recent_count(drain);
    raise(name, view.percent_done());
    if (only_planner_hears_traffic(context_)) gossiper_.pass_on_forecast(view);
    hosts += drain.hosts.size();
  }
  for (const auto& name : fleet.unfinished_migrations()) raise(name, reports_.of_migration(name).percent_done);
  alarm_.ring_within(kShortestRest + kRestForEach * (figures.size() + hosts));
  if (!risen) return;

  cluster::ProgressBoard board;
  for (const auto& [name, percent] : figures) {
    auto& entry = *board.add_entries();
    entry.set_name(name);
    entry.set_percent_done(percent);
  }
  store::Transaction transaction{.conditions = {membership_.term()}};
  swap_in(transaction, keys::kProgress, fleet.progress_revision(), board);
  writing_ = true;
  context_.commit(std::move(transaction), [this](const store::Outcome&) { writing_ = false; });
}

}  // namespace baton::control
