// Finds the attempt that lags most, and asks whether starting again would pay. journal/drain-scheduling.md has more.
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
// How many times as fast the other host must be.
constexpr double kLeastGain = 2;
constexpr double kLeastUnsentShare = 0.5;

struct Laggard {
  const Vm* vm = nullptr;
  // For how long its destination will be busy.
  Duration wait{};
  double unsent_share = 0;
};

// Nothing unless its attempt could be taken back at little cost.
std::optional<Laggard> assess(const Vm& vm, const Fleet& fleet, const Reports& reports, const Placement& placement) {
  const cluster::Attempt& attempt = vm.record.attempt();
  const Migration* migration = fleet.migration(attempt.migration());
  const Host* destination = fleet.host(attempt.destination());
  if (!migration || !destination || !placement.has_shown_its_limit(*destination)) return std::nullopt;
  if (migration->record.pinned() || migration->stored().attempts() >= kMostAttempts) return std::nullopt;
  const v1::Progress& progress = reports.of_migration(migration->name).progress;
  if (attempt.state() != cluster::Attempt::OPEN || progress.attempt() != attempt.number()) return std::nullopt;
  // What has been sent, and not what is left: a guest that keeps writing is no reason to start again.
  const double unsent_share = 1 - Bytes{progress.tally().sent_bytes()}.real() / vm.size.real();
  if (unsent_share <= kLeastUnsentShare) return std::nullopt;
  return Laggard{&vm, placement.time_to_receive(*destination, {}), unsent_share};
}

bool is_better_off_elsewhere(const Laggard& laggard, const Fleet& fleet, const Reports& reports,
                             const Placement& placement) {
  const Vm& vm = *laggard.vm;
  const cluster::Attempt& attempt = vm.record.attempt();
  const Host& slow = *fleet.host(attempt.destination());
  const Placement::Wish wish{
      .need = Need::to_migrate(vm), .size = vm.size, .source = vm.owner, .excluded = {vm.owner->name, slow.name}};
  const Host* other = placement.choose(wish).host;
  if (!other || placement.width(*other) < kLeastGain * placement.width(slow)) return false;
  if (other->spec().protocol() == v1::PROTOCOL_LEGACY) return false;

  const Duration anew =
      kChangeOver + std::max(placement.time_to_receive(*other, vm.size), reports.load_time(vm).value_or(0s));
  const Duration age = from_ms(reports.of_migration(attempt.migration()).progress.at_ms());
  const bool in_time = age + 2 * anew < from_ms(attempt.settings().deadline_ms());
  return in_time && scaled(anew, kMargin) < laggard.wait;
}

}  // namespace

const Vm* worth_redirecting(const Host& source, const Names& relieved, const Context& context, const Reports& reports,
                            const Placement& placement) {
  if (!reports.of_host(source.name).backlog.has_room()) return nullptr;
  Laggard worst;
  for (const Vm* vm : source.vms) {
    if (vm->owner != &source || relieved.contains(vm->record.attempt().destination())) continue;
    const std::optional<Laggard> next = assess(*vm, context.fleet, reports, placement);
    if (next && std::tie(next->wait, next->unsent_share) > std::tie(worst.wait, worst.unsent_share)) worst = *next;
  }
  // A destination that will be done no later than the rest holds nothing up, however slow it is.
  if (!worst.vm || worst.wait < scaled(placement.time_to_receive_all(), kLaggard)) return nullptr;
  return is_better_off_elsewhere(worst, context.fleet, reports, placement) ? worst.vm : nullptr;
}

}  // namespace baton::control
