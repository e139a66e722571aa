// No simulated operator gives a false fence, or recovers a VM that runs.
#include "tests/simulator/checkers/claim_checker.h"

#include "storage/claim_files.h"

namespace baton::simulator {

// Not by Series or the floor, which are among what this checks. A late link to a freed number changes nothing here.
const ClaimChecker::Claims& ClaimChecker::catch_up(const std::string& folder) {
  Claims& known = claims_by_folder_[folder];
  known.try_emplace(0);
  for (;;) {
    const auto& [number, newest] = *known.rbegin();
    const uint64_t next = storage::number_after(number, newest.sealed());
    const auto file = world_.files.find(storage::numbered(folder, next));
    if (file == world_.files.end()) return known;
    storage::from_text(file->second, known[next]);
  }
}

const claims::Claim& ClaimChecker::newest_claim(const VmName& vm) {
  return catch_up(storage::claims_folder(vm)).rbegin()->second;
}

void ClaimChecker::on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view from) {
  const Claims& all = catch_up(storage::claims_folder(place.vm));
  const uint64_t newest = all.rbegin()->first;
  const uint64_t at_last_run = std::exchange(newest_at_last_run_[place], newest);
  for (auto each = all.find(from == "resume" ? at_last_run : newest); each != all.end(); ++each) {
    const auto& [number, claim] = *each;
    if (std::ranges::count(claim.holders(), place.host.value, &claims::Holder::host) > 0) continue;
    world_.log.violate("claims", "{} runs {} from {}, though claim {} leaves it out", place.host.value, place.vm.value,
                       from, number);
  }
}

void ClaimChecker::on_stop(const Place& place, const model::Snapshot& /*state*/, AttemptNumber attempt) {
  if (attempt.value != 0) return;
  const claims::Claim& newest = newest_claim(place.vm);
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
  const claims::Claim& newest = newest_claim(vm);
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
