// Checks the controller's certificate at each of its messages, which come at least every few seconds.
#include "host/daemon/certificate_guard.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/log.h"
#include "security/files.h"
#include "security/grpc.h"

namespace baton::host {

CertificateGuard::CertificateGuard(const std::filesystem::path& certificates, const std::filesystem::path& run_dir)
    : revoked_file_(run_dir / ".revoked") {
  if (certificates.empty()) return;
  trust_ = std::make_shared<security::Trust>(certificates);
  if (exists(revoked_file_)) revoked_ = security::read_file(revoked_file_);
  trust_->set_revoked(absl::StrSplit(revoked_, '\n', absl::SkipEmpty()));
}

std::shared_ptr<grpc::ChannelCredentials> CertificateGuard::credentials(Ends& ends) {
  if (!trust_) return grpc::InsecureChannelCredentials();
  trust_->refresh();
  const auto own = trust_->own();
  ends.own_serial = own->certificate.serial;
  return security::credentials_for_controller(own->files, trust_);
}

std::string CertificateGuard::inspect(Ends& ends, const std::string& certificate,
                                      const cluster::ControllerMessage& message) {
  if (!trust_) return "";
  // Hosts then reconnect one by one as their files are replaced, and not all at once when the old authority goes.
  const auto own = trust_->own();
  if (own->certificate.serial != ends.own_serial && own->certificate.expires_at > std::chrono::system_clock::now()) {
    return "this host has a new certificate";
  }
  if (!ends.controller || ends.controller->pem != certificate) ends.controller = trust_->track(certificate);
  if (!ends.controller) return "the controller's certificate names no role";
  std::string objection = trust_->objection_to(*ends.controller);
  if (!objection.empty() || !message.has_revoked()) return objection;
  on_revoked(message.revoked());
  return trust_->objection_to(*ends.controller);
}

void CertificateGuard::on_revoked(const cluster::Revoked& revoked) {
  const std::string lines = absl::StrJoin(revoked.names(), "\n");
  if (std::exchange(revoked_, lines) == lines) return;
  trust_->set_revoked({revoked.names().begin(), revoked.names().end()});
  log::info("the revocations have changed", {{"count", revoked.names_size()}});
  try {
    security::replace_file(revoked_file_, lines, security::kPrivate);
  } catch (const std::runtime_error& error) {
    log::warning("cannot keep the revocations for the next agent", {{"error", error.what()}});
  }
}

}  // namespace baton::host
