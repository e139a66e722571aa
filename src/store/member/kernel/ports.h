// What the kernel can say of TCP ports.
#pragma once

#include <cstdint>
#include <string>

namespace baton::member {

// connect() fails alike where nothing listens and where a firewall rejects it. This is true only if a connection is
// answered, within a second, by a reset that does not come from this machine's firewall. A firewall elsewhere that
// forges the reset cannot be told from the machine behind it.
bool is_closed_port(const std::string& ip, uint16_t port);

// One that nothing uses just now, at an address of this machine's. Throws std::system_error.
uint16_t spare_port(const std::string& ip);

}  // namespace baton::member
