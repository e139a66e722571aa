// Finds the attempts that would end late, and asks whether starting again would pay. See journal/drain-scheduling.md.
#include "control/drain/redirection.h"

namespace baton::control {
namespace {

// So that no VM is passed around.
constexpr uint32_t kMostAttempts = 3;
// From the decision until the next attempt is sending.
constexpr Duration kChangeOver = 500ms;
// Rates are only roughly known.
constexpr double kMargin = 1.1;
constexpr double kMostSentShare = 0.5;

struct Laggard {
  const Vm* vm = nullptr;
  const Host* destination = nullptr;
  // Its source is sending to that destination now.
  bool served = false;
  // How long it will take where it is.
  Duration time_left{};
};

// Nothing unless its attempt will hold the drain up, and could be taken back at little cost.
std::optional<Laggard> assess(const Vm& vm, const Fleet& fleet, const Reports& reports, const Placement& placement) {
  const cluster::Attempt& attempt = vm.record.attempt();
  const Host* destination = fleet.host(attempt.destination());
  if (!destination || !placement.is_slow(*destination)) return std::nullopt;
  const Migration* migration = fleet.migration(attempt.migration());
  if (!migration || migration->record.pinned() || migration->stored().attempts() >= kMostAttempts) return std::nullopt;
  const v1::Progress& progress = reports.of_migration(migration->name).progress;
  if (attempt.state() != cluster::Attempt::OPEN || progress.attempt() != attempt.number()) return std::nullopt;
  // What has been sent, and not what is left: a guest that keeps writing is no reason to start again.
  const Bytes sent{progress.tally().sent_bytes()};
  if (sent.real() >= kMostSentShare * vm.size.real()) return std::nullopt;

  const bool served = reports.of_migration(migration->name).path_rate.known();
  const Duration time_left =
      std::max(placement.time_to_receive(*destination, {}),
               served ? 0s : placement.time_if_sent_last(*vm.owner, *destination, vm.size - sent));
  if (time_left <= placement.time_left_in_drains()) return std::nullopt;
  return Laggard{&vm, destination, served, time_left};
}

bool is_better_off_elsewhere(const Laggard& laggard, const Fleet& fleet, const Reports& reports,
                             const Placement& placement) {
  const Vm& vm = *laggard.vm;
  const cluster::Attempt& attempt = vm.record.attempt();
  const Host& slow = *laggard.destination;
  const Placement::Choice choice = placement.choose(Wish::to_migrate(vm, fleet));
  const Host* other = choice.host;
  if (!other || choice.doubts.any() || placement.width(*other) < Intakes::kSlowerBy * placement.width(slow))
    return false;
  if (other->spec().protocol() == v1::PROTOCOL_LEGACY) return false;

  const Duration anew = std::max({placement.time_to_receive(*other, vm.size), placement.time_to_send(*vm.owner),
                                  kChangeOver + placement.time_if_sent_alone(*other, vm.size),
                                  kChangeOver + reports.load_time(vm).value_or(0s)});
  const Duration age = from_ms(reports.of_migration(attempt.migration()).progress.at_ms());
  const bool in_time = age + 2 * anew < from_ms(attempt.settings().deadline_ms());
  return in_time && scaled(anew, kMargin) < laggard.time_left;
}

}  // namespace

std::vector<const Vm*> worth_redirecting(std::span<const Host* const> sources, const Fleet& fleet,
                                         const Reports& reports, const Placement& placement) {
  std::vector<Laggard> laggards;
  for (const Host* source : sources) {
    for (const Vm* vm : source->vms) {
      if (vm->owner != source) continue;
      if (const std::optional<Laggard> laggard = assess(*vm, fleet, reports, placement)) laggards.push_back(*laggard);
    }
  }
  // Those that still wait for their turn lose nothing. Small VMs suit a slow host best.
  std::ranges::stable_sort(laggards, std::greater{}, [](const Laggard& laggard) {
    return std::tuple{!laggard.served, laggard.time_left, laggard.vm->size};
  });

  std::vector<const Vm*> chosen;
  std::set<const Host*> relieved;
  for (const Laggard& laggard : laggards) {
    if (relieved.contains(laggard.vm->owner) || relieved.contains(laggard.destination)) continue;
    if (!is_better_off_elsewhere(laggard, fleet, reports, placement)) continue;
    relieved.insert({laggard.vm->owner, laggard.destination});
    chosen.push_back(laggard.vm);
  }
  return chosen;
}

}  // namespace baton::control
