// No simulated operator gives a false fence, or recovers a VM that runs.
#include "tests/simulator/checkers/claim_checker.h"

namespace baton::simulator {

void ClaimChecker::on_claim_refused(const Place& place) {
  if (!records_lost_) {
    return world_.log.violate("promise 2", "{} was refused the claim on {}, though no record was lost",
                              place.host.value, place.vm.value);
  }
  // Lost records may leave a claim without proof of its end. They still must not have a running VM started again.
  const auto record = world_.records.vms.find(place.vm.value);
  if (record == world_.records.vms.end()) return;
  for (Host& host : world_.hosts) {
    const model::Process* rival = host.name() == place.host ? nullptr : host.vms().find(place.vm);
    if (!rival || rival->vm_id() != record->second.id() || rival->state() != model::Process::State::kRunning) continue;
    world_.log.violate("promise 2", "only its claim keeps {} from running {} while {} does", place.host.value,
                       place.vm.value, host.name().value);
  }
}

}  // namespace baton::simulator
