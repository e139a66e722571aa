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
  using Pieces = std::span<const std::span<const std::byte>>;
  static constexpr size_t kLargestWrite = SSL3_RT_MAX_PLAIN_LENGTH;
  // RFC 8446 allows a key of AES-GCM 2^24.5 full records, or 360 GiB, and OpenSSL never replaces one by itself. A
  // channel can carry more than that of one large guest.
  static constexpr uint64_t kRecordsAKey = uint64_t{1} << 24;

  Stream(Socket socket, TlsSession tls, uint64_t records_a_key = kRecordsAKey);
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
  // Takes all of the pieces or none, as one TLS record. They may come to kLargestWrite.
  size_t write(Pieces pieces);
  // Once `read` has returned 0: nothing is of use until this much more can be read.
  void expect(size_t bytes);

 private:
  void write_record(std::span<const std::byte> content);
  void throw_unless_starved(int result) const;

  Socket socket_;
  TlsSession tls_;
  const uint64_t records_a_key_;
  uint64_t records_written_ = 0;
  // What OpenSSL holds of a record that is not yet whole.
  size_t partial_record_ = 0;
};

}  // namespace baton::transport
