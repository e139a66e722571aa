// Turns an exception into the event `failed`.
#include "hypervisor/handover/failure.h"

#include <system_error>

#include "hypervisor/available_memory.h"

namespace baton::handover {
namespace {

std::string describe(const std::vector<uint32_t>& devices, std::string_view what_happened) {
  std::string text;
  for (const uint32_t device : devices) text += (text.empty() ? "device " : " and device ") + std::to_string(device);
  return text.append(" ").append(what_happened);
}

bool is_for_lack_of_memory(const std::exception& error) {
  const auto* refusal = dynamic_cast<const std::system_error*>(&error);
  return (refusal && refusal->code() == std::errc::not_enough_memory) || dynamic_cast<const std::bad_alloc*>(&error) ||
         dynamic_cast<const hypervisor::OutOfMemory*>(&error);
}

}  // namespace

DeviceFailure::DeviceFailure(std::vector<uint32_t> numbers, std::string_view what_happened)
    : std::runtime_error(describe(numbers, what_happened)), devices(std::move(numbers)) {}

vm::Event failed_event(uint64_t attempt, const std::exception& error) {
  vm::Event event;
  event.set_attempt(attempt);
  event.set_failed(error.what());
  event.set_lacks_room(is_for_lack_of_memory(error));
  if (const auto* corruption = dynamic_cast<const CorruptState*>(&error)) {
    event.set_corrupt(true);
    event.set_remedy(corruption->remedy);
  }
  if (const auto* failure = dynamic_cast<const DeviceFailure*>(&error)) {
    event.mutable_faulty_devices()->Assign(failure->devices.begin(), failure->devices.end());
  }
  return event;
}

}  // namespace baton::handover
