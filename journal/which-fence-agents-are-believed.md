# Which fence agents are believed

**The problem.** A fence rests on one line of an agent's output, `Status: OFF`. [One agent printed it for an outlet that was on](bugs/outlet-in-an-unknown-state-is-taken-for-off.md), so the function that reads the status was read in every Python agent of fence-agents 4.12.1.
Only the SNMP agents were then run, against stand-ins for their tools. `fence_aws_vpc` and `fence_aws_vpc_net` are later, and were judged by their descriptions.

| What the agent does | Agents | Baton |
| --- | --- | --- |
| Says "off" only for the device's own word | The IPMI family, `redfish`, `ilo` and `ilo2`, `apc`, `eaton_snmp`, `lindypdu`, the `raritan` and `drac` agents, most blade enclosures, and the public clouds | Uses it |
| Says "off" of any SNMP answer but "on" | `apc_snmp`, `tripplite_snmp`, `emerson`, `ibmblade`, `intelmodular`, `ipdu` | Checks the answer itself |
| The same over SSH or HTTP; or calls a suspended machine off; or reads no power at all | [The manual's table](../docs/fencing.md#agents) | Refuses it |

**The options.**

| Option | Why not |
| --- | --- |
| Accept only listed agents | The manual lets a site bring its own, as the lab and the tests do |
| Refuse the six SNMP agents too | They drive the commonest outlets, and the manual's example |
| Fail only on SNMP's exceptions | An APC's "unknown" is the number 4. And 2 is "off" on an APC, but "on" on a Tripp Lite, so the check needs the model's OID |
| Ask each agent's metadata whether it closes ports | That costs a second Python process for every call, and says nothing of the other faults |
| Believe "off" only after Baton's own cut | The agents answer a cut with "already off", by the same test |

**A wrong guess.** The daily check, that a device reads "on" while its host is up, seemed to rule all this out. It shows only that the agent knows "on".

**Left.** An agent of a later release is taken on trust, as a site's own is. A hypervisor or a BMC that itself calls a hibernated machine off is believed.
