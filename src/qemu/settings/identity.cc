// A UUID that follows from a name is of version 8, which RFC 9562 leaves to any scheme.
#include "qemu/settings/identity.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

namespace baton::qemu {
namespace {

constexpr std::array<std::string_view, 6> kSmbiosKeys{"manufacturer", "product", "version", "serial", "sku", "family"};
constexpr size_t kLongestSmbiosText = 255;

bool is_uuid(const std::string& text) {
  const auto fits = [](unsigned char letter, char wanted) {
    return wanted == '-' ? letter == '-' : std::isxdigit(letter) != 0;
  };
  return std::ranges::equal(text, std::string_view("00000000-0000-0000-0000-000000000000"), fits);
}

}  // namespace

std::string uuid_of(const VmName& vm, const v1::QemuSettings& settings) {
  if (!settings.uuid().empty() || settings.hardware_version() == 0) return settings.uuid();
  const XXH128_hash_t hash = XXH3_128bits(vm.value.data(), vm.value.size());
  const std::string digits = fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
  return fmt::format("{}-{}-8{}-8{}-{}", digits.substr(0, 8), digits.substr(8, 4), digits.substr(13, 3),
                     digits.substr(17, 3), digits.substr(20));
}

std::string smbios_option_of(const v1::QemuSettings& settings) {
  if (settings.smbios().empty()) return "";
  std::string option = "type=1";
  for (const std::string_view key : kSmbiosKeys) {
    const auto text = settings.smbios().find(std::string(key));
    if (text == settings.smbios().end()) continue;
    option += fmt::format(",{}=", key);
    // To QEMU two commas are one that separates nothing.
    for (const char letter : text->second) option.append(letter == ',' ? 2 : 1, letter);
  }
  return option;
}

std::string problem_with_identity(const v1::QemuSettings& settings) {
  if (!settings.uuid().empty() && !is_uuid(settings.uuid()))
    return fmt::format("\"{}\" is not a UUID, such as 5f0c2a1e-8b1d-4c3a-9e57-0123456789ab", settings.uuid());
  for (const auto& [key, text] : settings.smbios()) {
    if (std::ranges::count(kSmbiosKeys, key) == 0)
      return fmt::format("\"{}\" is not one of SMBIOS's strings: {}", key, fmt::join(kSmbiosKeys, ", "));
    if (text.size() > kLongestSmbiosText || std::ranges::any_of(text, [](unsigned char each) { return each < ' '; }))
      return fmt::format("SMBIOS's {} must be one line of {} bytes at most", key, kLongestSmbiosText);
  }
  return "";
}

}  // namespace baton::qemu
