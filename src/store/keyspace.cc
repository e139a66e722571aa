// Adds the prefix to keys and ranges, and takes it off again.
#include "store/keyspace.h"

#include "store/checksum.h"

namespace baton::store {
namespace {

std::string end_of(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return kNoBound;
  ++prefix.back();
  return prefix;
}

Transaction with_checksums(Transaction transaction) {
  for (Condition& condition : transaction.conditions) {
    if (condition.value) condition.value = with_checksum(condition.key, std::move(*condition.value));
  }
  for (Entry& put : transaction.puts) put.value = with_checksum(put.key, std::move(put.value));
  return transaction;
}

}  // namespace

bool Keyspace::is_internal(const std::string& key) const {
  return shared() ? key == counter() : key == kChecksumsKey;
}

Transaction Keyspace::to_etcd(Transaction transaction) const {
  if (!shared()) return with_checksums(std::move(transaction));
  for (Condition& condition : transaction.conditions) {
    condition.key = key_to_etcd(condition.key);
    if (!condition.end.empty()) condition.end = prefix_ + condition.end;
  }
  if (transaction.still_at != 0) transaction.conditions.push_back({.key = counter(), .revision = transaction.still_at});
  for (Entry& put : transaction.puts) put.key = key_to_etcd(put.key);
  for (std::vector<Range>* ranges : {&transaction.erases, &transaction.reads}) {
    for (Range& range : *ranges) {
      range.key = key_to_etcd(range.key);
      if (!range.end.empty()) range.end = range.end == kNoBound ? end_of(prefix_) : prefix_ + range.end;
    }
  }
  return transaction;
}

Range Keyspace::to_etcd_range(const std::string& prefix) const {
  return {key_to_etcd(prefix), end_of(prefix_ + prefix)};
}

Range Keyspace::whole() const {
  return {shared() ? prefix_ : kNoBound, end_of(prefix_)};
}

Entry Keyspace::from_etcd(Entry entry) const {
  if (!shared()) entry.value = without_checksum(entry.key, std::move(entry.value));
  entry.key.erase(0, prefix_.size());
  return entry;
}

std::string Keyspace::key_to_etcd(const std::string& key) const {
  return prefix_ + (key.empty() ? kNoBound : key);
}

}  // namespace baton::store
