// Draws each VM's name, size, content and host from its group.
#include "cli/local/vm_group.h"

#include <cmath>
#include <random>

namespace baton::cli {
namespace {

std::discrete_distribution<size_t> zipf(size_t size, double exponent) {
  std::vector<double> weights;
  for (size_t rank = 1; rank <= size; ++rank) weights.push_back(std::pow(static_cast<double>(rank), -exponent));
  return {weights.begin(), weights.end()};
}

}  // namespace

std::vector<std::string> hosts_meant_by(const std::string& on, const std::vector<v1::Host>& hosts) {
  std::vector<std::string> meant;
  for (const v1::Host& host : hosts) {
    const std::string& name = host.spec().name();
    if (name == on) return {name};
    if (name.starts_with(on + "-") && name.find_last_not_of("0123456789") == on.size()) meant.push_back(name);
  }
  return meant;
}

std::vector<v1::CreateVmRequest> requests_for(const VmGroup& group, const std::vector<std::string>& hosts) {
  std::mt19937_64 random(group.seed ^ std::hash<std::string>{}(group.name));
  auto skewed = zipf(hosts.size(), group.host_skew);

  std::vector<v1::CreateVmRequest> requests(group.count.value_or(1));
  for (size_t i = 0; i < requests.size(); ++i) {
    v1::CreateVmRequest& request = requests[i];
    request.set_name(group.count ? group.name + "-" + std::to_string(i) : group.name);
    *request.mutable_spec() = group.spec;
    if (group.policy.ByteSizeLong() > 0) *request.mutable_policy() = group.policy;
    if (group.vary) group.vary(*request.mutable_spec(), random);
    if (!hosts.empty()) request.set_host(hosts[group.host_skew > 0 ? skewed(random) : i % hosts.size()]);
    if (!hosts.empty() && request.host() != group.on) request.set_host_group(group.on);
  }
  return requests;
}

}  // namespace baton::cli
