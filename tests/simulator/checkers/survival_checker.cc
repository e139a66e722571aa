// Follows every copy that has run.
#include "tests/simulator/checkers/survival_checker.h"

namespace baton::simulator {

void SurvivalChecker::allow_to_end(const Place& place) {
  const auto copy = copies_[place.vm].find(place.host);
  if (copy != copies_[place.vm].end()) copy->second.may_end = true;
}

bool SurvivalChecker::is_overtaken(const Place& place) const {
  return copies_.at(place.vm).at(place.host).overtaken;
}

void SurvivalChecker::on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view /*from*/) {
  const uint64_t vm_id = world_.host(place.host).vms().find(place.vm)->vm_id();
  for (auto& [host, copy] : copies_[place.vm]) {
    if (host == place.host || copy.vm_id != vm_id) continue;
    copy.overtaken = true;
    if (world_.host(host).vms().find(place.vm)->state() == model::Process::State::kGivenUp) continue;
    world_.log.violate("promise 2", "{} runs {} while {} has it too", place.host.value, place.vm.value, host.value);
  }
  copies_[place.vm][place.host] = {.vm_id = vm_id};
}

void SurvivalChecker::on_exit(const Place& place, bool by_fault) {
  const auto gone = copies_[place.vm].extract(place.host);
  if (!gone || by_fault) return;
  const Copy& copy = gone.mapped();
  if (copy.overtaken || copy.may_end || deleted_.contains(copy.vm_id)) return;
  world_.log.violate("promise 7", "{} ended the only copy of {}, which nobody deleted", place.host.value,
                     place.vm.value);
}

void SurvivalChecker::on_vm_record(const cluster::VmRecord& /*before*/, const cluster::VmRecord& after) {
  if (after.deleting()) deleted_.insert(after.id());
}

}  // namespace baton::simulator
