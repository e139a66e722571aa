// In a domain's XML, an address's `bus` is the index of a controller. The guest sees other numbers.
#pragma once

#include <cstdint>
#include <optional>

#include "cli/libvirt/xml.h"

namespace baton::cli::libvirt {

// The number that the firmware gives to that controller's bus. Nothing if the XML does not settle it.
std::optional<uint32_t> guests_bus_number(Element domain, uint64_t index);

// Whether libvirt would give the first buses to the NICs that have no address.
bool leaves_first_buses_to_nics(Element domain);

}  // namespace baton::cli::libvirt
