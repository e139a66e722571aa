// Writes a record again so that it means the same at its new revision. The store does that to give it a checksum.
#pragma once

#include "store/store.h"

namespace baton::control {

// The transaction fails if `entry` has changed. `timeline` is a random id, in case it has to begin one.
store::Transaction rewrite(const store::Entry& entry, const store::Entry& cluster_record, uint64_t timeline);

}  // namespace baton::control
