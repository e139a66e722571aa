// Sends and receives batches of parcels, each behind its length.
#include "simulation/hollow/trunks.h"

#include <fmt/core.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/conversion.hpp>

#include "base/address.h"
#include "base/log.h"
#include "base/units.h"

namespace baton::hollow {
namespace {

namespace asio = boost::asio;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr size_t kLengthSize = 4;
constexpr int kMostWaiting = 100'000;
constexpr Bytes kLargestBatch = 256_MiB;

tcp::endpoint parse_endpoint(const std::string& address) {
  const auto [host, port] = split_address(address);
  if (port.empty()) throw std::runtime_error("'" + address + "' is not an address; write IP:PORT");
  return {asio::ip::make_address(host), static_cast<uint16_t>(std::stoi(port))};
}

}  // namespace

// One connection, with TLS or without. Its methods throw if it breaks.
class Trunks::Wire {
 public:
  Wire(tcp::socket socket, Trunks& trunks) : stream_(std::move(socket), trunks.tls_), secure_(trunks.secure_) {}

  awaitable<void> open(asio::ssl::stream_base::handshake_type side) {
    stream_.next_layer().set_option(tcp::no_delay{true});
    if (!secure_) co_return;
    co_await stream_.async_handshake(side, use_awaitable);
    const auto peer = security::identity_of(SSL_get0_peer_certificate(stream_.native_handle()));
    if (!peer || peer->role != security::Role::kHost) throw std::runtime_error("its certificate is not a host's");
  }

  awaitable<void> write(Parcels parcels) {
    buffer_.assign(kLengthSize, '\0');
    parcels.AppendToString(&buffer_);
    boost::endian::store_big_u32(length_field(), static_cast<uint32_t>(buffer_.size() - kLengthSize));
    if (secure_) {
      co_await asio::async_write(stream_, asio::buffer(buffer_), use_awaitable);
    } else {
      co_await asio::async_write(stream_.next_layer(), asio::buffer(buffer_), use_awaitable);
    }
  }

  awaitable<Parcels> read() {
    co_await fill(kLengthSize);
    const Bytes length{boost::endian::load_big_u32(length_field())};
    if (length > kLargestBatch) throw std::runtime_error("it sent an oversized batch");
    co_await fill(kLengthSize + length.count());
    Parcels parcels;
    if (!parcels.ParseFromArray(buffer_.data() + kLengthSize, static_cast<int>(length.count()))) {
      throw std::runtime_error("it sent a garbled batch");
    }
    buffer_.erase(0, kLengthSize + length.count());
    co_return parcels;
  }

 private:
  unsigned char* length_field() { return reinterpret_cast<unsigned char*>(buffer_.data()); }

  // Reads ahead, so that a backlog is worked off in few turns of the loop.
  awaitable<void> fill(size_t size) {
    while (buffer_.size() < size) {
      size_t count = 0;
      if (secure_) {
        count = co_await stream_.async_read_some(asio::buffer(scratch_), use_awaitable);
      } else {
        count = co_await stream_.next_layer().async_read_some(asio::buffer(scratch_), use_awaitable);
      }
      buffer_.append(scratch_.data(), count);
    }
  }

  asio::ssl::stream<tcp::socket> stream_;
  const bool secure_;
  std::string buffer_;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> scratch_{};
};

Trunks::Trunks(asio::io_context& io, const std::string& listen,
               const std::optional<security::Certificates>& certificates, Handlers handlers)
    : io_(io),
      tls_(asio::ssl::context::tlsv13),
      secure_(certificates.has_value()),
      handlers_(std::move(handlers)),
      acceptor_(io, parse_endpoint(listen)) {
  const tcp::endpoint bound = acceptor_.local_endpoint();
  address_ = fmt::format("{}:{}", bound.address().to_string(), bound.port());
  if (certificates) {
    tls_.add_certificate_authority(asio::buffer(certificates->authority));
    tls_.use_certificate_chain(asio::buffer(certificates->certificate));
    tls_.use_private_key(asio::buffer(certificates->key), asio::ssl::context::pem);
    tls_.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    SSL_CTX_set_num_tickets(tls_.native_handle(), 0);
  }
  asio::co_spawn(io_, accept(), asio::detached);
}

void Trunks::send(const std::string& address, Parcel parcel) {
  if (address == address_) return handlers_.on_parcel(std::move(parcel));
  const auto [entry, is_new] = outboxes_.try_emplace(address, io_);
  Outbox& outbox = entry->second;
  if (is_new) asio::co_spawn(io_, write_to(address, outbox), asio::detached);
  if (outbox.waiting.parcels_size() >= kMostWaiting) outbox.overflowed = true;
  if (outbox.overflowed) return;
  *outbox.waiting.add_parcels() = std::move(parcel);
  outbox.filled.cancel();
}

awaitable<void> Trunks::accept() {
  for (;;) {
    auto [error, socket] = co_await acceptor_.async_accept(asio::as_tuple(use_awaitable));
    if (!error) {
      asio::co_spawn(io_, read_from(std::move(socket)), asio::detached);
      continue;
    }
    log::warning("cannot accept a trunk", {{"why", error.message()}});
    asio::steady_timer backoff{io_, 100ms};
    co_await backoff.async_wait(use_awaitable);
  }
}

awaitable<void> Trunks::read_from(tcp::socket socket) {
  try {
    Wire wire{std::move(socket), *this};
    co_await wire.open(asio::ssl::stream_base::server);
    for (;;) {
      Parcels batch = co_await wire.read();
      for (Parcel& parcel : *batch.mutable_parcels()) handlers_.on_parcel(std::move(parcel));
    }
  } catch (const std::exception& error) {
    log::info("an incoming trunk closed", {{"why", error.what()}});
  }
}

awaitable<void> Trunks::write_to(std::string address, Outbox& outbox) {
  // Even a bad address must not be reported from inside send().
  co_await asio::post(io_, use_awaitable);
  std::string why = "the other process is not keeping up";
  try {
    tcp::socket socket{io_};
    co_await socket.async_connect(parse_endpoint(address), use_awaitable);
    Wire wire{std::move(socket), *this};
    co_await wire.open(asio::ssl::stream_base::client);
    while (!outbox.overflowed) {
      if (outbox.waiting.parcels().empty()) {
        outbox.filled.expires_at(kNever);
        co_await outbox.filled.async_wait(asio::as_tuple(use_awaitable));
      }
      Parcels batch = std::exchange(outbox.waiting, {});
      co_await wire.write(std::move(batch));
    }
  } catch (const std::exception& error) {
    why = error.what();
  }
  outboxes_.erase(address);
  handlers_.on_broken(address, why);
}

}  // namespace baton::hollow
