// What a controller needs of the store. etcd provides it, and so does the simulator.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace baton::store {

using Revision = uint64_t;

struct Entry {
  std::string key;
  std::string value;
  // Of the write that last changed it.
  Revision revision = 0;
};

struct Condition {
  std::string key;
  // If set, the key must hold this value. Otherwise it must have this revision, where 0 means that it is absent.
  std::optional<std::string> value;
  Revision revision = 0;
  // If set, no key from `key` up to but not including this may have a later revision. Only EtcdStore supports it.
  std::string end;
};

// The keys from `key` up to but not including `end`; with no `end`, that key alone.
struct Range {
  std::string key;
  std::string end;
};

// Goes through consensus even if it writes nothing, so what it reads is never stale.
struct Transaction {
  std::vector<Condition> conditions;
  // Done only if every condition holds. No key may be both put and erased.
  std::vector<Entry> puts;
  std::vector<Range> erases;
  // Done either way, after any writes.
  std::vector<Range> reads;
  // Only for a store that skips revisions. Unless it is 0, one more condition: the store is still at this revision.
  Revision still_at = 0;
  // For the few small writes without which nobody could read a store that is full.
  bool may_exceed_quota = false;
};

struct Outcome {
  enum class Kind {
    kCommitted,
    kConflict,
    // It may have committed, or may yet. Only its conditions limit when.
    kUnknown,
  };
  Kind kind = Kind::kUnknown;
  // Of the store just afterwards. Transactions that touch different keys may share one.
  Revision revision = 0;
  // What all the reads found, in their order.
  std::vector<Entry> entries;
  // With kUnknown: the store turned it away as too large or malformed, and would do so again.
  bool rejected = false;
  // The store is at its quota, and refuses ordinary puts.
  bool full = false;
};

// Callbacks run on the caller's one thread, and never before the method returns.
class Store {
 public:
  // A mirror of the keys under a prefix. It may lag, so it is a hint: decide only through a Transaction.
  // Each key's revisions only rise. A lost or compacted watch is repaired by comparing with a fresh listing.
  class Follower {
   public:
    virtual ~Follower() = default;
    virtual void on_put(const Entry& entry) = 0;
    virtual void on_erase(const std::string& key, Revision revision) = 0;
    // Everything up to this revision has been delivered. The first call follows the first full listing.
    virtual void on_caught_up(Revision revision) = 0;
  };

  virtual ~Store() = default;
  // Always calls `done`, within a few seconds.
  virtual void commit(Transaction transaction, std::function<void(Outcome)> done) = 0;
  virtual void follow(std::string prefix, Follower& follower) = 0;

  // The listener is called whenever a connection or a watch ends or is replaced, before anything arrives over the next,
  // which may lead to another store. A transaction that was given before the call is not sent after it.
  virtual void on_break(std::function<void()> /*listener*/) {}
  // Followers have thrown away all that they were told of `keys` since they were caught up to `revision` (0: never).
  // They are told again how each of those keys stands.
  virtual void tell_again(const std::vector<std::string>& /*keys*/, Revision /*revision*/) {}
  // Whether others use up revisions too, so that a write's may be far above that of the write before it.
  virtual bool skips_revisions() const { return false; }
};

}  // namespace baton::store
