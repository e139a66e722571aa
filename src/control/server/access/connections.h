// Ends the connections that should not go on: those whose certificate has expired, was revoked or has lost its
// authority; those that never make a call; a caller's oldest, when it has too many; and those that have sent much
// that never became a message, or leave many calls unfinished.
// gRPC has no way to end one connection, so this shuts the socket down beneath it.
#pragma once

#include <map>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/units.h"
#include "security/trust.h"

namespace baton::control {

// Every method may be called from any thread.
class Connections {
 public:
  class Connection;
  // For each role that is connected, the certificate that expires first.
  using Expiries = std::map<security::Role, security::CertificateSummary>;

  // It also keeps `trust` refreshed, on a thread of its own.
  explicit Connections(security::Trust& trust);

  // Before gRPC takes the socket over.
  void on_accepted(int descriptor);

  struct Identified {
    std::shared_ptr<Connection> connection;
    // Null if it names no role.
    std::shared_ptr<const security::PeerCertificate> certificate;
  };
  // At each call. `peer` is as gRPC prints it.
  Identified identify(const std::string& peer, std::string_view pem);
  // Counts as one of the connection's calls, refused or not, while it lives. `connection` may be null.
  using OpenCall = std::shared_ptr<void>;
  static OpenCall open_call(const std::shared_ptr<Connection>& connection);
  // gRPC has delivered a message of this size. `connection` may be null.
  static void on_message(Connection* connection, Bytes size);

  Expiries expiries() const;

 private:
  void sweep();
  void forget(const Connection& connection);

  security::Trust& trust_;
  mutable std::mutex mutex_;
  // By the peer's IP:PORT.
  std::unordered_map<std::string, std::shared_ptr<Connection>> connections_;
  Expiries expiries_;
  std::jthread thread_;
};

}  // namespace baton::control
