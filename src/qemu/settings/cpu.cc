// The names are QEMU's.
#include "qemu/settings/cpu.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/ids.h"

namespace baton::qemu {
namespace {

constexpr int kMostFlags = 256;
// Above any that QEMU has.
constexpr int kLatestModelVersion = 15;

// QEMU 10's models of x86-64-v2 and above, from the most capable down. A host runs few of the other maker's.
constexpr std::array kBestFirst{
    "ClearwaterForest", "GraniteRapids",      "SapphireRapids", "SierraForest",   "Icelake-Server",
    "Cooperlake",       "Cascadelake-Server", "Skylake-Server", "EPYC-Turin",     "EPYC-Genoa",
    "EPYC-Milan",       "EPYC-Rome",          "EPYC",           "Skylake-Client", "Broadwell",
    "Haswell",          "Opteron_G5",         "Opteron_G4",     "IvyBridge",      "SandyBridge",
    "Snowridge",        "Denverton",          "Westmere",       "Nehalem"};

// As QEMU lists a flag. libvirt and /proc/cpuinfo spell some in other ways.
std::string canonical(std::string flag) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kAliases{
      {{"sse3", "pni"}, {"sse4-1", "sse4.1"}, {"sse4-2", "sse4.2"}, {"pclmuldq", "pclmulqdq"}}};
  std::ranges::replace(flag, '_', '-');
  for (const auto& [alias, name] : kAliases) {
    if (flag == alias) return std::string(name);
  }
  return flag;
}

}  // namespace

std::string cpu_model_of(const v1::QemuSettings& settings) {
  return settings.cpu_model().empty() ? kDefaultCpuModel : settings.cpu_model();
}

std::string cpu_model_feature(const std::string& model) {
  return std::string(kCpuModelFeature) + model;
}

std::string cpu_flag_feature(const std::string& flag) {
  return std::string(kCpuFlagFeature) + canonical(flag);
}

// `enforce` comes last, so that no flag can turn it off.
std::string cpu_option_of(const v1::QemuSettings& settings) {
  std::string option = cpu_model_of(settings);
  for (const std::string& flag : settings.cpu_flags())
    option += fmt::format(",{}={}", canonical(flag.substr(1)), flag.starts_with('+') ? "on" : "off");
  return option + ",enforce";
}

std::string best_cpu_model(const std::set<std::string>& features) {
  for (const char* family : kBestFirst) {
    for (int version = kLatestModelVersion; version > 0; --version) {
      std::string model = version == 1 ? family : fmt::format("{}-v{}", family, version);
      if (features.contains(cpu_model_feature(model))) return model;
    }
  }
  return kDefaultCpuModel;
}

std::string problem_with_cpu_flags(const v1::QemuSettings& settings) {
  if (settings.cpu_flags_size() > kMostFlags) return fmt::format("a CPU can have {} flags at most", kMostFlags);
  std::set<std::string> given;
  for (const std::string& flag : settings.cpu_flags()) {
    if (!(flag.starts_with('+') || flag.starts_with('-')) || !is_valid_name(flag.substr(1)))
      return fmt::format("\"{}\" is not a CPU flag, such as +aes or -svm", flag);
    if (!given.insert(canonical(flag.substr(1))).second)
      return fmt::format("CPU flag {} is given twice", flag.substr(1));
  }
  return "";
}

}  // namespace baton::qemu
