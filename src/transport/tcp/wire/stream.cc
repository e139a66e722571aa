// Has OpenSSL read and write a Socket's buffers.
#include "transport/tcp/wire/stream.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>

#include "base/check.h"
#include "security/identity.h"
#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

// More than a record's header, tag and type, so that a write always leaves room for a KeyUpdate and an alert.
constexpr size_t kRecordOverhead = 256;

Socket& socket_of(BIO* bio) {
  return *static_cast<Socket*>(BIO_get_data(bio));
}

int read_from_socket(BIO* bio, char* into, size_t size, size_t* count) {
  *count = socket_of(bio).read(std::as_writable_bytes(std::span{into, size}));
  BIO_clear_retry_flags(bio);
  if (*count == 0) BIO_set_retry_read(bio);
  return *count > 0 ? 1 : 0;
}

// Stream::write makes sure of room first. Only a peer that asks for replies and reads none can fill the buffer.
int write_to_socket(BIO* bio, const char* from, size_t size, size_t* count) {
  *count = socket_of(bio).write(std::as_bytes(std::span{from, size}));
  return *count > 0 ? 1 : 0;
}

long control_socket(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

const BIO_METHOD* socket_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "baton socket");
    BATON_CHECK(made);
    BIO_meth_set_read_ex(made, read_from_socket);
    BIO_meth_set_write_ex(made, write_to_socket);
    BIO_meth_set_ctrl(made, control_socket);
    return made;
  }();
  return method;
}

}  // namespace

Stream::Stream(Socket socket, TlsSession tls, uint64_t records_a_key)
    : socket_(std::move(socket)), tls_(std::move(tls)), records_a_key_(records_a_key) {
  if (!tls_) return;
  BIO* bio = BIO_new(socket_method());
  BATON_CHECK(bio);
  BIO_set_data(bio, &socket_);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_.get(), bio, bio);
}

bool Stream::shake_hands() {
  if (!tls_) return true;
  ERR_clear_error();
  const int result = SSL_do_handshake(tls_.get());
  if (result != 1) throw_unless_starved(result);
  return result == 1;
}

std::optional<HostName> Stream::certified_peer() const {
  if (!tls_) return std::nullopt;
  const auto identity = security::identity_of(SSL_get0_peer_certificate(tls_.get()));
  if (!identity || identity->role != security::Role::kHost) {
    throw ConnectionError(fmt::format("the certificate of {} was shown, and only a host's will do",
                                      identity ? to_string(*identity) : "nobody"));
  }
  return HostName{identity->name};
}

std::string Stream::peer_certificate() const {
  return tls_ ? security::to_pem(SSL_get0_peer_certificate(tls_.get())) : "";
}

size_t Stream::read(std::span<std::byte> into) {
  if (!tls_) return socket_.read(into);
  // OpenSSL would allocate a buffer, only to find that there is nothing to put in it.
  const size_t unread = socket_.unread();
  if (unread == 0 && SSL_pending(tls_.get()) == 0) return 0;
  size_t count = 0;
  const int result = SSL_read_ex(tls_.get(), into.data(), into.size(), &count);
  if (result != 1) throw_unless_starved(result);
  partial_record_ = result == 1 ? 0 : partial_record_ + unread;
  return count;
}

// A wake costs more than a packet does. The peer owes at least this much, since TLS only adds bytes.
void Stream::expect(size_t bytes) {
  constexpr size_t kMostToWaitFor = 256 * 1024;
  const size_t owed = bytes - std::min(bytes, partial_record_);
  socket_.wake_for(std::clamp<size_t>(owed, 1, kMostToWaitFor));
}

size_t Stream::write(Pieces pieces) {
  size_t size = 0;
  for (const std::span<const std::byte> piece : pieces) size += piece.size();
  BATON_CHECK(size <= kLargestWrite);
  if (size == 0 || socket_.write_room() < size + kRecordOverhead) return 0;
  if (!tls_) {
    for (const std::span<const std::byte> piece : pieces) socket_.write(piece);
  } else if (pieces.size() == 1) {
    write_record(pieces.front());
  } else {
    // A record costs more than a copy of a page does.
    alignas(64) std::array<std::byte, kLargestWrite> gathered;
    std::byte* end = gathered.data();
    for (const std::span<const std::byte> piece : pieces) end = std::copy_n(piece.data(), piece.size(), end);
    write_record(std::span{gathered}.first(size));
  }
  return size;
}

void Stream::write_record(std::span<const std::byte> content) {
  if (++records_written_ % records_a_key_ == 0) {
    if (SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) throw ConnectionError("TLS failed: no new key");
  }
  size_t count = 0;
  const int result = SSL_write_ex(tls_.get(), content.data(), content.size(), &count);
  if (result == 1) return;
  throw_unless_starved(result);
  throw ConnectionError("TLS failed: a message of the peer's is incomplete");
}

// Leaves the thread's error queue empty, or its next connection would be blamed for what is in it.
void Stream::throw_unless_starved(int result) const {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return;
  if (error == SSL_ERROR_ZERO_RETURN) throw ConnectionError("the peer closed the connection");
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  const long verdict = SSL_get_verify_result(tls_.get());
  if (verdict == X509_V_OK) {
    throw ConnectionError(fmt::format("TLS failed: {}", reason ? reason : "no reason is known"));
  }
  throw ConnectionError(fmt::format("the peer's certificate was refused: {}", X509_verify_cert_error_string(verdict)));
}

}  // namespace baton::transport
