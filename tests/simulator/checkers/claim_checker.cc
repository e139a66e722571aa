// No simulated operator gives a false fence, or recovers a VM that runs.
#include "tests/simulator/checkers/claim_checker.h"

#include "storage/claim_files.h"

namespace baton::simulator {

void ClaimChecker::on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view from) {
  const std::string folder = storage::claims_folder(place.vm);
  const auto names_host = [&](uint64_t number) {
    claims::Claim claim;
    return number > 0 && storage::from_text(world_.files.at(storage::numbered(folder, number)), claim) &&
           std::ranges::count(claim.holders(), place.host.value, &claims::Holder::host) > 0;
  };
  uint64_t& seen = newest_at_last_run_[place];
  bool always_named = true;
  while (world_.files.contains(storage::numbered(folder, seen + 1))) {
    ++seen;
    always_named &= from != "resume" || names_host(seen);
  }
  if (always_named && names_host(seen)) return;
  world_.log.violate("claims", "{} runs {} from {}, though a claim has left it out", place.host.value, place.vm.value,
                     from);
}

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
