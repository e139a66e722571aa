// Compares what devices declared with what was loaded and answered.
#include "tests/simulator/checkers/gate_checker.h"

namespace baton::simulator {

void GateChecker::on_declare(const Place& place, uint32_t device, uint64_t generation) {
  const AttemptNumber attempt = world_.host(place.host).vms().find(place.vm)->attempt();
  attempts_[{place.vm, attempt}][device].declared = generation;
}

void GateChecker::on_loaded(const Place& place, AttemptNumber attempt, uint32_t device, uint64_t generation) {
  attempts_[{place.vm, attempt}][device].loaded = generation;
}

void GateChecker::on_request(const Subject& subject, uint32_t device, uint64_t request) {
  Device& asked = attempts_[{subject.vm, subject.attempt}][device];
  asked.answered = asked.answered && asked.request == request;
  asked.request = request;
}

void GateChecker::on_ack(const Subject& subject, uint32_t device, uint64_t request, bool accepted) {
  Device& asked = attempts_[{subject.vm, subject.attempt}][device];
  if (accepted && request == asked.request) asked.answered = true;
}

void GateChecker::on_switchover(const Place& place, AttemptNumber attempt) {
  const auto& why = unready_[place.vm] = why_not_ready(attempts_[{place.vm, attempt}]);
  if (!why) return;
  if (world_.host(place.host).is_legacy()) return world_.log.reach("checker", "legacy source switched over unready");
  world_.log.violate("promise 1", "{} switched over although {}", attempt_label(place.vm, attempt), *why);
}

void GateChecker::on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view from) {
  if (from != "migration" || !unready_[place.vm]) return;
  world_.log.violate("promise 1", "{} runs {} although at switchover {}", place.host.value, place.vm.value,
                     *unready_[place.vm]);
}

std::optional<std::string> GateChecker::why_not_ready(const std::map<uint32_t, Device>& devices) {
  for (const auto& [number, device] : devices) {
    if (device.loaded != device.declared) {
      return fmt::format("generation {} of device {} was not loaded", device.declared, number);
    }
    if (!device.answered) return fmt::format("request {} of device {} was not answered", device.request, number);
  }
  return std::nullopt;
}

}  // namespace baton::simulator
