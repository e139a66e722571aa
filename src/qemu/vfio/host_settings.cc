// Checks only the words. Whether the devices exist is for the inventory to say.
#include "qemu/vfio/host_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

#include "base/ids.h"
#include "qemu/settings/vfio.h"

namespace baton::qemu::vfio {
namespace {

constexpr uint32_t kMostOfAType = 256;
constexpr std::string_view kUuidPrefix = "ba70ba70-ba70-8a70-";

[[noreturn]] void refuse(const std::string& item, std::string_view why) {
  throw std::invalid_argument(fmt::format("'{}' {}", absl::CHexEscape(item), why));
}

// Each x of `shape` stands for a hexadecimal digit.
bool has_shape(std::string_view text, std::string_view shape) {
  return std::ranges::equal(text, shape, [](char letter, char wanted) {
    return wanted == 'x' ? absl::ascii_isxdigit(letter) : letter == wanted;
  });
}

// It may be a PCI address.
bool is_name_in_sysfs(std::string name) {
  std::ranges::replace(name, ':', '_');
  return is_valid_name(name);
}

std::pair<std::string, std::string> model_and_value(const std::string& item) {
  return absl::StrSplit(item, absl::MaxSplits('=', 1));
}

}  // namespace

std::vector<std::string> Mediated::uuids() const {
  constexpr uint64_t kLastFieldMask = (uint64_t{1} << 48) - 1;
  const std::string kind = parent + "/" + type;
  const uint64_t hash = XXH3_64bits(kind.data(), kind.size()) & kLastFieldMask;
  std::vector<std::string> uuids;
  uuids.reserve(count);
  for (uint32_t number = 0; number < count; ++number)
    uuids.push_back(fmt::format("{}8{:03x}-{:012x}", kUuidPrefix, number, hash));
  return uuids;
}

bool is_batons_uuid(const std::string& uuid) {
  return uuid.starts_with(kUuidPrefix);
}

ModelSettings& HostSettings::model_named(const std::string& name) {
  if (!models_.contains(name) && models_.size() == kMostVfioModels)
    refuse(name, fmt::format("is one model too many; a host can have {}", kMostVfioModels));
  return models_[name];
}

void HostSettings::add_address(const std::string& item) {
  auto [model, address] = model_and_value(item);
  absl::AsciiStrToLower(&address);
  if (has_shape(address, "xx:xx.x")) address.insert(0, "0000:");
  if (!is_valid_name(model) || !(has_shape(address, "xxxx:xx:xx.x") || has_shape(address, "xxxxx:xx:xx.x")))
    refuse(item, "is not a model and a PCI address, such as gpu=0000:3b:00.0");
  for (const auto& [name, other] : models_) {
    if (std::ranges::count(other.addresses, address) > 0) refuse(item, "names a device that model " + name + " has");
  }
  model_named(model).addresses.push_back(address);
}

void HostSettings::add_mediated(const std::string& item) {
  const auto [model, value] = model_and_value(item);
  const std::vector<std::string> parts = absl::StrSplit(value, '/');
  uint32_t count = 0;
  if (!is_valid_name(model) || parts.size() != 3 || !is_name_in_sysfs(parts[0]) || !is_name_in_sysfs(parts[1]) ||
      !absl::SimpleAtoi(parts[2], &count))
    refuse(item, "is not a model, a parent, a type and a count, such as vgpu=0000:3b:00.0/nvidia-222/4");
  if (count < 1 || count > kMostOfAType) refuse(item, fmt::format("must have a count from 1 to {}", kMostOfAType));
  const auto is_same = [&](const Mediated& other) { return other.parent == parts[0] && other.type == parts[1]; };
  for (const auto& [name, other] : models_) {
    if (std::ranges::any_of(other.mediated, is_same))
      refuse(item, "names a parent and a type that model " + name + " has");
  }
  model_named(model).mediated.push_back({parts[0], parts[1], count});
}

void HostSettings::set_tag(const std::string& item) {
  const auto [model, tag] = model_and_value(item);
  if (!is_valid_name(tag)) refuse(item, "is not a model and a tag, such as gpu=firmware-28.39");
  if (!models_.contains(model)) refuse(item, "names a model that has no devices; give it some with vfio or mdev");
  if (!models_.at(model).tag.empty()) refuse(item, "gives that model a second tag");
  models_.at(model).tag = tag;
}

}  // namespace baton::qemu::vfio
