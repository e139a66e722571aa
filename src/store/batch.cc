// Finds conflicts between transactions, and converts them to and from etcd's messages.
#include "store/batch.h"

#include <algorithm>

#include "base/log.h"
#include "store/checksum.h"

namespace baton::store {
namespace {

auto interval_of(const Range& range) {
  return boost::icl::interval<std::string>::right_open(range.key, range.end);
}

Range keys_of(const Condition& condition) {
  return {condition.key, condition.end};
}

void encode(const Condition& condition, etcdserverpb::TxnRequest& request) {
  using etcdserverpb::Compare;
  const auto add = [&](Compare::CompareTarget target, Compare::CompareResult result) -> Compare& {
    Compare& compare = *request.add_compare();
    compare.set_key(condition.key);
    compare.set_range_end(condition.end);
    compare.set_target(target);
    compare.set_result(result);
    return compare;
  };
  const auto revision = static_cast<int64_t>(condition.revision);
  if (!condition.end.empty()) return add(Compare::MOD, Compare::LESS).set_mod_revision(revision + 1);
  if (!condition.value) return add(Compare::MOD, Compare::EQUAL).set_mod_revision(revision);
  add(Compare::VALUE, Compare::EQUAL).set_value(*condition.value);
}

void encode(const Range& range, auto& request) {
  request.set_key(range.key);
  request.set_range_end(range.end);
}

}  // namespace

void Footprint::Keys::add(const Range& range) {
  if (range.end.empty()) return add(range.key);
  ranges_ += interval_of(range);
}

bool Footprint::Keys::touches(const std::string& key) const {
  return single_.contains(key) || (!ranges_.empty() && boost::icl::contains(ranges_, key));
}

bool Footprint::Keys::touches(const Range& range) const {
  if (range.end.empty()) return touches(range.key);
  const auto first = single_.lower_bound(range.key);
  return (first != single_.end() && *first < range.end) || boost::icl::intersects(ranges_, interval_of(range));
}

void Footprint::add(const Transaction& transaction) {
  for (const Condition& condition : transaction.conditions) read_.add(keys_of(condition));
  for (const Range& read : transaction.reads) read_.add(read);
  for (const Entry& put : transaction.puts) written_.add(put.key);
  for (const Range& erase : transaction.erases) written_.add(erase);
}

bool Footprint::conflicts_with(const Transaction& transaction) const {
  const auto written = [this](const auto& keys) { return written_.touches(keys); };
  const auto used = [this](const auto& keys) { return written_.touches(keys) || read_.touches(keys); };
  return std::ranges::any_of(transaction.puts, used, &Entry::key) || std::ranges::any_of(transaction.erases, used) ||
         std::ranges::any_of(transaction.conditions, written, keys_of) ||
         std::ranges::any_of(transaction.reads, written);
}

Bytes size_of(const Transaction& transaction) {
  constexpr size_t kPerPart = 128;
  size_t size = kPerPart * (transaction.conditions.size() + transaction.puts.size() + transaction.erases.size() +
                            transaction.reads.size());
  for (const Condition& condition : transaction.conditions) size += condition.value ? condition.value->size() : 0;
  for (const Entry& put : transaction.puts) size += put.value.size();
  return Bytes{size};
}

void add_to_batch(const Transaction& transaction, etcdserverpb::TxnRequest& batch) {
  etcdserverpb::TxnRequest& nested = *batch.add_success()->mutable_request_txn();
  for (const Condition& condition : transaction.conditions) encode(condition, nested);
  for (const Entry& put : transaction.puts) {
    etcdserverpb::PutRequest& request = *nested.add_success()->mutable_request_put();
    request.set_key(put.key);
    request.set_value(put.value);
  }
  for (const Range& erase : transaction.erases) encode(erase, *nested.add_success()->mutable_request_delete_range());
  for (const Range& read : transaction.reads) {
    encode(read, *nested.add_success()->mutable_request_range());
    encode(read, *nested.add_failure()->mutable_request_range());
  }
}

size_t operations_in(const Transaction& transaction) {
  return std::max(transaction.conditions.size(),
                  transaction.puts.size() + transaction.erases.size() + transaction.reads.size());
}

void finish_batch(const Keyspace& keyspace, etcdserverpb::TxnRequest& batch, bool subject_to_quota) {
  if (!keyspace.shared()) {
    // A value that has yet to get its checksum would fail a condition that it meets.
    etcdserverpb::Compare& exists = *batch.add_compare();
    exists.set_key(kChecksumsKey);
    exists.set_target(etcdserverpb::Compare::MOD);
    exists.set_result(etcdserverpb::Compare::GREATER);
    return exists.set_mod_revision(0);
  }
  // etcd checks its quota only for a request with a put that is not nested. This batch has no conditions of its own, so
  // this one is never carried out. Baton's own etcd must refuse nothing: see member/supervisor/upkeep.h.
  if (subject_to_quota) batch.add_failure()->mutable_request_put()->set_key(keyspace.counter());
  std::vector<etcdserverpb::TxnRequest*> writers;
  for (etcdserverpb::RequestOp& nested : *batch.mutable_success()) {
    if (!std::ranges::all_of(nested.request_txn().success(), &etcdserverpb::RequestOp::has_request_range)) {
      writers.push_back(nested.mutable_request_txn());
    }
  }
  // Before a timeline has begun, writes come one at a time. If one that failed raised the counter, it would pass for
  // the last write of the timeline before, and hide a rollback.
  if (writers.size() == 1) writers[0]->add_success()->mutable_request_put()->set_key(keyspace.counter());
  if (writers.size() > 1) add_to_batch({.puts = {{keyspace.counter()}}}, batch);
  encode(Range{keyspace.counter()}, *batch.add_success()->mutable_request_range());
}

Revision revision_after(const Keyspace& keyspace, const etcdserverpb::TxnResponse& response) {
  if (!keyspace.shared()) return response.header().revision();
  // An etcd that has never been written to is at revision 1.
  const etcdserverpb::RangeResponse& counter = response.responses().rbegin()->response_range();
  return counter.kvs().empty() ? 1 : counter.kvs(0).mod_revision();
}

Outcome take_outcome(const Keyspace& keyspace, etcdserverpb::TxnResponse& response, int position) {
  etcdserverpb::TxnResponse& nested = *response.mutable_responses(position)->mutable_response_txn();
  Outcome outcome{.kind = nested.succeeded() ? Outcome::Kind::kCommitted : Outcome::Kind::kConflict,
                  .revision = revision_after(keyspace, response)};
  for (etcdserverpb::ResponseOp& part : *nested.mutable_responses()) {
    if (!part.has_response_range()) continue;
    for (mvccpb::KeyValue& pair : *part.mutable_response_range()->mutable_kvs()) {
      if (is_damaged(keyspace, pair)) return {};
      if (!keyspace.is_internal(pair.key())) outcome.entries.push_back(keyspace.from_etcd(take_entry(pair)));
    }
  }
  return outcome;
}

bool is_damaged(const Keyspace& keyspace, const mvccpb::KeyValue& pair) {
  // A record that etcd cannot read comes as a pair with no key.
  const bool sound = keyspace.shared() || is_sound(pair.key(), pair.value());
  if (sound && !pair.key().empty()) return false;
  log::error("a store member has served a damaged value, which is not used", {{"key", pair.key()}});
  return true;
}

Entry take_entry(mvccpb::KeyValue& pair) {
  return {std::move(*pair.mutable_key()), std::move(*pair.mutable_value()), static_cast<Revision>(pair.mod_revision())};
}

}  // namespace baton::store
