// No simulated operator gives a false fence, or recovers a VM that runs.
#include "tests/simulator/checkers/claim_checker.h"

#include "storage/claim_files.h"

namespace baton::simulator {

uint64_t ClaimChecker::newest_number(const VmName& vm) const {
  // Not by Series, which is among what this checks. The floor is always the number of a claim.
  uint64_t number = floor_of(vm);
  for (uint64_t next = 0;; number = next) {
    next = storage::number_after(number, claim(vm, number).sealed());
    if (!world_.files.contains(storage::numbered(storage::claims_folder(vm), next))) return number;
  }
}

uint64_t ClaimChecker::floor_of(const VmName& vm) const {
  const auto floor = world_.files.find(storage::claims_folder(vm) + '/' + storage::kFloorName);
  return floor == world_.files.end() ? 0 : floor->second.size();
}

claims::Claim ClaimChecker::claim(const VmName& vm, uint64_t number) const {
  claims::Claim claim;
  if (number > 0) storage::from_text(world_.files.at(storage::numbered(storage::claims_folder(vm), number)), claim);
  return claim;
}

void ClaimChecker::on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view from) {
  const uint64_t newest = newest_number(place.vm);
  const uint64_t at_last_run = std::exchange(newest_at_last_run_[place], newest);
  for (uint64_t number = from == "resume" ? std::max(at_last_run, floor_of(place.vm)) : newest; number <= newest;
       number = storage::number_after(number, claim(place.vm, number).sealed())) {
    if (std::ranges::count(claim(place.vm, number).holders(), place.host.value, &claims::Holder::host) > 0) continue;
    world_.log.violate("claims", "{} runs {} from {}, though claim {} leaves it out", place.host.value, place.vm.value,
                       from, number);
  }
}

void ClaimChecker::on_stop(const Place& place, const model::Snapshot& /*state*/, AttemptNumber attempt) {
  if (attempt.value != 0) return;
  const claims::Claim newest = claim(place.vm, newest_number(place.vm));
  const bool named = std::ranges::count(newest.holders(), place.host.value, &claims::Holder::host) > 0;
  if (!named && !newest.holders().empty()) return;
  world_.log.violate("claims", "{} suspended {}, though no other host has taken its claim", place.host.value,
                     place.vm.value);
}

// A recovery would have to wait for the former source.
void ClaimChecker::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  const bool moved = before.has_attempt() && after.has_ending() && !after.ending().has_failure();
  if (!moved || records_lost_) return;
  const VmName vm{after.name()};
  const claims::Claim newest = claim(vm, newest_number(vm));
  if (newest.holders_size() < 2 || newest.holders(1).token() == 0) return;
  world_.log.violate("claims", "{} is recorded as moved, and its claim still names both hosts", vm.value);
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
