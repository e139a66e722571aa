// How power devices, the fencing policy and events look to people.
#pragma once

#include <span>
#include <string>

#include "baton/v1/api.pb.h"

namespace baton::cli {

// As `baton fencing devices` takes it.
std::string to_text(const v1::PowerMethod& method);
// The methods of these hosts, and their checks. Empty if they have none.
std::string power_devices_of(std::span<const v1::Host> hosts);
// Why Baton has not fenced the host, if it says.
std::string fencing_of(const v1::HostPower& power);
std::string fencing_page(const v1::Fencing& fencing);

// One line, without its end. Its columns are as wide as those of any other event, so that lines can be printed as they
// come.
std::string line_of(const v1::FleetEvent& event);
// Empty for no event.
std::string last_failure_of(const v1::Vm& vm);

}  // namespace baton::cli
