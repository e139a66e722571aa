// Hosts on loopback that share one loop, and a peer that breaks the rules.
#pragma once

#include <gmock/gmock.h>

#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "security/identity.h"
#include "tests/support/scratch.h"
#include "transport/tcp/tcp_peers.h"

namespace baton::transport {

inline constexpr size_t kPageSize = 4096;

// A VM with memory and no devices.
struct Memory final : hypervisor::SharedState {
  explicit Memory(size_t pages) : bytes(pages * kPageSize) {}
  static std::shared_ptr<Memory> random(size_t pages);

  std::vector<std::span<std::byte>> locate(const peer::Chunk& chunk) override;
  void before_landing(const peer::Chunk& /*chunk*/) override { ++begun; }
  void after_landing(const peer::Chunk& /*chunk*/) override { ++landed; }

  std::vector<std::byte> bytes;
  std::atomic<int> begun = 0;
  std::atomic<int> landed = 0;
};

// A TcpPeers, and all that it has reported.
struct TestHost final : Peers::Listener {
  struct Up {
    LinkId link;
    HostName peer;
    uint32_t version;
  };
  struct Down {
    LinkId link;
    std::string why;
    LinkFailure failure;
  };
  struct Arrival {
    Channel channel;
    peer::Frame frame;
  };

  TestHost(boost::asio::io_context& io, const TcpOptions& options);

  void on_link_up(LinkId link, const HostName& peer, uint32_t version) override {
    ups.push_back({link, peer, version});
  }
  void on_link_down(LinkId link, const std::string& why, LinkFailure failure) override {
    downs.push_back({link, why, failure});
  }
  void on_frame(LinkId /*link*/, Channel channel, const peer::Frame& frame) override {
    frames.push_back({channel, frame});
  }

  std::string address() const { return "127.0.0.1:" + std::to_string(peers.port()); }
  LinkId dial(const TestHost& other) { return peers.dial(other.name, other.address()); }

  HostName name;
  // The state of whichever VM is asked for.
  std::shared_ptr<Memory> memory;
  std::vector<Up> ups;
  std::vector<Down> downs;
  std::vector<Arrival> frames;
  std::vector<std::string> refusals;
  TcpPeers peers;
};

// One connection that sends whatever bytes a test likes. It shows any certificate, or none, and checks none.
class RogueConnection {
 public:
  RogueConnection(uint16_t port, TlsSession tls);

  void send(std::string_view bytes) { unsent_ += bytes; }
  void send(const peer::Frame& frame) { append_header(frame, unsent_); }
  // The last `late` bytes on the wire are sent only after `meanwhile`, even if they are part of a TLS record.
  void send_all_but(size_t late, std::string_view bytes, const std::function<void()>& meanwhile);
  void step();

  bool reads = true;
  std::vector<peer::Frame> frames;
  // Why it ended, once it has.
  std::string ended;

 private:
  size_t write(std::string_view bytes);

  Stream stream_;
  HeaderDecoder decoder_{kLargestHeader};
  std::string unsent_;
};

class Loopback : public ::testing::Test {
 protected:
  // Issues a certificate, and returns its directory.
  std::filesystem::path certify(security::Role role, const std::string& name, const std::string& authority = "ours");
  TcpOptions options_for(const std::string& name);
  TestHost& add_host(const TcpOptions& options);
  TestHost& add_host(const std::string& name) { return add_host(options_for(name)); }
  // Without a directory it shows no certificate.
  RogueConnection& add_rogue(const TestHost& target, const std::filesystem::path& certificates = {},
                             int newest_tls = TLS1_3_VERSION);
  RogueConnection& add_plain_rogue(const TestHost& target);
  // Dials, and waits until both ends know it. Returns the source's name for the link.
  LinkId link_up(TestHost& source, TestHost& destination);

  // Throws if that takes half a minute.
  void run_until(const std::function<bool()>& done);

  boost::asio::io_context io_{1};

 private:
  testing::Scratch scratch_;
  std::vector<std::unique_ptr<TestHost>> hosts_;
  std::vector<std::unique_ptr<RogueConnection>> rogues_;
};

peer::Frame hello(const std::string& source, const std::string& destination, Channel channel = 0);
peer::Frame ping(uint64_t stamp);
// Of VM "vm". `runs` are pairs of first page and number of pages.
peer::Frame chunk(const std::vector<uint64_t>& runs, uint64_t attempt = 1);
// The eight bytes that begin a frame.
std::string lengths(uint32_t header, uint32_t payload);

}  // namespace baton::transport
