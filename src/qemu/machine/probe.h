// Finds out, by trying, what this host's QEMU can run.
#pragma once

#include <set>
#include <string>

namespace baton::qemu {

enum class Accelerator { kBest, kKvm, kEmulation };

struct Abilities {
  // For v1.HostSpec.features: one accelerator, and the machine types and CPU models that work with it.
  std::set<std::string> features;
  std::string version;
  // Empty unless KVM was tried, and guests will be emulated instead.
  std::string why_not_kvm;
};

// Throws if QEMU is missing or too old, or if only KVM will do and it does not work.
Abilities probe(Accelerator wanted);

std::string describe(const Abilities& abilities);

}  // namespace baton::qemu
