// Polls hosts, and words the result.
#include "cli/commands/reboot_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "cli/output/table.h"
#include "cli/output/views.h"

namespace baton::cli {
namespace {

// An agent usually confirms within a few tens of milliseconds. Longer waits, and larger sets of hosts, poll less often.
constexpr Duration kFirstRest = 20ms;
constexpr Duration kLongestRest = 1s;
constexpr Duration kRestForEachHost = 100us;

}  // namespace

std::vector<v1::Host> await_safe_to_reboot(const std::function<std::vector<v1::Host>()>& look, Duration patience) {
  const Time give_up = std::chrono::steady_clock::now() + patience;
  for (Duration rest = kFirstRest;; rest = std::min(2 * rest, kLongestRest)) {
    std::vector<v1::Host> hosts = look();
    const Duration left = give_up - std::chrono::steady_clock::now();
    if (all_safe_to_reboot(hosts) || left <= 0s) return hosts;
    std::this_thread::sleep_for(std::min<Duration>(rest + kRestForEachHost * std::ssize(hosts), left));
  }
}

bool all_safe_to_reboot(std::span<const v1::Host> hosts) {
  return std::ranges::all_of(hosts, &v1::Host::safe_to_reboot);
}

std::string reboot_report(std::span<const v1::Host> hosts) {
  std::string text;
  for (const v1::Host& host : hosts) {
    if (host.safe_to_reboot()) continue;
    text += printable(fmt::format("{} is NOT safe to reboot: {}.", host.spec().name(), host.why_not_safe())) + "\n";
  }
  const auto safe = std::ranges::count_if(hosts, &v1::Host::safe_to_reboot);
  return text + fmt::format("Safe to reboot: {} of {}.\n", safe, counted(hosts.size(), "host"));
}

}  // namespace baton::cli
