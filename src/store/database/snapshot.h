// Copies everything in Baton's own etcd as of one revision, however long that takes and whatever is compacted
// meanwhile.
#pragma once

#include <map>
#include <stdexcept>

#include "store/etcd_store.h"

namespace baton::store {

struct NoAnswer : std::runtime_error {
  using runtime_error::runtime_error;
};

// The values by key, with every write that was confirmed before the call. Blocks. A member's whole database passes
// through a file with no name in `scratch`. Throws NoAnswer if no member has got anywhere for `patience`, and
// std::runtime_error if that file cannot be written, or if every database that was sent is damaged.
std::map<std::string, std::string> read_snapshot(const EtcdStore::Options& options,
                                                 const std::filesystem::path& scratch, Duration patience);

}  // namespace baton::store
