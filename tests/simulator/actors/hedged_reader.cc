// Asks just as the store has taken a write, when no controller's mirror has it yet.
#include "tests/simulator/actors/hedged_reader.h"

namespace baton::simulator {
namespace {

constexpr double kShareOfWrites = 0.05;
constexpr Duration kLongestHedge = 25ms;

}  // namespace

bool takes_nothing_back(const v1::Migration& earlier, const v1::Migration& later) {
  return later.attempts() >= earlier.attempts() && (!is_finished(earlier) || later.state() == earlier.state());
}

void HedgedReader::on_migration(const v1::Migration& /*before*/, const v1::Migration& after) {
  if (!world_.random.chance(kShareOfWrites)) return;
  const Controller& first = world_.random.pick(world_.controllers);
  for (Controller& controller : world_.controllers) {
    const Duration wait = &controller == &first ? Duration{} : world_.random.up_to(kLongestHedge);
    world_.after(wait, [this, &controller, after] { ask(controller, after); });
  }
}

void HedgedReader::ask(Controller& controller, const v1::Migration& stored) {
  controller.executor().at(world_.now(), [this, &controller, stored] {
    if (!controller.run()) return;
    v1::GetRequest request;
    request.set_name(stored.name());
    controller.run()->core().api().get_migration(request,
                                                 [this, stored](const auto& answer) { check(stored, answer); });
  });
}

void HedgedReader::check(const v1::Migration& stored, const absl::StatusOr<v1::Migration>& answer) {
  if (answer.ok()) world_.log.reach("reader", "hedged read");
  const bool is_missed = absl::IsNotFound(answer.status()) && world_.records.migrations.contains(stored.name());
  if (is_missed || (answer.ok() && !takes_nothing_back(stored, *answer))) {
    world_.log.violate("promise 6", "a hedged read of {} showed less than the store had held", stored.name());
  }
}

}  // namespace baton::simulator
