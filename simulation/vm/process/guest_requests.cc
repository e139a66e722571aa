// Parses requests, and makes their answers.
#include "simulation/vm/process/guest_requests.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "hypervisor/shape.h"
#include "simulation/vm/base/hash.h"

namespace baton::sim {
namespace {

using Answer = GuestSocket::Answer;

Answer stat(Machine* machine, const handover::Source* source) {
  const nlohmann::json facts{
      {"state", !source ? "incoming" : (machine->running() ? "running" : "paused")},
      {"nonzero_bytes", machine ? machine->state().nonzero_bytes().count() : 0},
      {"state_bytes", machine ? hypervisor::state_size(machine->spec()).count() : 0},
      {"throttle_percent", machine ? machine->clock().throttle_percent() : 0},
      {"tracking", source && source->tracking()},
      {"hung_devices", machine ? machine->devices().hung() : std::vector<uint32_t>{}},
  };
  return {"ok " + facts.dump()};
}

// The guest waits for it, but only a running VM is audited, so it never stretches a pause.
Answer audit(Machine& machine) {
  if (!machine.settle(HangDetector::kLongestWork)) return {"error a device does not answer, so its state is unknown"};
  return {"ok " + std::to_string(machine.clock().step()) + ' ' + std::to_string(machine.fold().sequence()) + ' ' +
          to_hex(machine.state().audit())};
}

// Nothing that a client is told may be lost, so it is told only once every input so far is in the journal, and marked.
Answer once_durable(Machine& machine, std::string line) {
  machine.journal().hurry(now());
  return {std::move(line), machine.fold().sequence()};
}

}  // namespace

Answer answer_guest_request(const std::string& request, Machine* machine, const handover::Source* source) {
  std::istringstream words(request);
  std::string verb;
  words >> verb;
  if (verb == "stat") return stat(machine, source);

  uint32_t slot = 0;
  uint64_t value = 0;
  const bool understood =
      verb == "audit" || (verb == "read" && words >> slot) || (verb == "write" && words >> slot >> value);
  // A stream takes a sign for the start of a number, and wraps a negative one round.
  const bool has_sign = request.find_first_of("+-") != std::string::npos;
  if (std::string extra; !understood || has_sign || slot >= kSlots || words >> extra) {
    return {"error expected `write SLOT VALUE`, `read SLOT`, `audit` or `stat`, with a slot from 0 to 255"};
  }
  if (!source || !machine->running()) return {"error not-running"};
  if (verb == "audit") return audit(*machine);
  if (verb == "read") {
    return once_durable(*machine, "ok " + std::to_string(machine->state().memory().read_slot(static_cast<int>(slot))));
  }
  machine->apply(make_input(wire::Input::WRITE, slot, value));
  return once_durable(*machine, "ok");
}

}  // namespace baton::sim
