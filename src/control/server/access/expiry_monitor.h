// Keeps the metrics of certificates' expiry fresh, and logs whose is the first to go, which no label says.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "control/server/access/doorkeeper.h"
#include "store/etcd_store.h"

namespace baton::control {

// It runs on the core thread, and only with TLS.
class ExpiryMonitor {
 public:
  // By the metric's `of` label.
  using Expiries = std::map<std::string, security::WallTime>;
  using Publish = std::function<void(const Expiries&)>;

  ExpiryMonitor(boost::asio::io_context& io, Doorkeeper& doorkeeper, store::EtcdStore& store,
                std::filesystem::path store_certs, Publish publish);

 private:
  void update();
  void read_store_certs();
  void warn_if_due(const security::CertificateSummary& certificate);

  Doorkeeper& doorkeeper_;
  store::EtcdStore& store_;
  // Its certificate may come from someone else's authority, and name no role.
  const std::filesystem::path store_certs_;
  security::Edition store_edition_;
  Expiries store_expiries_;
  const Publish publish_;
  boost::asio::steady_timer timer_;
  std::map<security::Role, Time> next_warning_;
};

}  // namespace baton::control
