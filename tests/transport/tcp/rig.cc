// Sets up the hosts of a test of links, and runs their loop.
#include "tests/transport/tcp/rig.h"

#include <boost/endian/conversion.hpp>
#include <random>

#include "security/authority.h"

namespace baton::transport {

std::shared_ptr<Memory> Memory::random(size_t pages) {
  auto memory = std::make_shared<Memory>(pages);
  std::minstd_rand generator;
  for (std::byte& byte : memory->bytes) byte = static_cast<std::byte>(generator() >> 8);
  return memory;
}

std::vector<std::span<std::byte>> Memory::locate(const peer::Chunk& chunk) {
  std::vector<std::span<std::byte>> parts;
  for (int i = 0; i + 1 < chunk.pages_size(); i += 2) {
    if ((chunk.pages(i) + chunk.pages(i + 1)) * kPageSize > bytes.size()) return {};
    parts.push_back(std::span{bytes}.subspan(chunk.pages(i) * kPageSize, chunk.pages(i + 1) * kPageSize));
  }
  return parts;
}

TestHost::TestHost(boost::asio::io_context& io, const TcpOptions& options)
    : name(options.name),
      peers(
          io, options, [this](const VmName&) { return memory; },
          [this](const std::string&, const std::string& why) { refusals.push_back(why); }) {
  peers.listen(*this);
}

RogueConnection::RogueConnection(uint16_t port, TlsSession tls)
    : stream_(Socket::connect({boost::asio::ip::address_v4::loopback(), port}, ""), std::move(tls)) {}

void RogueConnection::send_all_but(size_t late, std::string_view bytes, const std::function<void()>& meanwhile) {
  // The stream writes to a socket pair for a moment, to show what it would put on the wire.
  const int socket = stream_.socket().descriptor();
  std::array<int, 2> pair{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()), 0);
  const Descriptor in{pair[0]};
  const Descriptor out{pair[1]};
  const Descriptor real{::dup(socket)};
  ::dup2(in.get(), socket);
  ASSERT_EQ(write(bytes), bytes.size());
  stream_.socket().flush();
  ::dup2(real.get(), socket);

  std::string wire(2 * bytes.size(), '\0');
  const size_t early = static_cast<size_t>(::recv(out.get(), wire.data(), wire.size(), 0)) - late;
  ::send(socket, wire.data(), early, 0);
  meanwhile();
  ::send(socket, &wire[early], late, 0);
}

size_t RogueConnection::write(std::string_view bytes) {
  return stream_.write(std::array{std::as_bytes(std::span{bytes.substr(0, Stream::kLargestWrite)})});
}

void RogueConnection::step() try {
  if (!ended.empty()) return;
  if (reads) stream_.socket().receive();
  if (stream_.shake_hands()) {
    while (const size_t count = stream_.read(decoder_.space())) {
      if (auto frame = decoder_.filled(count)) frames.push_back(*frame);
    }
    if (!unsent_.empty()) unsent_.erase(0, write(unsent_));
  }
  stream_.socket().flush();
} catch (const ConnectionError& error) {
  ended = error.what();
}

std::filesystem::path Loopback::certify(security::Role role, const std::string& name, const std::string& authority) {
  security::issue_certificates(scratch_.path() / authority, role, {name});
  return security::directory_of(scratch_.path() / authority, {role, name});
}

TcpOptions Loopback::options_for(const std::string& name) {
  return {.name = HostName{name},
          .listen = "127.0.0.1:0",
          .certificates = certify(security::Role::kHost, name),
          .dial_timeout = 1min,
          .channel_timeout = 1min,
          .hello_timeout = 1min};
}

TestHost& Loopback::add_host(const TcpOptions& options) {
  return *hosts_.emplace_back(std::make_unique<TestHost>(io_, options));
}

RogueConnection& Loopback::add_rogue(const TestHost& target, const std::filesystem::path& certificates,
                                     int newest_tls) {
  const std::unique_ptr<SSL_CTX, security::Freer<SSL_CTX_free>> context{SSL_CTX_new(TLS_client_method())};
  SSL_CTX_set_max_proto_version(context.get(), newest_tls);
  if (!certificates.empty()) {
    SSL_CTX_use_certificate_file(context.get(), (certificates / security::kCertificateFile).c_str(), SSL_FILETYPE_PEM);
    SSL_CTX_use_PrivateKey_file(context.get(), (certificates / security::kKeyFile).c_str(), SSL_FILETYPE_PEM);
  }
  TlsSession tls{SSL_new(context.get())};
  SSL_set_connect_state(tls.get());
  return *rogues_.emplace_back(std::make_unique<RogueConnection>(target.peers.port(), std::move(tls)));
}

RogueConnection& Loopback::add_plain_rogue(const TestHost& target) {
  return *rogues_.emplace_back(std::make_unique<RogueConnection>(target.peers.port(), nullptr));
}

LinkId Loopback::link_up(TestHost& source, TestHost& destination) {
  const LinkId link = source.dial(destination);
  run_until([&] { return !source.ups.empty() && source.ups.back().link == link; });
  return link;
}

void Loopback::run_until(const std::function<bool()>& done) {
  const Time deadline = Time::clock::now() + 30s;
  while (!done()) {
    if (Time::clock::now() > deadline) throw std::runtime_error("what the test waited for never happened");
    for (const auto& rogue : rogues_) rogue->step();
    io_.run_one_for(1ms);
  }
}

peer::Frame hello(const std::string& source, const std::string& destination, Channel channel) {
  peer::Frame frame;
  frame.mutable_hello()->set_source(source);
  frame.mutable_hello()->set_destination(destination);
  frame.mutable_hello()->set_link(7);
  frame.mutable_hello()->set_channel(channel);
  frame.mutable_hello()->add_versions(2);
  return frame;
}

peer::Frame ping(uint64_t stamp) {
  peer::Frame frame;
  frame.mutable_ping()->set_stamp(stamp);
  return frame;
}

peer::Frame chunk(const std::vector<uint64_t>& runs, uint64_t attempt) {
  peer::Frame frame;
  frame.set_vm("vm");
  frame.set_attempt(attempt);
  frame.mutable_chunk()->mutable_pages()->Assign(runs.begin(), runs.end());
  uint64_t pages = 0;
  for (size_t i = 1; i < runs.size(); i += 2) pages += runs[i];
  frame.mutable_chunk()->set_bytes(pages * kPageSize);
  return frame;
}

std::string lengths(uint32_t header, uint32_t payload) {
  std::array<unsigned char, 8> bytes{};
  boost::endian::store_big_u32(bytes.data(), header);
  boost::endian::store_big_u32(bytes.data() + 4, payload);
  return {bytes.begin(), bytes.end()};
}

}  // namespace baton::transport
