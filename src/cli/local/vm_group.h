// Like VMs to create, as flags or a file describe them.
#pragma once

#include <functional>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "baton/v1/api.pb.h"

namespace baton::cli {

inline constexpr uint32_t kMostVmsInGroup = 1'000'000;

struct VmGroup {
  using Variety = std::function<void(v1::VmSpec&, std::mt19937_64&)>;

  std::string name;
  // Absent: one VM called `name`. Otherwise they are NAME-0, NAME-1, ...
  std::optional<uint32_t> count;
  // A host, or the hosts ON-0, ON-1, ... Empty: the service chooses.
  std::string on;
  // docs/workloads.md explains these two.
  uint64_t seed = 1;
  double host_skew = 0;
  v1::VmSpec spec;
  v1::VmPolicy policy;
  // If set, it changes each VM's copy of the spec.
  Variety vary;
};

// Those of `hosts` that `on` means.
std::vector<std::string> hosts_meant_by(const std::string& on, const std::vector<v1::Host>& hosts);

// A request for each VM, spread over `hosts` if there are any. The same group always gives the same requests.
std::vector<v1::CreateVmRequest> requests_for(const VmGroup& group, const std::vector<std::string>& hosts);

}  // namespace baton::cli
