// Joins the router, the committer and the mirror into one client.
#include "store/etcd_store.h"

#include <grpcpp/security/tls_credentials_options.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "security/files.h"
#include "security/grpc.h"
#include "security/key_files.h"
#include "security/revoked_serials.h"
#include "store/committer.h"
#include "store/mirror.h"

namespace baton::store {
namespace {

constexpr Duration kTick = 100ms;
// In a shared etcd, only a transaction tells which revision the watch should have reached.
constexpr Duration kAskRevisionEvery = 1s;
constexpr Duration kReadRevokedEvery = 1s;

// Like Baton's own certificates, these files are read again for new connections within a second of being replaced.
std::shared_ptr<grpc::ChannelCredentials> credentials_from(const EtcdStore::Tls& files) {
  if (files.authority.empty()) return grpc::InsecureChannelCredentials();
  // gRPC would only log a file that it cannot read, and then fail every handshake.
  for (const std::filesystem::path& file : {files.authority, files.certificate, files.key}) {
    if (!file.empty() && security::read_file(file).empty()) throw std::runtime_error(file.string() + " is empty");
  }
  constexpr unsigned kRefreshSeconds = 1;
  grpc::experimental::TlsChannelCredentialsOptions options;
  options.set_certificate_provider(std::make_shared<grpc::experimental::FileWatcherCertificateProvider>(
      security::never_empty(files.key), security::never_empty(files.certificate), files.authority, kRefreshSeconds));
  options.watch_root_certs();
  if (!files.certificate.empty()) options.watch_identity_key_cert_pairs();
  return grpc::experimental::TlsCredentials(options);
}

}  // namespace

// Ties the parts together and keeps their time.
class EtcdStore::Client : public std::enable_shared_from_this<Client> {
 public:
  Client(boost::asio::io_context& io, const Options& options)
      : keyspace_(options.prefix),
        revoked_file_(options.certificates),
        timer_(io),
        calls_(io),
        router_(calls_, keyspace_, options.members, keyspace_.shared() ? "" : security::kStoreName,
                keyspace_.shared() ? credentials_from(options.tls) : security::client_credentials(options.certificates),
                [this] { on_new_route(); }),
        committer_(io, calls_, router_, keyspace_) {}

  void commit(Transaction transaction, std::function<void(Outcome)> done) {
    committer_.enqueue(std::move(transaction), std::move(done));
    if (std::exchange(flush_posted_, true)) return;
    // Whatever else is ready to run may add to the batch first.
    boost::asio::post(timer_.get_executor(), [weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->flush();
    });
  }

  void follow(std::string prefix, Follower& follower) { mirror_.follow(std::move(prefix), follower); }

  void on_break(std::function<void()> listener) {
    mirror_.on_break([this, listener = std::move(listener)] {
      committer_.drop_unsent();
      listener();
    });
  }

  const Keyspace& keyspace() const { return keyspace_; }
  Mirror& mirror() { return mirror_; }
  Calls& calls() { return calls_; }
  Router& router() { return router_; }

  void on_tick() {
    const Time now = std::chrono::steady_clock::now();
    if (now >= read_revoked_at_) follow_revocations(now);
    router_.probe();
    committer_.on_tick(now);
    mirror_.on_tick(now, keyspace_.shared() ? committer_.revision() : router_.revision());
    if (keyspace_.shared() && now >= ask_revision_at_ && router_.route()) ask_revision(now);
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
    // First, since it reports the break.
    mirror_.on_new_route();
    committer_.on_new_route();
  }

  // A member's certificate is checked only when a connection is made.
  void follow_revocations(Time now) {
    read_revoked_at_ = now + kReadRevokedEvery;
    const security::Serials before = std::exchange(revoked_, revoked_file_.read());
    if (revoked_ != before) router_.reconnect("the list of revoked certificates has changed");
  }

  void ask_revision(Time now) {
    ask_revision_at_ = now + kAskRevisionEvery;
    commit({}, [](const Outcome&) {});
  }

  const Keyspace keyspace_;
  security::RevokedSerials revoked_file_;
  security::Serials revoked_ = revoked_file_.read();
  Time read_revoked_at_;
  boost::asio::steady_timer timer_;
  Calls calls_;
  Router router_;
  Committer committer_;
  Mirror mirror_{calls_, router_, keyspace_};
  bool flush_posted_ = false;
  Time ask_revision_at_;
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

void EtcdStore::on_break(std::function<void()> listener) {
  client_->on_break(std::move(listener));
}

void EtcdStore::tell_again(const std::vector<std::string>& keys, Revision revision) {
  client_->mirror().tell_again(keys, revision);
}

bool EtcdStore::skips_revisions() const {
  return client_->keyspace().shared();
}

std::optional<std::chrono::system_clock::time_point> EtcdStore::certificate_expiry() {
  return client_->router().certificate_expiry();
}

Calls& EtcdStore::calls() {
  return client_->calls();
}

}  // namespace baton::store
