// How a controller and baton-power talk:
//
//   baton-power status|off DEADLINE AGENT CREDENTIALS UUID [OPTION=VALUE...]
//
// DEADLINE is in milliseconds on the monotonic clock. AGENT and CREDENTIALS are paths. The last and UUID may be empty.
// The answer comes on descriptor 3: one of these letters, and then any explanation.
#pragma once

namespace baton::control {

enum class PowerAnswer : char { kOn = '1', kOff = '0', kOtherMachine = 'x', kUnknown = '?' };

}  // namespace baton::control
