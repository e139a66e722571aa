// On a starved machine, a TLS handshake takes longer than a member waits for the answer to a question.
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <span>

#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// Takes each connection at once, as the kernel would, and passes on nothing of it for the first two seconds.
class SlowRelay {
 public:
  // It listens this far above the port that it stands for.
  static constexpr uint16_t kPortsAbove = 200;

  SlowRelay(asio::io_context& io, const std::string& ip, uint16_t port)
      : server_(asio::ip::make_address(ip), port),
        acceptor_(io, {server_.address(), static_cast<uint16_t>(port + kPortsAbove)}) {
    accept();
  }

 private:
  struct End {
    tcp::socket socket;
    std::array<char, 4096> received{};
  };
  struct Connection {
    End caller;
    End server;
    asio::steady_timer delay;
  };

  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket caller) {
      if (error) return;
      const auto io = acceptor_.get_executor();
      connections_.push_back({{std::move(caller)}, {tcp::socket{io}}, asio::steady_timer{io, 2s}});
      connections_.back().delay.async_wait([this, &connection = connections_.back()](error_code) { open(connection); });
      accept();
    });
  }

  void open(Connection& connection) {
    connection.server.socket.async_connect(server_, [&connection](error_code) {
      pass_on(connection.caller, connection.server);
      pass_on(connection.server, connection.caller);
    });
  }

  static void pass_on(End& from, End& to) {
    from.socket.async_read_some(asio::buffer(from.received), [&from, &to](error_code error, size_t size) {
      if (!error) asio::write(to.socket, asio::buffer(from.received, size), error);
      error ? to.socket.close() : pass_on(from, to);
    });
  }

  const tcp::endpoint server_;
  tcp::acceptor acceptor_;
  std::list<Connection> connections_;
};

TEST(Joiner, JoinsThoughEveryHandshakeWithTheOthersTakesSeconds) {
  Cluster cluster{3};
  Client client{cluster.options()};
  ASSERT_TRUE(client.run_until([&] { return cluster.all_serve(); }, 100ms));
  cluster.kill(2);

  std::vector members = {cluster.address(0), cluster.address(1), cluster.address(2)};
  std::list<SlowRelay> relays;
  for (member::Address& other : std::span{members}.first(2)) {
    relays.emplace_back(client.io, other.ip, other.client_port);
    relays.emplace_back(client.io, other.ip, other.peer_port + 1);
    other.client_port += SlowRelay::kPortsAbove;
    other.peer_port += SlowRelay::kPortsAbove;
  }
  cluster.start(2, members);
  EXPECT_TRUE(client.run_until([&] { return cluster.all_serve(); }, 100ms));
}

}  // namespace
}  // namespace baton::store
