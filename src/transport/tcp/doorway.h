// Accepts connections, and holds each, at a bounded cost, until it has proved who it is and said Hello.
// Anybody can cause a handshake, so all of that happens on a thread of its own, where it delays no paused VM.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <thread>

#include "base/lifetime.h"
#include "transport/tcp/connection.h"
#include "transport/tcp/options.h"
#include "transport/tcp/wire/tls_context.h"

namespace baton::transport {

class Doorway {
 public:
  // They are called on the thread that runs `home`.
  struct Handlers {
    // Why a Hello cannot be accepted, though its sender is who it says. Empty if it can.
    std::function<std::string(const peer::Hello&, const Stream&)> objection_to;
    // The handler sends the Welcome.
    std::function<void(const peer::Hello&, uint32_t version, std::unique_ptr<Stream>)> on_hello;
    std::function<void(const std::string& address, const std::string& why)> on_refused;
  };

  // Throws std::runtime_error if it cannot listen. `options` and `tls` must outlive it.
  Doorway(boost::asio::io_context& home, const TcpOptions& options, TlsContext& tls, Handlers handlers);
  ~Doorway() { io_.stop(); }

  uint16_t port() const { return port_; }
  // Until this is called, connections wait in the kernel.
  void open();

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
  void refuse(Number number, const std::string& why);
  void drop(Number number, const std::string& why);
  // At home.
  void let_in(const std::string& address, const peer::Hello& hello, std::unique_ptr<Stream> stream);

  boost::asio::io_context& home_;
  // News may come at any time, so its loop must not run out of work.
  const boost::asio::executor_work_guard<boost::asio::io_context::executor_type> awaited_{home_.get_executor()};
  boost::asio::io_context io_{1};
  const TcpOptions& options_;
  TlsContext& tls_;
  const Handlers handlers_;
  boost::asio::ip::tcp::acceptor acceptor_;
  const uint16_t port_ = acceptor_.local_endpoint().port();
  boost::asio::steady_timer retry_timer_;
  boost::asio::steady_timer deadline_timer_;
  std::map<Number, Stranger> strangers_;
  Number last_number_ = 0;
  Lifetime lifetime_;
  std::jthread thread_;
};

}  // namespace baton::transport
