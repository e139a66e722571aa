// The store, on a cluster of etcd. That is either Baton's own, or a stock one that someone else operates and that may
// have other tenants.
#pragma once

#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <memory>

#include "base/units.h"
#include "store/store.h"

namespace baton::store {

class Calls;

// Use it, and destroy it, on the thread that runs the io_context or after that has stopped.
class EtcdStore final : public Store {
 public:
  // PEM files, for an etcd with certificates that Baton did not issue.
  struct Tls {
    // Empty: no TLS.
    std::filesystem::path authority;
    // Empty: the client shows none.
    std::filesystem::path certificate;
    std::filesystem::path key;
  };
  struct Options {
    // Each is HOST:PORT.
    std::vector<std::string> members;
    // A store-client's directory. Empty: no TLS.
    std::filesystem::path certificates;
    // Set only for an etcd that someone else operates. All keys go under it, and `tls` replaces `certificates`.
    std::string prefix;
    Tls tls;
  };

  // Throws std::runtime_error if the certificates cannot be used.
  EtcdStore(boost::asio::io_context& io, const Options& options);
  ~EtcdStore() override;

  void commit(Transaction transaction, std::function<void(Outcome)> done) override;
  // Every follower is soon caught up to the revision of any Outcome, whichever keys were written.
  void follow(std::string prefix, Follower& follower) override;
  void on_break(std::function<void()> listener) override;
  void tell_again(const std::vector<std::string>& keys, Revision revision) override;
  bool skips_revisions() const override;

  // For the process's other gRPC calls, which then need no second thread that polls.
  Calls& calls();
  // See Router::certificate_expiry.
  std::optional<std::chrono::system_clock::time_point> certificate_expiry();

 private:
  class Client;
  std::shared_ptr<Client> client_;
};

}  // namespace baton::store
