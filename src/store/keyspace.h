// Where Baton's keys are in etcd: the whole of an etcd of its own, or under a prefix in one that it shares.
//
// In a shared etcd, other tenants' writes use up revisions too. So every batch that writes also puts one key, the
// counter. The counter's version rises by one each time, which shows whether a watch has lost anything, and its
// revision is that of Baton's latest write.
#pragma once

#include <string>

#include "store/store.h"

namespace baton::store {

// To etcd, this is both the first key and, as the end of a range, no end.
inline const std::string kNoBound(1, '\0');

class Keyspace {
 public:
  explicit Keyspace(std::string prefix) : prefix_(std::move(prefix)) {}

  bool shared() const { return !prefix_.empty(); }
  // It takes the place of the empty key, which etcd does not allow anyone else.
  const std::string& counter() const { return prefix_; }

  // Whether a key of etcd's is for the store's own use, and hidden from callers.
  bool is_internal(const std::string& key) const;

  Transaction to_etcd(Transaction transaction) const;
  // The keys that start with `prefix`, without the counter.
  Range to_etcd_range(const std::string& prefix) const;
  // Every key, with the counter.
  Range whole() const;
  Entry from_etcd(Entry entry) const;

 private:
  std::string key_to_etcd(const std::string& key) const;

  std::string prefix_;
};

}  // namespace baton::store
