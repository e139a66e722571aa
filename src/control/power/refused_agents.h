// The standard fence agents whose "Status: OFF" does not show that a machine is off. Each of fence-agents 4.12 was
// judged by its source: see journal/which-fence-agents-are-believed.md.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace baton::control {

// Why Baton does not use the agent, with that `plug`. Empty if it does.
inline std::string objection_to_agent(std::string_view agent, std::string_view plug) {
  const auto is_among = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::any_of(names,
                               [&](std::string_view name) { return agent == std::string("fence_").append(name); });
  };
  const auto because = [&](std::string_view why) {
    return std::string(agent)
        .append(" cannot be used, since it ")
        .append(why)
        .append("; choose another device or agent");
  };
  if (is_among({"aws_vpc", "aws_vpc_net", "brocade", "cisco_mds", "ifmib", "mpath", "sanbox2", "scsi"}))
    return because("only closes a port or a path, and the host's guests run on");
  if (is_among({"ack_manual", "compute", "crosslink", "dummy", "evacuate", "heuristics_ping", "ironic", "kdump", "ovh",
                "rcd_serial", "sbd"}))
    return because("does not read the machine's power");
  if (is_among({"amt", "skalar", "vmware_rest", "vmware_soap", "vmware_vcloud"}))
    return because("says \"off\" of a machine that is only suspended");
  if (is_among({"cisco_ucs", "ibmz", "ilo3_ssh", "ilo4_ssh", "ilo5_ssh", "ilo_mp", "ilo_ssh", "lpar", "rhevm", "vbox",
                "virsh"}))
    return because("says \"off\" of any state that it does not know");
  if (is_among({"cyberpower_ssh"})) return because("takes outlet 12 for outlet 1");
  if (is_among({"vmware"})) return because("would show the password to every user");
  // Its outlets have names such as 7 and A7. Any other is a group's.
  const bool is_one_outlet = plug.find_first_not_of("0123456789", 1) == std::string_view::npos &&
                             plug.find_first_of("0123456789") != std::string_view::npos;
  if (is_among({"wti"}) && !is_one_outlet) return because("says \"off\" of a group whose outlets it cannot read");
  return "";
}

}  // namespace baton::control
