// A member whose etcd gets stuck while it joins must start over.
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <fstream>
#include <list>

#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// An etcd that is joining asks every other member for its version, and waits for ever for the answer. One that is
// itself still starting takes the question and does not answer, so two joiners can wait for each other.
//
// This does on a stopped member's peer port what a starting etcd does: it shakes hands, and then says nothing.
class MutePeer {
 public:
  MutePeer(asio::io_context& io, const Cluster& cluster, size_t member)
      : acceptor_(io, {asio::ip::make_address(cluster.address(member).ip), cluster.address(member).peer_port}) {
    ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    tls_.use_certificate_chain_file(cluster.disk(member) / "etcd.pem");
    tls_.use_private_key_file(cluster.disk(member) / "etcd.pem", asio::ssl::context::pem);
    accept();
  }

  // Those who have already asked go on waiting.
  void stop_listening() { acceptor_.close(); }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error) return;
      callers_.emplace_back(std::move(socket), tls_).async_handshake(asio::ssl::stream_base::server, [](error_code) {});
      accept();
    });
  }

  asio::ssl::context tls_{asio::ssl::context::tls_server};
  tcp::acceptor acceptor_;
  std::list<asio::ssl::stream<tcp::socket>> callers_;
};

bool is_free(asio::io_context& io, const member::Address& address) try {
  const tcp::acceptor listener{io, {asio::ip::make_address(address.ip), address.peer_port}};
  return true;
} catch (const boost::system::system_error&) {
  return false;
}

TEST(Joiner, StartsOverIfItsEtcdHangs) {
  Cluster cluster{3};
  Client client{cluster.options()};
  ASSERT_TRUE(client.run_until([&] { return cluster.all_serve(); }, 100ms));
  cluster.kill(2);
  // The first etcd that it starts freezes at once.
  const std::string script = cluster.certificates() / "etcd";
  std::ofstream{script} << "#!/bin/sh\n[ $1 = --version ] && exec etcd $1\n[ -e $0.froze ] || { : >$0.froze; kill "
                           "-STOP $$; }\nexec /usr/bin/etcd \"$@\"\n";
  std::filesystem::permissions(script, std::filesystem::perms::owner_all);
  cluster.start(2, ("--etcd=" + script).c_str());
  ASSERT_TRUE(client.run_until([&] { return std::filesystem::exists(script + ".froze"); }));
  EXPECT_TRUE(client.run_until([&] { return cluster.all_serve(); }, 100ms));
}

TEST(Joiner, StartsOverIfItsEtcdWaitsForAnAnswerThatNeverComes) {
  Cluster cluster{5};
  Client client{cluster.options()};
  ASSERT_TRUE(client.run_until([&] { return cluster.all_serve(); }, 100ms));
  cluster.kill(0);
  cluster.kill(4);
  cluster.empty_disk(0);
  // An etcd that is killed may let go of its disk a moment before its ports.
  ASSERT_TRUE(client.run_until([&] { return is_free(client.io, cluster.address(4)); }));
  MutePeer mute{client.io, cluster, 4};
  cluster.start(0);
  ASSERT_TRUE(client.run_until([&] { return std::filesystem::exists(cluster.disk(0) / "live"); }));
  client.run_for(3s);
  EXPECT_FALSE(cluster.leads(0).has_value());
  mute.stop_listening();

  EXPECT_TRUE(client.run_until([&] { return cluster.leads(0).has_value(); }, 100ms));
}

}  // namespace
}  // namespace baton::store
