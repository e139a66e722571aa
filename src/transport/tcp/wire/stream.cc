// Has OpenSSL shake hands through a Socket's buffers, and then makes and opens the records in them.
#include "transport/tcp/wire/stream.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>

#include "base/check.h"
#include "security/identity.h"
#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

Socket& socket_of(BIO* bio) {
  return *static_cast<Socket*>(BIO_get_data(bio));
}

int read_from_socket(BIO* bio, char* into, size_t size, size_t* count) {
  BorrowedBuffer& input = socket_of(bio).input();
  *count = std::min(size, input.data().size());
  std::copy_n(input.data().data(), *count, reinterpret_cast<std::byte*>(into));
  input.consume(*count);
  BIO_clear_retry_flags(bio);
  if (*count == 0) BIO_set_retry_read(bio);
  return *count > 0 ? 1 : 0;
}

// A whole handshake fits the buffer.
int write_to_socket(BIO* bio, const char* from, size_t size, size_t* count) {
  BorrowedBuffer& output = socket_of(bio).output();
  *count = std::min(size, output.room());
  std::copy_n(reinterpret_cast<const std::byte*>(from), *count, output.space().data());
  output.filled(*count);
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

void Stream::prepare(SSL_CTX* context) {
  SSL_CTX_set_keylog_callback(context, on_secret);
  // A ticket would be a record under the keys that Records takes over.
  SSL_CTX_set_num_tickets(context, 0);
}

// OpenSSL has no other way to give a secret out. The line is its name, the client's random number, and the secret.
void Stream::on_secret(const SSL* session, const char* line) {
  Stream& stream = *static_cast<Stream*>(SSL_get_app_data(session));
  const std::string_view text = line;
  const bool is_clients = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_clients && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  RecordKeys::Secret& secret = (is_clients ? stream.clients_secret_ : stream.servers_secret_).emplace();
  size_t size = 0;
  const int result = OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, line + text.rfind(' ') + 1, '\0');
  BATON_CHECK(result == 1 && size == secret.size());
}

Stream::Stream(Socket socket, TlsSession tls) : socket_(std::move(socket)), tls_(std::move(tls)) {
  if (!tls_) return;
  BIO* bio = BIO_new(socket_method());
  BATON_CHECK(bio);
  BIO_set_data(bio, &socket_);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_.get(), bio, bio);
  SSL_set_app_data(tls_.get(), this);
}

bool Stream::shake_hands() {
  if (!tls_ || records_) return true;
  ERR_clear_error();
  if (const int result = SSL_do_handshake(tls_.get()); result != 1) {
    throw_unless_starved(result);
    return false;
  }
  BATON_CHECK(SSL_CIPHER_get_id(SSL_get_current_cipher(tls_.get())) == TLS1_3_CK_AES_128_GCM_SHA256);
  // OpenSSL reads no further than it must, so any application data is still in the input.
  if (SSL_has_pending(tls_.get()) == 1) throw ConnectionError("TLS failed: more came with the end of the handshake");
  const bool is_server = SSL_is_server(tls_.get()) == 1;
  records_.emplace((is_server ? servers_secret_ : clients_secret_).value(),
                   (is_server ? clients_secret_ : servers_secret_).value());
  for (auto* secret : {&clients_secret_, &servers_secret_}) OPENSSL_cleanse((*secret)->data(), (*secret)->size());
  SSL_free_buffers(tls_.get());
  return true;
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

std::span<const std::byte> Stream::peek() {
  BorrowedBuffer& input = socket_.input();
  if (!tls_) return input.data();
  while (content_left_ == 0) {
    const std::span<std::byte> bytes = input.data();
    const std::optional<Records::Opened> record = records_.value().open(bytes);
    if (!record) return {};
    content_left_ = record->content.size();
    const size_t header = content_left_ == 0 ? record->size : record->content.data() - bytes.data();
    trailer_ = record->size - header - content_left_;
    input.consume(header);
  }
  return input.data().first(content_left_);
}

void Stream::consume(size_t count) {
  if (tls_) {
    BATON_CHECK(count <= content_left_);
    content_left_ -= count;
    if (content_left_ == 0) count += std::exchange(trailer_, 0);
  }
  socket_.input().consume(count);
}

size_t Stream::read(std::span<std::byte> into) {
  const std::span<const std::byte> bytes = peek();
  const size_t count = std::min(bytes.size(), into.size());
  std::copy_n(bytes.data(), count, into.data());
  consume(count);
  return count;
}

// A wake costs more than a packet does. The peer owes at least this much, since TLS only adds bytes.
void Stream::expect(size_t bytes) {
  constexpr size_t kMostToWaitFor = 256 * 1024;
  const size_t owed = bytes - std::min(bytes, socket_.input().data().size());
  socket_.wake_for(std::clamp<size_t>(owed, 1, kMostToWaitFor));
}

size_t Stream::write(Pieces pieces) {
  BorrowedBuffer& output = socket_.output();
  size_t size = 0;
  for (const std::span<const std::byte> piece : pieces) size += piece.size();
  if (size == 0 || output.room() < size + Records::kOverhead) return 0;
  if (tls_) {
    output.filled(records_.value().seal(pieces, output.space()));
    return size;
  }
  for (const std::span<const std::byte> piece : pieces) {
    std::copy_n(piece.data(), piece.size(), output.space().data());
    output.filled(piece.size());
  }
  return size;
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
