// What the agent wants of its kernel and can do without. Each use ignores a refusal, so it is tried once at the start.
#pragma once

#include <string>
#include <vector>

namespace baton::host {

struct KernelFeature {
  // As in HostSpec.lacks.
  std::string name;
  bool granted = false;
  // What doing without it costs, and how to get it.
  std::string advice;
};

// `algorithms` are those of TCP's congestion control that the agent will ask for. No name is returned twice.
std::vector<KernelFeature> try_kernel_features(const std::vector<std::string>& algorithms);

}  // namespace baton::host
