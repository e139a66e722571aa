// The certificates that a link's peer has presented, and whether the link must end because of them.
#pragma once

#include <optional>
#include <vector>

#include "base/units.h"
#include "baton/peer.pb.h"
#include "security/trust.h"

namespace baton::transport {

// With a null `trust`, nothing is ever objected to.
class LinkCertificates {
 public:
  // After a connection's handshake. Returns why it is not acceptable, or empty.
  std::string add(const security::Trust* trust, std::string pem);
  void on_frame(Time now, const peer::Frame& frame);

  // Empty while the link may stay. Ending it in a handover would be safe, but would leave a guest paused until the
  // store has settled the attempt. So a handover that is under way gets a few seconds to finish.
  std::string reason_to_end(Time now, const security::Trust* trust);

 private:
  std::vector<std::shared_ptr<const security::PeerCertificate>> certificates_;
  Time handover_until_ = Time::min();
  std::optional<Time> refused_since_;
};

}  // namespace baton::transport
