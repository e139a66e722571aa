// Decides what goes in each batch and when it is sent, and hands out the outcomes.
#include "store/committer.h"

#include <algorithm>

#include "base/log.h"

namespace baton::store {
namespace {

constexpr size_t kBatchesInFlight = 3;
constexpr Bytes kBatchSize = 256_KiB;
// Between one batch and the next: for each transaction of the first, and at most. A full batch earns none.
constexpr Duration kRestForEach = 3ms;
constexpr Duration kLongestRest = 10ms;
// Bounds the cost of looking past transactions that wait for one hot key.
constexpr size_t kMostPassedOver = 512;
// Long enough to wait out an election.
constexpr Duration kQueueTimeout = 2s;
constexpr Duration kCallTimeout = 3s;

// etcd says these before it proposes anything. The second comes from its gRPC server, which measures a request first.
bool is_rejection(const grpc::Status& status) {
  return status.error_code() == grpc::StatusCode::INVALID_ARGUMENT ||
         (status.error_code() == grpc::StatusCode::RESOURCE_EXHAUSTED &&
          status.error_message().starts_with("grpc: received message larger than max"));
}

}  // namespace

void Committer::enqueue(Transaction transaction, std::function<void(Outcome)> done) {
  queue_.push_back({std::move(transaction), std::move(done), std::chrono::steady_clock::now() + kQueueTimeout});
}

void Committer::flush() {
  while (router_.route() && !resting_ && in_flight_.size() < kBatchesInFlight) {
    Batch batch = take_batch();
    if (batch.transactions.empty()) return;
    if (batch.size < kBatchSize) rest_after(batch);
    send(std::move(batch));
  }
}

// What a batch costs etcd hardly depends on its size. So the more there is to send, the longer the next may fill.
void Committer::rest_after(const Batch& batch) {
  resting_ = true;
  rest_.expires_after(std::min(kRestForEach * std::ssize(batch.transactions), kLongestRest));
  rest_.async_wait(lifetime_.guard([this](const boost::system::error_code&) {
    resting_ = false;
    flush();
  }));
}

void Committer::on_tick(Time now) {
  while (!queue_.empty() && queue_.front().expires_at <= now) {
    const auto done = std::move(queue_.front().done);
    queue_.pop_front();
    done(Outcome{});
  }
  flush();
}

void Committer::on_new_route() {
  for (const Batch& batch : in_flight_) batch.call->TryCancel();
  flush();
}

Committer::Batch Committer::take_batch() {
  Batch batch;
  Footprint passed_over;
  size_t passes = 0;
  for (auto next = queue_.begin(); next != queue_.end() && batch.size < kBatchSize && passes < kMostPassedOver;) {
    const auto pending = next++;
    const Transaction& transaction = pending->transaction;
    const auto conflicts = [&](const Batch& other) { return other.footprint.conflicts_with(transaction); };
    if (passed_over.conflicts_with(transaction) || conflicts(batch) || std::ranges::any_of(in_flight_, conflicts)) {
      passed_over.add(transaction);
      ++passes;
      continue;
    }
    if (pending->suspect && !batch.transactions.empty()) break;
    batch.size += size_of(transaction);
    batch.footprint.add(transaction);
    batch.transactions.splice(batch.transactions.end(), queue_, pending);
    if (pending->suspect) break;
  }
  return batch;
}

void Committer::send(Batch batch) {
  etcdserverpb::TxnRequest request;
  for (const Pending& pending : batch.transactions) add_to_batch(pending.transaction, request);
  const auto sent = in_flight_.insert(in_flight_.end(), std::move(batch));
  sent->call = calls_.unary(router_.kv(), &etcdserverpb::KV::Stub::AsyncTxn, request, kCallTimeout,
                            [this, sent](const grpc::Status& status, etcdserverpb::TxnResponse& response) {
                              Batch answered = std::move(*sent);
                              in_flight_.erase(sent);
                              on_response(std::move(answered), status, response);
                              flush();
                            });
}

void Committer::on_response(Batch batch, const grpc::Status& status, etcdserverpb::TxnResponse& response) {
  const size_t count = batch.transactions.size();
  // Sent one by one, only the transaction that is at fault fails.
  const bool rejected = is_rejection(status);
  if (rejected && count > 1) {
    for (Pending& pending : batch.transactions) pending.suspect = true;
    queue_.splice(queue_.begin(), batch.transactions);
    return;
  }
  if (status.error_code() == grpc::StatusCode::UNAVAILABLE) router_.on_unavailable(status.error_message());
  const bool answered = status.ok() && std::cmp_equal(response.responses_size(), count);
  if (!answered) {
    log::warning("store transactions have an unknown outcome", {{"count", count}, {"error", status.error_message()}});
  }
  int position = 0;
  for (const Pending& pending : batch.transactions) {
    pending.done(answered ? take_outcome(response, position++) : Outcome{.rejected = rejected});
  }
}

}  // namespace baton::store
