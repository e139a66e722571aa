// Changes some of a real guest's settings, and keeps the rest.
#pragma once

#include <set>
#include <string>

#include "baton/v1/spec.pb.h"

namespace baton::qemu {

// As in v1.SetVmSpecRequest.fields.
bool is_changeable(const std::string& field);

// `spec`, with those fields as `given` has them. Each must be changeable. A NIC that is given no MAC address or PCI bus
// keeps that of the NIC in its place, since the guest knows it by those. Some SMBIOS strings leave the others as they
// are.
v1::VmSpec with_changes(v1::VmSpec spec, v1::VmSpec given, const std::set<std::string>& fields);

}  // namespace baton::qemu
