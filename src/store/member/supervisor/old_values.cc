// Goes through the keys a page at a time, until a whole pass finds nothing to rewrite.
#include "store/member/supervisor/old_values.h"

#include "base/log.h"
#include "store/batch.h"

namespace baton::member {
namespace {

constexpr int64_t kKeysInPage = 1000;
// Clients' writes wait behind each batch.
constexpr Bytes kBatchSize = 256_KiB;

// Its revision is 0 if there is none.
store::Entry read(EtcdAdmin& etcd, const std::string& key, bool may_be_stale) {
  etcdserverpb::RangeRequest request;
  request.set_key(key);
  request.set_serializable(may_be_stale);
  etcdserverpb::RangeResponse found = etcd.list(request);
  return found.kvs().empty() ? store::Entry{} : store::Keyspace{""}.from_etcd(store::take_entry(*found.mutable_kvs(0)));
}

// Returns how many of the values lacked a checksum.
size_t rewrite_page(EtcdAdmin& etcd, etcdserverpb::RangeResponse page, const Rewriter& rewriter) {
  const store::Entry reference = read(etcd, rewriter.reference_key, /*may_be_stale=*/false);
  size_t lacking = 0;
  std::vector<store::Transaction> batch;
  store::Footprint footprint;
  Bytes size;
  for (mvccpb::KeyValue& pair : *page.mutable_kvs()) {
    if (store::is_sound(pair.key(), pair.value())) continue;
    if (!store::is_from_before_checksums(pair.key(), pair.value())) {
      throw std::runtime_error("the value of " + pair.key() + " is damaged");
    }
    ++lacking;
    store::Transaction transaction = rewriter.rewrite(store::take_entry(pair), reference);
    if (footprint.conflicts_with(transaction)) continue;
    footprint.add(transaction);
    size += store::size_of(transaction);
    batch.push_back(std::move(transaction));
    if (size < kBatchSize) continue;
    etcd.commit(std::exchange(batch, {}));
    size = {};
  }
  if (!batch.empty()) etcd.commit(batch);
  return lacking;
}

// etcd walks the rest of a range for every page, so each range ends with a slice.
size_t rewrite_all(EtcdAdmin& etcd, const std::set<std::string>& slice_ends, const Rewriter& rewriter) {
  size_t lacking = 0;
  etcdserverpb::RangeRequest request;
  request.set_key(store::kNoBound);
  request.set_limit(kKeysInPage);
  for (bool more = true; more;) {
    const auto end = slice_ends.upper_bound(request.key());
    request.set_range_end(end == slice_ends.end() ? store::kNoBound : *end);
    etcdserverpb::RangeResponse page = etcd.list(request);
    more = page.more() || end != slice_ends.end();
    request.set_key(page.more() ? page.kvs().rbegin()->key() + '\0' : request.range_end());
    lacking += rewrite_page(etcd, std::move(page), rewriter);
  }
  return lacking;
}

}  // namespace

void add_missing_checksums(EtcdAdmin& etcd, const Disk& disk, const Rewriter& rewriter) {
  if (read(etcd, store::kChecksumsKey, /*may_be_stale=*/true).revision != 0) return;
  log::info("looking for values that have no checksum");
  const std::set<std::string> slice_ends = etcd.sample_live_keys(disk);
  while (const size_t count = rewrite_all(etcd, slice_ends, rewriter)) {
    log::info("added checksums", {{"values", count}});
  }
  etcd.commit({put_checksums_key()});
  log::info("every value has a checksum");
}

}  // namespace baton::member
