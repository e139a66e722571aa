// The bytes of one connection: through TLS, or plain.
#pragma once

#include <optional>
#include <span>

#include "base/ids.h"
#include "transport/tcp/wire/records.h"
#include "transport/tcp/wire/socket.h"
#include "transport/tcp/wire/tls_context.h"

namespace baton::transport {

// Reads and writes reach only the socket's buffers: the caller decides when the socket meets the kernel.
// Methods throw ConnectionError.
class Stream {
 public:
  // Every session's context must have been through this.
  static void prepare(SSL_CTX* context);

  Stream(Socket socket, TlsSession tls);
  // OpenSSL points at it.
  Stream(Stream&&) = delete;

  Socket& socket() { return socket_; }

  // Takes the handshake as far as the input allows. True once it is over; only then do the other methods work.
  bool shake_hands();
  // The host that the peer's certificate names, or nothing without TLS. Throws if it is not a host's.
  std::optional<HostName> certified_peer() const;
  // As PEM; empty without TLS.
  std::string peer_certificate() const;

  // The next bytes, where they lie, until the socket receives or they are consumed. Empty if it must first receive.
  std::span<const std::byte> peek();
  void consume(size_t count);
  // These return 0 if the socket must first receive, or flush. A write takes all of the pieces or none, and they may
  // come to kLargestWrite.
  size_t read(std::span<std::byte> into);
  size_t write(Pieces pieces);
  static constexpr size_t kLargestWrite = Records::kLargestContent;
  // Once there is nothing to read: nothing is of use until this much more can be read.
  void expect(size_t bytes);

 private:
  static void on_secret(const SSL* session, const char* line);
  void throw_unless_starved(int result) const;

  Socket socket_;
  TlsSession tls_;
  // Only during the handshake.
  std::optional<RecordKeys::Secret> clients_secret_;
  std::optional<RecordKeys::Secret> servers_secret_;
  std::optional<Records> records_;
  // The input begins with this much that has been decrypted, and the rest of its record.
  size_t content_left_ = 0;
  size_t trailer_ = 0;
};

}  // namespace baton::transport
