// Most SNMP fence agents say "off" of every answer but "on": of an outlet whose state is unknown, of one that the
// device does not have, and of a number that means something else on this model.
#pragma once

#include <string_view>

namespace baton::control {

// `printed` is what snmpget has printed for `agent`. Throws if the agent could take it for "off", and it is not.
void require_known_state(std::string_view agent, std::string_view oid, std::string_view printed);

}  // namespace baton::control
