// Joins the router, the committer and the mirror into one client.
#include "store/etcd_store.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "store/committer.h"
#include "store/mirror.h"

namespace baton::store {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kCompactionTimeout = 10s;

}  // namespace

// Ties the parts together and keeps their time.
class EtcdStore::Client : public std::enable_shared_from_this<Client> {
 public:
  Client(boost::asio::io_context& io, const Options& options)
      : history_(options.history),
        timer_(io),
        calls_(io),
        router_(calls_, options.members, options.certificates, [this] { on_new_route(); }),
        committer_(io, calls_, router_) {}

  void commit(Transaction transaction, std::function<void(Outcome)> done) {
    committer_.enqueue(std::move(transaction), std::move(done));
    if (std::exchange(flush_posted_, true)) return;
    // Whatever else is ready to run may add to the batch first.
    boost::asio::post(timer_.get_executor(), [weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->flush();
    });
  }

  void follow(std::string prefix, Follower& follower) { mirror_.follow(std::move(prefix), follower); }

  Calls& calls() { return calls_; }

  void on_tick() {
    const Time now = std::chrono::steady_clock::now();
    router_.probe();
    committer_.on_tick(now);
    mirror_.on_tick(now);
    if (now >= compact_at_ && router_.route()) compact(now);
    timer_.expires_after(kTick);
    timer_.async_wait([weak = weak_from_this()](boost::system::error_code) {
      if (const auto self = weak.lock()) self->on_tick();
    });
  }

 private:
  void flush() {
    flush_posted_ = false;
    committer_.flush();
  }

  void on_new_route() {
    committer_.on_new_route();
    mirror_.on_new_route();
  }

  // Drops what was already history last time. Every client does this, so "already compacted" is no error.
  void compact(Time now) {
    compact_at_ = now + history_;
    etcdserverpb::CompactionRequest request;
    request.set_revision(static_cast<int64_t>(std::exchange(compact_to_, router_.revision())));
    if (request.revision() == 0) return;
    calls_.unary(router_.kv(), &etcdserverpb::KV::Stub::AsyncCompact, request, kCompactionTimeout, [](auto&&...) {});
  }

  const Duration history_;
  boost::asio::steady_timer timer_;
  Calls calls_;
  Router router_;
  Committer committer_;
  Mirror mirror_{calls_, router_};
  bool flush_posted_ = false;
  Time compact_at_;
  Revision compact_to_ = 0;
};

EtcdStore::EtcdStore(boost::asio::io_context& io, const Options& options)
    : client_(std::make_shared<Client>(io, options)) {
  client_->on_tick();
}

EtcdStore::~EtcdStore() = default;

void EtcdStore::commit(Transaction transaction, std::function<void(Outcome)> done) {
  client_->commit(std::move(transaction), std::move(done));
}

void EtcdStore::follow(std::string prefix, Follower& follower) {
  client_->follow(std::move(prefix), follower);
}

Calls& EtcdStore::calls() {
  return client_->calls();
}

}  // namespace baton::store
