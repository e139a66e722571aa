// Queues transactions and sends them to etcd in batches, a few batches at a time.
// Transactions that conflict are sent in the order in which they came, each after the last has been answered.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <list>

#include "base/lifetime.h"
#include "store/batch.h"
#include "store/router.h"

namespace baton::store {

class Committer {
 public:
  Committer(boost::asio::io_context& io, Calls& calls, Router& router, const Keyspace& keyspace)
      : calls_(calls), router_(router), keyspace_(keyspace), rest_(io) {}

  void enqueue(Transaction transaction, std::function<void(Outcome)> done);
  // Sends what can be sent.
  void flush();

  void on_tick(Time now);
  void on_new_route();
  // Whatever has yet to be sent ends with an unknown outcome.
  void drop_unsent();

  // The highest of any outcome on the present route.
  Revision revision() const { return revision_; }

 private:
  struct Pending {
    Transaction transaction;
    std::function<void(Outcome)> done;
    Time expires_at;
    // etcd refused a batch that held it.
    bool suspect = false;
  };
  struct Batch {
    std::list<Pending> transactions;
    Footprint footprint;
    Bytes size;
    // Of its largest transaction.
    size_t operations = 0;
    bool full = false;
    // It is not to be sent again.
    bool dropped = false;
    Calls::Handle call;
  };

  Batch take_batch();
  bool fits(const Transaction& transaction, const Batch& batch) const;
  bool is_over_quota(const Transaction& transaction) const;
  void send(Batch batch);
  void rest_after(const Batch& batch);
  void rest_until(Time end);
  void on_response(Batch batch, const grpc::Status& status, etcdserverpb::TxnResponse& response);

  Calls& calls_;
  Router& router_;
  const Keyspace& keyspace_;
  Revision revision_ = 0;
  // Bounded by time: nothing waits here for longer than kQueueTimeout.
  std::list<Pending> queue_;
  std::list<Batch> in_flight_;
  boost::asio::steady_timer rest_;
  Time rest_began_;
  bool resting_ = false;
  Lifetime lifetime_;
};

}  // namespace baton::store
