// journal/drain-scheduling.md has the measurements.
#include "control/redirection.h"

namespace baton::control {
namespace {

// So that no VM is passed around.
constexpr uint32_t kMostAttempts = 3;
// From the decision until the next attempt is sending.
constexpr Duration kChangeOver = 500ms;
// Rates are only roughly known.
constexpr double kMargin = 1.25;
constexpr double kLaggard = 1.35;

}  // namespace

const Vm* worth_redirecting(const Host& source, const Names& relieved, const Context& context, const Reports& reports,
                            const Placement& placement) {
  if (!reports.of_host(source.name).backlog.has_room()) return nullptr;
  const Vm* worst = nullptr;
  // How long its destination will be busy, and how much of it is left.
  std::pair<Duration, double> worst_case;
  for (const Vm* vm : source.vms) {
    const cluster::Attempt& attempt = vm->record.attempt();
    const Migration* migration = context.fleet.migration(attempt.migration());
    const Host* destination = context.fleet.host(attempt.destination());
    if (vm->owner != &source || !migration || !destination || relieved.contains(destination->name)) continue;
    if (!placement.has_shown_its_limit(*destination) || migration->record.pinned() ||
        migration->stored().attempts() >= kMostAttempts)
      continue;
    const v1::Progress& progress = reports.of_migration(migration->name).progress;
    if (attempt.state() != cluster::Attempt::OPEN || progress.attempt() != attempt.number()) continue;
    // What has been sent, and not what is left: a guest that keeps writing is no reason to start again.
    const double unsent = 1 - Bytes{progress.tally().sent_bytes()}.real() / vm->size.real();
    const std::pair candidate{placement.time_to_receive(*destination, {}), unsent};
    if (unsent > 0.5 && candidate > worst_case) std::tie(worst, worst_case) = std::pair{vm, candidate};
  }
  // A destination that will be done no later than the rest holds nothing up, however slow it is.
  if (!worst || worst_case.first < scaled(placement.time_to_receive_all(), kLaggard)) return nullptr;

  const cluster::Attempt& attempt = worst->record.attempt();
  const Host& slow = *context.fleet.host(attempt.destination());
  const Host* other = placement.choose({Need::to_migrate(*worst), worst->size, &source, {source.name, slow.name}}).host;
  if (!other || placement.width(*other) < 2 * placement.width(slow)) return nullptr;
  if (other->spec().protocol() == v1::PROTOCOL_LEGACY) return nullptr;
  const Duration anew =
      kChangeOver + std::max(placement.time_to_receive(*other, worst->size), reports.load_time(*worst).value_or(0s));
  const Duration age = from_ms(reports.of_migration(attempt.migration()).progress.at_ms());
  const bool in_time = age + 2 * anew < from_ms(attempt.settings().deadline_ms());
  return in_time && scaled(anew, kMargin) < worst_case.first ? worst : nullptr;
}

}  // namespace baton::control
