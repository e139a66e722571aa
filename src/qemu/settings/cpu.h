// A guest's CPU: a named model, and flags that are added to it or taken from it.
#pragma once

#include <set>
#include <string>

#include "baton/v1/qemu.pb.h"

namespace baton::qemu {

// What an empty model means. A running guest depends on that, so it never changes.
inline constexpr const char* kDefaultCpuModel = "qemu64";
// What is written into a new guest's spec instead: the oldest model of x86-64-v2, which runs on Intel's and AMD's.
inline constexpr const char* kCpuModelOfNewGuests = "Nehalem";
// It is replaced by best_cpu_model() as the guest is created.
inline constexpr const char* kBestCpuModel = "best";

// These begin the names of a host's features.
inline constexpr std::string_view kCpuModelFeature = "cpu:";
inline constexpr std::string_view kCpuFlagFeature = "cpu-flag:";

std::string cpu_model_of(const v1::QemuSettings& settings);
std::string cpu_model_feature(const std::string& model);
// The same for each spelling of the flag, such as sse4_1 and sse4.1.
std::string cpu_flag_feature(const std::string& flag);
// For QEMU's -cpu.
std::string cpu_option_of(const v1::QemuSettings& settings);

// The latest version of the newest model among these features of hosts.
std::string best_cpu_model(const std::set<std::string>& features);

// Empty if there is none.
std::string problem_with_cpu_flags(const v1::QemuSettings& settings);

}  // namespace baton::qemu
