// Keeps a few pages on their way, so that etcd gathers them while the listener takes the one before.
#include "store/listing.h"

#include <absl/strings/str_split.h>

#include "store/batch.h"
#include "store/slices.h"

namespace baton::store {
namespace {

constexpr int64_t kKeysInPage = 10'000;
// Pages that do not finish their range double for as long as they come quickly.
constexpr int64_t kMostKeysInPage = 80'000;
constexpr Duration kQuickPage = 500ms;
constexpr size_t kPagesAhead = 8;

}  // namespace

Listing::Listing(Calls& calls, Router& router, const Keyspace& keyspace, Options options, Listener listener)
    : calls_(calls),
      router_(router),
      keyspace_(keyspace),
      options_(std::move(options)),
      listener_(std::move(listener)),
      page_size_(kKeysInPage >> options_.halvings) {}

void Listing::start() {
  etcdserverpb::RangeRequest request;
  request.set_key(keyspace_.to_etcd_range(options_.prefix + kSlicesKey).key);
  request.set_revision(static_cast<int64_t>(options_.revision));
  slices_call_ = calls_.unary(router_.kv(), &etcdserverpb::KV::Stub::AsyncRange, request, kPageTimeout,
                              [self = shared_from_this()](const grpc::Status& status, auto& found) {
                                if (!self->over_) status.ok() ? self->on_slices(found) : self->fail();
                              });
}

void Listing::cancel() {
  over_ = true;
  if (slices_call_) slices_call_->TryCancel();
  for (const Page& page : pages_) {
    if (page.call) page.call->TryCancel();
  }
}

void Listing::fail() {
  cancel();
  listener_.on_failure();
}

Duration Listing::longest_wait() const {
  Duration longest{};
  for (const Page& page : pages_) {
    if (page.call && !page.answer) longest = std::max(longest, Time::clock::now() - page.asked_at);
  }
  return longest;
}

void Listing::on_slices(etcdserverpb::RangeResponse& found) {
  if (options_.revision == 0) options_.revision = found.header().revision();
  // A stale read must not take followers backwards.
  if (options_.revision < options_.oldest) return fail();
  std::set<std::string> ends;
  for (mvccpb::KeyValue& pair : *found.mutable_kvs()) {
    if (is_damaged(keyspace_, pair)) return fail();
    ends = absl::StrSplit(keyspace_.from_etcd(take_entry(pair)).value, '\n');
  }
  Range rest = keyspace_.to_etcd_range(options_.prefix);
  for (const std::string& end : ends) {
    const std::string key = keyspace_.to_etcd_range(end).key;
    if (end.starts_with(options_.prefix) && key > rest.key) pages_.push_back({{std::exchange(rest.key, key), key}});
  }
  pages_.push_back({std::move(rest)});
  ask_ahead();
}

void Listing::ask_ahead() {
  size_t left = options_.halvings > 0 ? 1 : kPagesAhead;
  for (auto page = pages_.begin(); page != pages_.end() && left > 0; ++page, --left) {
    if (!page->call) ask(page);
  }
}

void Listing::ask(Pages::iterator page) {
  etcdserverpb::RangeRequest request;
  request.set_key(page->range.key);
  request.set_range_end(page->range.end);
  request.set_limit(page_size_);
  request.set_revision(static_cast<int64_t>(options_.revision));
  const auto done = [=, this, self = shared_from_this()](const grpc::Status& status, auto& answer) {
    if (!over_) status.ok() ? on_answer(page, answer) : fail();
  };
  page->asked_at = Time::clock::now();
  page->call = calls_.unary(router_.kv(), &etcdserverpb::KV::Stub::AsyncRange, request, kPageTimeout, done);
}

void Listing::on_answer(Pages::iterator page, etcdserverpb::RangeResponse& answer) {
  if (std::ranges::any_of(answer.kvs(), [this](const auto& pair) { return is_damaged(keyspace_, pair); })) {
    return fail();
  }
  if (answer.more()) {
    size_next_page(Time::clock::now() - page->asked_at);
    pages_.insert(std::next(page), Page{{answer.kvs().rbegin()->key() + '\0', page->range.end}});
  }
  page->answer = std::move(answer);
  hand_over();
}

void Listing::size_next_page(Duration last_took) {
  if (options_.halvings > 0) return;
  if (last_took < kQuickPage) page_size_ = std::min(2 * page_size_, kMostKeysInPage);
  if (last_took > kSlowPage) page_size_ = std::max(page_size_ / 2, kKeysInPage);
}

void Listing::hand_over() {
  while (!over_ && !pages_.empty()) {
    std::optional<etcdserverpb::RangeResponse> answer = std::move(pages_.front().answer);
    if (answer) pages_.pop_front();
    ask_ahead();
    if (!answer) return;
    listener_.on_page(options_.revision, *answer);
  }
  if (!std::exchange(over_, true)) listener_.on_end(options_.revision);
}

}  // namespace baton::store
