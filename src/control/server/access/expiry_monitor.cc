// Gathers the times from this controller's files, its callers and the store's members.
#include "control/server/access/expiry_monitor.h"

#include "base/log.h"

namespace baton::control {
namespace {

constexpr Duration kUpdateEvery = 1s;
// As in the alert BatonCertificateExpiring.
constexpr std::chrono::days kWarnWithin{14};
// For each role, so that a fleet whose certificates were issued together does not fill the log.
constexpr Duration kWarnEvery = 10min;

}  // namespace

ExpiryMonitor::ExpiryMonitor(boost::asio::io_context& io, Doorkeeper& doorkeeper, store::EtcdStore& store,
                             std::filesystem::path store_certs, Publish publish)
    : doorkeeper_(doorkeeper),
      store_(store),
      store_certs_(std::move(store_certs)),
      publish_(std::move(publish)),
      timer_(io) {
  update();
}

void ExpiryMonitor::update() {
  if (!store_certs_.empty()) read_store_certs();
  Expiries expiries = store_expiries_;
  const auto own = doorkeeper_.trust()->own();
  expiries["own"] = own->certificate.expires_at;
  expiries["authority"] = own->authority_expires_at;
  if (const auto members = store_.certificate_expiry()) expiries["store"] = *members;
  for (const auto& [role, certificate] : doorkeeper_.connections()->expiries()) {
    expiries[std::string{to_string(role)}] = certificate.expires_at;
    warn_if_due(certificate);
  }
  publish_(expiries);
  timer_.expires_after(kUpdateEvery);
  timer_.async_wait([this](const boost::system::error_code& cancelled) {
    if (!cancelled) update();
  });
}

void ExpiryMonitor::read_store_certs() {
  const security::Edition edition = security::edition_of(store_certs_);
  if (std::exchange(store_edition_, edition) == edition) return;
  const auto read = [this](const char* of, const char* file) {
    if (const auto expires_at = security::file_expiry(store_certs_ / file)) store_expiries_[of] = *expires_at;
  };
  read("store_client", security::kCertificateFile);
  read("store_authority", security::kAuthorityFile);
}

void ExpiryMonitor::warn_if_due(const security::CertificateSummary& certificate) {
  const auto left = certificate.expires_at - std::chrono::system_clock::now();
  Time& next = next_warning_[certificate.identity.role];
  if (left > kWarnWithin || Time::clock::now() < next) return;
  next = Time::clock::now() + kWarnEvery;
  log::warning("a certificate expires soon",
               {{"certificate", revocation_names(certificate)[1]}, {"in", to_string(left)}});
}

}  // namespace baton::control
