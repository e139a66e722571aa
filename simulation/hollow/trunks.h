// Carries parcels between baton-hollow processes: one connection each way for a pair, however many links it bears.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "baton/hollow.pb.h"
#include "security/certificates.h"

namespace baton::hollow {

// It must outlive the running of `io`.
class Trunks {
 public:
  struct Handlers {
    std::function<void(Parcel)> on_parcel;
    // Parcels for this address may have been lost. The next one opens a new connection.
    std::function<void(const std::string& address, const std::string& why)> on_broken;
  };

  // Listens on IP:PORT, where port 0 picks a free one. Without certificates there is no TLS.
  Trunks(boost::asio::io_context& io, const std::string& listen,
         const std::optional<security::Certificates>& certificates, Handlers handlers);

  const std::string& address() const { return address_; }
  // Those that are sent in one turn of the loop are written together. One for this process is handed over at once.
  void send(const std::string& address, Parcel parcel);

 private:
  class Wire;

  struct Outbox {
    explicit Outbox(boost::asio::io_context& io) : filled(io) {}

    Parcels waiting;
    bool overflowed = false;
    // Cancelled to wake the writer.
    boost::asio::steady_timer filled;
  };

  boost::asio::awaitable<void> accept();
  boost::asio::awaitable<void> read_from(boost::asio::ip::tcp::socket socket);
  boost::asio::awaitable<void> write_to(std::string address, Outbox& outbox);

  boost::asio::io_context& io_;
  boost::asio::ssl::context tls_;
  const bool secure_;
  const Handlers handlers_;
  boost::asio::ip::tcp::acceptor acceptor_;
  std::string address_;
  std::map<std::string, Outbox> outboxes_;
};

}  // namespace baton::hollow
