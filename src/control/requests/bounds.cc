// The table of bounds, and the walk that enforces it.
#include "control/requests/bounds.h"

#include <fmt/core.h>

#include <unordered_map>

#include "base/check.h"
#include "baton/cluster.pb.h"
#include "hypervisor/console.h"
#include "qemu/settings/vfio.h"

namespace baton::control {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Names, addresses, tokens and labels are all far shorter.
constexpr size_t kDefaultBytes = 1024;
// Enough to name every VM of the largest host twice. A list that is stored needs a tighter bound of its own.
constexpr int kDefaultElements = 20'000;
// A list of enum values is a set, and is searched for each row of a table.
constexpr int kEnumElements = 32;
// As in validation.cc.
constexpr int kDevices = 256;
// A failure's detail and advice together stay under the 4 KiB that a VM's record keeps.
constexpr Bound kExplanation{.bytes = 1536, .truncate = true};

const std::unordered_map<const FieldDescriptor*, Bound>& declared_bounds() {
  static const auto bounds = [] {
    const std::pair<const char*, Bound> table[] = {
        {"baton.v1.Failure.detail", kExplanation},
        {"baton.v1.Failure.advice", kExplanation},
        {"baton.v1.Failure.devices", {.elements = kDevices, .truncate = true}},
        {"baton.v1.Progress.waiting_for", kExplanation},
        {"baton.v1.Progress.devices", {.elements = kDevices, .truncate = true}},
        // As many as a migration's timeline keeps.
        {"baton.v1.Progress.events", {.elements = 400, .truncate = true}},
        {"baton.cluster.HostHeartbeat.VmReport.trouble", kExplanation},
        {"baton.cluster.ClaimObstacle.why", kExplanation},
        {"baton.v1.HostStorage.refusal", {.bytes = 400, .truncate = true}},
        {"baton.cluster.StorageProbe.error", kExplanation},
        {"baton.cluster.HostHeartbeat.VmReport.warning", kExplanation},
        {"baton.v1.UseConsoleRequest.input", {.bytes = hypervisor::kMostConsoleBytes}},
        {"baton.v1.UseConsoleResponse.output", {.bytes = hypervisor::kMostConsoleBytes}},
        // A VM's record keeps the latest.
        {"baton.cluster.Change.reason", {.bytes = 400, .truncate = true}},
        {"baton.cluster.Change.started_from", {.bytes = 32, .truncate = true}},
        // About twice the largest that is valid.
        {"baton.cluster.Change.spec", {.bytes = 192 << 10}},
        // The largest snapshot of a VM with 256 devices. host_writes.cc allows a smaller VM less.
        {"baton.journal.Entry.content", {.bytes = 272 << 10}},
        // A controller's certificate, which an operator may have had issued with a long key.
        {"baton.cluster.StorePosition.signer", {.bytes = 8 << 10}},
        // A line for each of 1,000.
        {"baton.cluster.StorePosition.revocations", {.bytes = 256 << 10}},
        // As many as a VM's record keeps.
        {"baton.cluster.Copy.forebears", {.elements = 8}},
        // What is left is still no valid name, and the call can say of what kind.
        {"baton.v1.GetRequest.name", {.bytes = kDefaultBytes, .truncate = true}},
        {"baton.v1.HostSpec.labels", {.elements = 256}},
        {"baton.v1.HostSpec.device_models", {.bytes = kDefaultBytes, .elements = 256}},
        {"baton.v1.HostSpec.device_counts", {.elements = 256}},
        {"baton.v1.HostSpec.vfio_models", {.elements = qemu::kMostVfioModels}},
        {"baton.v1.VfioModel.problems", {.bytes = kDefaultBytes, .elements = qemu::kMostVfioProblems}},
        {"baton.v1.QemuSettings.vfio", {.elements = kDevices}},
        // A drain may name every host of the largest fleet.
        {"baton.v1.HostSelector.hosts", {.bytes = kDefaultBytes, .elements = 50'000}},
        // Each is looked up for every host.
        {"baton.v1.HostSelector.labels", {.elements = 32}},
    };
    const auto& pool = *cluster::HostMessage::descriptor()->file()->pool();
    std::unordered_map<const FieldDescriptor*, Bound> by_field;
    for (const auto& [name, bound] : table) {
      const FieldDescriptor* field = pool.FindFieldByName(name);
      BATON_CHECK(field != nullptr);
      by_field[field] = bound;
    }
    return by_field;
  }();
  return bounds;
}

absl::Status over_bound(const FieldDescriptor& field, size_t size, size_t most, std::string_view unit) {
  return absl::InvalidArgumentError(
      fmt::format("{} has {} {}; it may have {} at most", field.full_name(), size, unit, most));
}

// Protobuf refuses a string that ends in half of a UTF-8 character.
std::string truncated(const std::string& text, size_t size) {
  constexpr unsigned kContinuationMask = 0xc0;
  constexpr unsigned kContinuation = 0x80;
  while (size > 0 && (static_cast<unsigned char>(text[size]) & kContinuationMask) == kContinuation) --size;
  return text.substr(0, size);
}

absl::Status enforce_on_text(Message& message, const FieldDescriptor& field) {
  const auto& reflection = *message.GetReflection();
  std::string scratch;
  const std::string& text = reflection.GetStringReference(message, &field, &scratch);
  const Bound bound = bound_of(field);
  if (text.size() <= bound.bytes) return absl::OkStatus();
  if (!bound.truncate) return over_bound(field, text.size(), bound.bytes, "bytes");
  reflection.SetString(&message, &field, truncated(text, bound.bytes));
  return absl::OkStatus();
}

absl::Status enforce_on_message(Message& inner, const FieldDescriptor& field) {
  if (absl::Status status = enforce_bounds(inner); !status.ok()) return status;
  const size_t most = bound_of(field).bytes;
  const size_t size = most == 0 ? 0 : inner.ByteSizeLong();
  return size <= most ? absl::OkStatus() : over_bound(field, size, most, "bytes");
}

absl::Status enforce_on_list(Message& message, const FieldDescriptor& field) {
  const auto& reflection = *message.GetReflection();
  const Bound bound = bound_of(field);
  int size = reflection.FieldSize(message, &field);
  if (size > bound.elements && !bound.truncate) return over_bound(field, size, bound.elements, "elements");
  for (; size > bound.elements; --size) reflection.RemoveLast(&message, &field);

  absl::Status status;
  for (int i = 0; i < size && status.ok(); ++i) {
    if (field.cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      status = enforce_bounds(*reflection.MutableRepeatedMessage(&message, &field, i));
    } else if (field.cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      std::string scratch;
      const size_t bytes = reflection.GetRepeatedStringReference(message, &field, i, &scratch).size();
      if (bytes > bound.bytes) status = over_bound(field, bytes, bound.bytes, "bytes in one element");
    }
  }
  return status;
}

}  // namespace

Bound bound_of(const FieldDescriptor& field) {
  if (const auto declared = declared_bounds().find(&field); declared != declared_bounds().end()) {
    return declared->second;
  }
  const bool of_enums = field.cpp_type() == FieldDescriptor::CPPTYPE_ENUM;
  const bool of_messages = field.cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE;
  return {.bytes = of_messages ? 0 : kDefaultBytes, .elements = of_enums ? kEnumElements : kDefaultElements};
}

absl::Status enforce_bounds(Message& message) {
  const auto& reflection = *message.GetReflection();
  if (!reflection.GetUnknownFields(message).empty()) reflection.MutableUnknownFields(&message)->ClearAndFreeMemory();
  const auto& type = *message.GetDescriptor();
  absl::Status status;
  for (int i = 0; i < type.field_count() && status.ok(); ++i) {
    const FieldDescriptor& field = *type.field(i);
    if (field.is_repeated()) {
      status = enforce_on_list(message, field);
    } else if (field.cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      status = enforce_on_text(message, field);
    } else if (field.cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE && reflection.HasField(message, &field)) {
      status = enforce_on_message(*reflection.MutableMessage(&message, &field), field);
    }
  }
  return status;
}

}  // namespace baton::control
