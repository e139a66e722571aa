// The bytes of one connection: through TLS, or plain.
#pragma once

#include <optional>
#include <span>

#include "base/ids.h"
#include "transport/tcp/wire/socket.h"
#include "transport/tcp/wire/tls_context.h"

namespace baton::transport {

// Reads and writes reach only the socket's buffers: the caller decides when the socket meets the kernel.
// Methods throw ConnectionError.
class Stream {
 public:
  Stream(Socket socket, TlsSession tls);
  // OpenSSL points at the socket.
  Stream(Stream&&) = delete;

  Socket& socket() { return socket_; }

  // Takes the handshake as far as the input allows. True once it is over; only then do the other methods work.
  bool shake_hands();
  // The host that the peer's certificate names, or nothing without TLS. Throws if it is not a host's.
  std::optional<HostName> certified_peer() const;
  // As PEM; empty without TLS.
  std::string peer_certificate() const;

  // These return 0 if the socket must first receive, or flush.
  size_t read(std::span<std::byte> into);
  size_t write(std::span<const std::byte> from);
  // Once `read` has returned 0: nothing is of use until this much more can be read.
  void expect(size_t bytes);

 private:
  void throw_unless_starved(int result) const;

  Socket socket_;
  TlsSession tls_;
  // What OpenSSL holds of a record that is not yet whole.
  size_t partial_record_ = 0;
};

}  // namespace baton::transport
