// Makes cordons, for the calls that cordon hosts and that start drains.
#pragma once

#include <absl/status/status.h>

#include "control/requests/api.h"
#include "control/requests/calls.h"
#include "control/state/context.h"

namespace baton::control {

// INVALID_ARGUMENT if it is too long to show beside a host.
absl::Status validate_reason(const std::string& reason);

v1::Cordon new_cordon(const std::string& name, const Caller& owner, const std::string& reason, const Context& context);

// Adds the writes that put `cordon` on `hosts`. Refused if its owner already has too many cordons on one of them.
// It replaces none of them, since whoever made one may be at work on the host.
absl::Status add_cordon(store::Transaction& transaction, const v1::Cordon& cordon, const Names& hosts,
                        const Fleet& fleet);
// What lifting an owner's cordons from hosts decides, even where there were none.
inline Calls::Subjects cordons_of(const std::string& owner, const Names& hosts) {
  return {"cordons of " + owner, hosts};
}
// What cancelling or pausing any drain of these hosts decides. A start from before that must not move their VMs.
inline Calls::Subjects halt_of(const Names& hosts) {
  return {"drains", hosts};
}

}  // namespace baton::control
