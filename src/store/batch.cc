#include "store/batch.h"

#include <algorithm>

namespace baton::store {
namespace {

using Keys = boost::icl::interval<std::string>;

Keys::type keys_of(const Range& range) {
  return range.end.empty() ? Keys::closed(range.key, range.key) : Keys::right_open(range.key, range.end);
}

template <typename Keyed>
Keys::type keys_of(const Keyed& keyed) {
  return Keys::closed(keyed.key, keyed.key);
}

bool touches(const auto& parts, const boost::icl::interval_set<std::string>& keys) {
  return !keys.empty() &&
         std::ranges::any_of(parts, [&](const auto& part) { return boost::icl::intersects(keys, keys_of(part)); });
}

void encode(const Condition& condition, etcdserverpb::Compare& compare) {
  compare.set_key(condition.key);
  compare.set_result(etcdserverpb::Compare::EQUAL);
  if (condition.value) {
    compare.set_target(etcdserverpb::Compare::VALUE);
    compare.set_value(*condition.value);
  } else {
    compare.set_target(etcdserverpb::Compare::MOD);
    compare.set_mod_revision(static_cast<int64_t>(condition.revision));
  }
}

void encode(const Range& range, auto& request) {
  request.set_key(range.key);
  request.set_range_end(range.end);
}

}  // namespace

void Footprint::add(const Transaction& transaction) {
  for (const Condition& condition : transaction.conditions) read_ += keys_of(condition);
  for (const Range& read : transaction.reads) read_ += keys_of(read);
  for (const Entry& put : transaction.puts) written_ += keys_of(put);
  for (const Range& erase : transaction.erases) written_ += keys_of(erase);
}

bool Footprint::conflicts_with(const Transaction& transaction) const {
  return touches(transaction.puts, written_) || touches(transaction.puts, read_) ||
         touches(transaction.erases, written_) || touches(transaction.erases, read_) ||
         touches(transaction.conditions, written_) || touches(transaction.reads, written_);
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
  for (const Condition& condition : transaction.conditions) encode(condition, *nested.add_compare());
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

Outcome take_outcome(etcdserverpb::TxnResponse& response, int position) {
  etcdserverpb::TxnResponse& nested = *response.mutable_responses(position)->mutable_response_txn();
  Outcome outcome{.kind = nested.succeeded() ? Outcome::Kind::kCommitted : Outcome::Kind::kConflict,
                  .revision = static_cast<Revision>(response.header().revision())};
  for (etcdserverpb::ResponseOp& part : *nested.mutable_responses()) {
    if (!part.has_response_range()) continue;
    for (mvccpb::KeyValue& pair : *part.mutable_response_range()->mutable_kvs()) {
      outcome.entries.push_back(take_entry(pair));
    }
  }
  return outcome;
}

Entry take_entry(mvccpb::KeyValue& pair) {
  return {std::move(*pair.mutable_key()), std::move(*pair.mutable_value()), static_cast<Revision>(pair.mod_revision())};
}

}  // namespace baton::store
