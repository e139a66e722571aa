// Packs independent transactions into one etcd transaction, so that they share a Raft entry and an fsync.
#pragma once

#include <absl/container/btree_set.h>

#include <boost/icl/interval_set.hpp>
#include <string>

#include "base/units.h"
#include "etcd/etcdserver/etcdserverpb/rpc.pb.h"
#include "store/keyspace.h"

namespace baton::store {

// The keys that some transactions read and write.
class Footprint {
 public:
  void add(const Transaction& transaction);

  // True if the outcome could depend on whether `transaction` comes before or after them. Such a transaction cannot
  // share their batch: etcd tests every nested condition before it applies any write.
  bool conflicts_with(const Transaction& transaction) const;

 private:
  // Nearly every part of a transaction names one key, which an interval set handles ten times slower than a plain set.
  class Keys {
   public:
    void add(const std::string& key) { single_.insert(key); }
    void add(const Range& range);
    bool touches(const std::string& key) const;
    bool touches(const Range& range) const;

   private:
    absl::btree_set<std::string> single_;
    boost::icl::interval_set<std::string> ranges_;
  };

  Keys read_;
  Keys written_;
};

// Roughly what it adds to a request.
Bytes size_of(const Transaction& transaction);

// etcd takes any request with a nested transaction for a write, so a batch always goes through Raft. It raises the
// revision only if it changes a key.
void add_to_batch(const Transaction& transaction, etcdserverpb::TxnRequest& batch);

// The most operations that it has in any one of its lists.
size_t operations_in(const Transaction& transaction);

// How many operations `finish_batch` may add.
inline constexpr size_t kFinishingOperations = 2;
// Call it last. In a shared etcd it raises and reads the counter. In Baton's own, the whole batch fails unless the
// store has kChecksumsKey.
void finish_batch(const Keyspace& keyspace, etcdserverpb::TxnRequest& batch, bool subject_to_quota);

// In a shared etcd, that of the counter.
Revision revision_after(const Keyspace& keyspace, const etcdserverpb::TxnResponse& response);

// Moves the entries out of `response`.
Outcome take_outcome(const Keyspace& keyspace, etcdserverpb::TxnResponse& response, int position);

// Whether its checksum is wrong or missing. That is logged. Values in a shared etcd have none, whatever they end with.
bool is_damaged(const Keyspace& keyspace, const mvccpb::KeyValue& pair);
Entry take_entry(mvccpb::KeyValue& pair);

}  // namespace baton::store
