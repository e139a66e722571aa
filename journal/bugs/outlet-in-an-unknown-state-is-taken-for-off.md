# An outlet in an unknown state was taken for off

**How it showed.** An independent test of the clients had a PDU answer "no such instance" for a hung host's outlet. The host was fenced with its power on. A review of Baton's assumptions found that it also accepted agents which only close a port.

**Cause.** Baton believed any agent's `Status: OFF`. `fence_apc_snmp` and five more print that for every answer but "on".

**Fix.** `baton-power` already ran `snmpget` for those agents. It now fails unless the answer is that model's "on" or "off". Agents that cannot be believed, and whose device Baton cannot see, are refused:
[the list, and why](../which-fence-agents-are-believed.md).

**Cost.** A host whose only devices have such an agent is left to operators. An outlet in an unknown state is sent no cut.

**Test.** The script of this name, and `tests/fencing/test_what_is_off.py`.
