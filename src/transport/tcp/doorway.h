// Accepts connections, and holds each, at a bounded cost, until it has proved who it is and said Hello.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>

#include "base/lifetime.h"
#include "transport/tcp/connection.h"
#include "transport/tcp/options.h"
#include "transport/tcp/tls_context.h"

namespace baton::transport {

class Doorway {
 public:
  struct Handlers {
    // Why a Hello cannot be accepted, though its sender is who it says. Empty if it can.
    std::function<std::string(const peer::Hello&, const Stream&)> objection_to;
    // The handler sends the Welcome.
    std::function<void(const peer::Hello&, uint32_t version, std::unique_ptr<Stream>)> on_hello;
    std::function<void(const std::string& address, const std::string& why)> on_refused;
  };

  // Throws std::runtime_error if it cannot listen. `options` and `tls` must outlive it.
  Doorway(boost::asio::io_context& io, const TcpOptions& options, TlsContext& tls, Handlers handlers);

  uint16_t port() const { return acceptor_.local_endpoint().port(); }
  // Until this is called, connections wait in the kernel.
  void open() { wait_for_stranger(); }

 private:
  struct Stranger {
    std::string address;
    Time deadline;
    std::unique_ptr<Connection> connection;
  };
  // In order of arrival.
  using Number = uint64_t;

  void wait_for_stranger();
  void accept();
  void watch_deadlines();
  void on_frame(Number number, const peer::Frame& frame);
  std::string objection_to(const peer::Frame& frame, const Stream& stream) const;
  uint32_t best_version(const peer::Hello& hello) const;
  void refuse(Number number, const std::string& why, bool incompatible = false);
  void drop(Number number, const std::string& why);

  boost::asio::io_context& io_;
  const TcpOptions& options_;
  TlsContext& tls_;
  const Handlers handlers_;
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  boost::asio::steady_timer deadline_timer_;
  std::map<Number, Stranger> strangers_;
  Number last_number_ = 0;
  Lifetime lifetime_;
};

}  // namespace baton::transport
