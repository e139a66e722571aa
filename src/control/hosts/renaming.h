// What operators have set for a machine stays with it when it joins under a new name.
#pragma once

#include "control/state/context.h"

namespace baton::control {

// For the write that first registers `record`, so that no VM is placed there in between: adds the former name's
// changes of labels, its bandwidth and its cordons. Power devices are not passed on, since only an agent says that the
// machine is the same, and a false word there can cut another.
void inherit_settings(const Host& former, cluster::HostRecord& record, store::Transaction& transaction,
                      Context& context);

}  // namespace baton::control
