// The payloads of a byte-free source.
#include "simulation/model/outgoing.h"

#include "hypervisor/shape.h"

namespace baton::model {

Outgoing::Outgoing(const Machine& machine, AttemptNumber attempt, Bytes largest_device_window)
    : attempt_(attempt), memory_(machine, attempt) {
  const auto groups = hypervisor::devices_of(machine.spec());
  devices_.reserve(groups.size());
  for (const v1::DeviceGroup* group : groups) {
    devices_.emplace_back(machine, devices_.size(), *group, hypervisor::window_size(*group, largest_device_window));
  }
}

uint64_t Outgoing::stop() {
  uint64_t sum = memory_.seal();
  for (size_t i = 0; i < devices_.size(); ++i) sum += token_of(attempt_, i, 0, devices_[i].stop());
  return sum;
}

std::optional<Payload> Outgoing::payload(const peer::Chunk& chunk) const {
  if (!chunk.has_device()) return chunk.pages_size() == 2 ? std::optional{memory_.payload(chunk)} : std::nullopt;
  const uint64_t begin = chunk.offset();
  const uint64_t end = begin + chunk.bytes();
  if (chunk.device() >= devices_.size() || !devices_[chunk.device()].holds(begin, end)) return std::nullopt;
  return Payload{.token = token_of(attempt_, chunk.device(), begin, end),
                 .batches = devices_[chunk.device()].batches_in(begin, end)};
}

}  // namespace baton::model
