// Tells a port where nothing listens from one that a firewall rejects. connect() fails alike for both.
#pragma once

#include <cstdint>
#include <string>

namespace baton::member {

// True only if a connection is answered, within a second, by a reset that does not come from this machine's firewall.
// A firewall elsewhere that forges the reset cannot be told from the machine behind it.
bool is_closed_port(const std::string& ip, uint16_t port);

}  // namespace baton::member
