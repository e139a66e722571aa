// A benchmark, and not a test: what one link costs on loopback, with no VM or agent in the way.
#include <fmt/format.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <thread>

#include "security/authority.h"
#include "tests/support/scratch.h"
#include "transport/tcp/tcp_peers.h"

namespace baton::transport {
namespace {

constexpr Bytes kPage = 4_KiB;
constexpr Bytes kMemory = 1_GiB;
constexpr size_t kPings = 5000;
constexpr int kChunksInFlightOnAChannel = 3;

struct Plan {
  Channel channels = 8;
  uint64_t chunk_kib = 1024;
  // Pages lie together in runs of this many.
  uint64_t run_pages = 256;
  uint64_t gib = 8;
  std::vector<std::string> congestion_control = TcpOptions{}.congestion_control;
};

class Memory final : public hypervisor::SharedState {
 public:
  Memory() {
    ::madvise(bytes_.get(), kMemory.count(), MADV_HUGEPAGE);
    std::fill_n(bytes_.get(), kMemory.count(), std::byte{1});
  }

  std::vector<std::span<std::byte>> locate(const peer::Chunk& chunk) override {
    std::vector<std::span<std::byte>> parts;
    for (int i = 0; i < chunk.pages_size(); i += 2) {
      parts.emplace_back(bytes_.get() + (kPage * chunk.pages(i)).count(), (kPage * chunk.pages(i + 1)).count());
    }
    return parts;
  }
  void before_landing(const peer::Chunk& /*chunk*/) override {}
  void after_landing(const peer::Chunk& /*chunk*/) override {}

 private:
  std::unique_ptr<std::byte, security::Freer<std::free>> bytes_{
      static_cast<std::byte*>(std::aligned_alloc((2_MiB).count(), kMemory.count()))};
};

class End : public Peers::Listener {
 public:
  End(const std::string& name, const std::filesystem::path& authority, const Plan& plan)
      : peers(
            io, options(name, authority, plan), [this](const VmName&) { return memory_; }, [](auto&&...) {}) {
    peers.listen(*this);
  }

  void on_link_down(LinkId /*link*/, const std::string& why, LinkFailure /*failure*/) override {
    throw std::runtime_error(why);
  }

  boost::asio::io_context io{1};
  TcpPeers peers;

 private:
  static TcpOptions options(const std::string& name, const std::filesystem::path& authority, const Plan& plan) {
    security::issue_certificates(authority, security::Role::kHost, {name});
    return {.name = HostName{name},
            .listen = "127.0.0.1:0",
            .certificates = security::directory_of(authority, {security::Role::kHost, name}),
            .congestion_control = plan.congestion_control};
  }

  const std::shared_ptr<Memory> memory_ = std::make_shared<Memory>();
};

struct Destination final : End {
  using End::End;

  void on_link_up(LinkId link, const HostName& /*peer*/, uint32_t /*version*/) override {
    peers.admit(link, VmName{"vm"}, AttemptNumber{});
  }
  void on_frame(LinkId link, Channel channel, const peer::Frame& /*frame*/) override {
    peer::Frame reply;
    reply.mutable_received()->set_channel(channel);
    peers.send(link, reply);
  }
};

// Pings the idle link, and then keeps every channel full.
class Source final : public End {
 public:
  Source(const std::filesystem::path& authority, const Plan& plan) : End("source", authority, plan), plan_(plan) {}

  void on_link_up(LinkId link, const HostName& /*peer*/, uint32_t /*version*/) override { ping(link); }

  void on_frame(LinkId link, Channel /*channel*/, const peer::Frame& frame) override {
    if (io.stopped()) return;
    if (frame.received().channel() == 0) return on_pong(link);
    landed_ += 1_KiB * plan_.chunk_kib;
    if (landed_ < 1_GiB * plan_.gib) return send_chunk(link, frame.received().channel());
    std::ranges::sort(round_trips_);
    const double gib = landed_.real() / (1_GiB).real();
    fmt::print("{:.2f} GiB/s, {:.3f} CPU s a GiB, idle round trip {} us\n",
               gib / to_seconds(Time::clock::now() - began_),
               static_cast<double>(std::clock() - cpu_before_) / CLOCKS_PER_SEC / gib, to_us(round_trips_[kPings / 2]));
    io.stop();
  }

 private:
  void ping(LinkId link) {
    peer::Frame frame;
    frame.mutable_ping();
    began_ = Time::clock::now();
    peers.send(link, frame);
  }

  void on_pong(LinkId link) {
    round_trips_.push_back(Time::clock::now() - began_);
    if (round_trips_.size() < kPings) return ping(link);
    began_ = Time::clock::now();
    cpu_before_ = std::clock();
    for (Channel i = 0; i < plan_.channels * kChunksInFlightOnAChannel; ++i) send_chunk(link, 1 + i % plan_.channels);
  }

  void send_chunk(LinkId link, Channel channel) {
    peer::Frame frame;
    frame.set_vm("vm");
    peer::Chunk& chunk = *frame.mutable_chunk();
    while (Bytes{chunk.bytes()} < 1_KiB * plan_.chunk_kib) {
      chunk.add_pages(next_page_);
      chunk.add_pages(plan_.run_pages);
      chunk.set_bytes(chunk.bytes() + (kPage * plan_.run_pages).count());
      next_page_ = (next_page_ + plan_.run_pages) % (kMemory.count() / kPage.count());
    }
    peers.send_chunk(link, channel, std::move(frame));
  }

  const Plan plan_;
  std::vector<Duration> round_trips_;
  Time began_;
  std::clock_t cpu_before_ = 0;
  uint64_t next_page_ = 0;
  Bytes landed_;
};

}  // namespace
}  // namespace baton::transport

int main(int argc, char** argv) {
  using namespace baton;
  transport::Plan plan;
  CLI::App app{"Measures one TLS link on loopback. CPU counts both ends."};
  app.add_option("--channels", plan.channels)->check(CLI::Range(1U, transport::kMaxChannels));
  app.add_option("--chunk-kib", plan.chunk_kib)->check(CLI::IsMember({16, 64, 256, 1024, 4096}));
  app.add_option("--run-pages", plan.run_pages)->check(CLI::IsMember({1, 4, 16, 64, 256}));
  app.add_option("--gib", plan.gib);
  app.add_option("--congestion-control", plan.congestion_control);
  CLI11_PARSE(app, argc, argv);
  plan.run_pages = std::min(plan.run_pages, plan.chunk_kib / 4);

  const testing::Scratch authority;
  transport::Destination destination{"destination", authority.path(), plan};
  transport::Source source{authority.path(), plan};
  source.peers.dial(HostName{"destination"}, fmt::format("127.0.0.1:{}", destination.peers.port()));
  const std::jthread thread{[&] { destination.io.run(); }};
  source.io.run();
  destination.io.stop();
}
