// Gives a checksum to each value that was written before there were any, and then puts store::kChecksumsKey.
//
// Each is replaced by compare-and-swap, and whoever else writes meanwhile adds a checksum too. So any number of members
// may do this at once, beside clients, and it may be cut short and begun again.
#pragma once

#include <functional>

#include "store/checksum.h"
#include "store/member/etcd_admin.h"

namespace baton::member {

// Some records mean something by their revision, which a rewrite changes. Only their owner knows how to keep that.
struct Rewriter {
  // The key of the record that the others' revisions are measured against.
  std::string reference_key;
  // Returns a transaction that puts the entry again, unless it has changed.
  std::function<store::Transaction(const store::Entry& entry, const store::Entry& reference)> rewrite;
};

// Returns at once if the store has the key. `disk` is that etcd's. Throws std::runtime_error.
void add_missing_checksums(EtcdAdmin& etcd, const Disk& disk, const Rewriter& rewriter);

inline store::Transaction put_checksums_key() {
  return {.puts = {{store::kChecksumsKey, ""}}};
}

}  // namespace baton::member
