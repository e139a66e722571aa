// An agent offers this by ALPN, beside HTTP/2, so that a controller can tell a crowd of hosts from its other callers.
#pragma once

namespace baton {

inline constexpr char kAgentProtocol[] = "baton-agent";

}  // namespace baton
