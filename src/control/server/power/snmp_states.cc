// The numbers are those that the agents of fence-agents 4.12 define for each model.
#include "control/server/power/snmp_states.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <string>

namespace baton::control {
namespace {

struct States {
  // The outlet's number follows.
  std::string_view oid;
  std::string_view on;
  std::string_view off;
};

constexpr auto kStates = std::to_array<States>({
    {".1.3.6.1.4.1.318.1.1.12.3.5.1.1.4.", "1", "2"},       // APC rack PDU
    {".1.3.6.1.4.1.318.1.1.6.7.1.1.5.", "1", "2"},          // APC MasterSwitch Plus
    {".1.3.6.1.4.1.318.1.1.4.4.2.1.3.", "1", "2"},          // APC MasterSwitch
    {".1.3.6.1.4.1.850.10.2.3.5.1.2.1.", "2", "1"},         // Tripp Lite
    {".1.3.6.1.4.1.850.1.1.3.2.3.3.1.1.4.1.", "2", "1"},    // Tripp Lite LX
    {".1.3.6.1.4.1.476.1.42.3.8.50.20.1.95.", "2", "1"},    // Emerson
    {".1.3.6.1.4.1.2.3.51.2.22.1.5.1.1.4.", "1", "0"},      // IBM BladeCenter
    {".1.3.6.1.4.1.2.6.223.8.2.2.1.11.", "1", "0"},         // IBM iPDU
    {".1.3.6.1.4.1.343.2.19.1.2.10.202.1.1.6.", "2", "0"},  // Intel Modular Server
});

// These get nothing but an outlet's state, and compare it only with "on".
constexpr auto kHastyAgents = std::to_array<std::string_view>(
    {"fence_apc_snmp", "fence_emerson", "fence_ibmblade", "fence_intelmodular", "fence_ipdu", "fence_tripplite_snmp"});

}  // namespace

void require_known_state(std::string_view agent, std::string_view oid, std::string_view printed) {
  std::string answer{printed};
  absl::StripAsciiWhitespace(&answer);
  const auto is = [&](std::string_view value) { return answer == std::string(oid).append(" ").append(value); };
  const auto* const states =
      std::ranges::find_if(kStates, [&](const States& each) { return oid.starts_with(each.oid); });
  // In SNMP 2c and 3, snmpget succeeds though the device has no such object.
  const bool is_exception = absl::StrContains(answer, " No Such ") || absl::StrContains(answer, " No more variables ");
  const bool is_known = states != kStates.end() ? is(states->on) || is(states->off)
                                                : !is_exception && std::ranges::count(kHastyAgents, agent) == 0;
  if (!is_known) throw std::runtime_error("the device's answer is neither on nor off: " + answer);
}

}  // namespace baton::control
