// Which interface a host's migrations leave by, and the kernel's count of what it has sent.
#include "transport/tcp/wire/network_interface.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <boost/asio/ip/udp.hpp>

namespace baton::transport {
namespace {

using boost::asio::ip::make_address;
using boost::asio::ip::udp;

// Sends ten packets of a thousand bytes, and returns by how much the count has grown.
Bytes counted(NetworkInterface interface, const std::string& address) {
  boost::asio::io_context io;
  const udp::socket sink{io, udp::endpoint{udp::v4(), 0}};
  udp::socket socket{io};
  socket.connect({make_address(address), sink.local_endpoint().port()});
  interface.find_by(socket.native_handle());
  const Bytes before = interface.sent();
  for (int packet = 0; packet < 10; ++packet) socket.send(boost::asio::buffer(std::string(1000, 'x')));
  return interface.sent() - before;
}

TEST(NetworkInterface, IsTheOneThatIsNamedAndOtherwiseNeverTheLoopback) {
  EXPECT_GE(counted(NetworkInterface{"lo"}, "127.0.0.1"), Bytes{10'000});
  EXPECT_EQ(counted(NetworkInterface{""}, "127.0.0.1"), Bytes{});
}

// For a process in a network namespace of its own. Returns an exit status.
int count_on_a_veth() {
  const int status = std::system(  // NOLINT(cert-env33-c, concurrency-mt-unsafe)
      "ip link add near type veth peer name far && ip link set near up && ip link set far up && "
      "ip address add 192.0.2.1/24 dev near label near:1 && "
      "ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev near");
  const Bytes found = counted(NetworkInterface{""}, "192.0.2.2");
  const Bytes named = counted(NetworkInterface{"far"}, "192.0.2.2");
  std::cerr << "found " << found.count() << ", named " << named.count();
  return status == 0 && found >= Bytes{10'000} && found < Bytes{12'000} && named < Bytes{1'000} ? 0 : 1;
}

TEST(NetworkInterface, IsFoundByASocketsAddressEvenIfThatHasALabel) {
  // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe)
  if (std::system("unshare --net true") != 0) GTEST_SKIP() << "this user may not make network namespaces";
  EXPECT_EXIT(std::_Exit(::unshare(CLONE_NEWNET) == 0 ? count_on_a_veth() : 1), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace baton::transport
