// Asks the host's Trust about each certificate, and tells a handover by its frames.
#include "transport/tcp/wire/link_certificates.h"

namespace baton::transport {
namespace {

// From any of a handover's frames to its end: three times the default pause budget.
constexpr Duration kHandoverLasts = 1s;
// The peer chooses which frames it sends, so it must not be able to keep the link that way.
constexpr Duration kLongestGrace = 5s;

}  // namespace

std::string LinkCertificates::add(const security::Trust* trust, std::string pem) {
  if (!trust) return "";
  auto certificate = trust->track(std::move(pem));
  if (!certificate) return "the peer's certificate names no role";
  certificates_.push_back(certificate);
  return trust->objection_to(*certificate);
}

void LinkCertificates::on_frame(Time now, const peer::Frame& frame) {
  if (frame.has_turn_request() || frame.has_turn() || frame.has_finish() || frame.has_prepared()) {
    handover_until_ = now + kHandoverLasts;
  }
}

std::string LinkCertificates::reason_to_end(Time now, const security::Trust* trust) {
  for (const auto& certificate : certificates_) {
    std::string objection = trust->objection_to(*certificate);
    if (objection.empty()) continue;
    if (!refused_since_) refused_since_ = now;
    return now < std::min(handover_until_, *refused_since_ + kLongestGrace) ? "" : objection;
  }
  refused_since_.reset();
  return "";
}

}  // namespace baton::transport
