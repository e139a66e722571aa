// Keeps a table of the server's sockets, and goes through it once a second.
#include "control/server/access/connections.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <pthread.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/descriptor.h"
#include "base/log.h"

namespace baton::control {
namespace {

constexpr Duration kSweepEvery = 1s;
// A connection's certificate is first seen at its first call.
constexpr Duration kFirstCallWithin = 60s;
static_assert(kFirstCallWithin < security::Trust::kLongestUnchecked);
// Longer than a stranger has for its handshake. Those that have made no call by then count as one caller's.
constexpr Duration kUncountedFor = 15s;
// Each run of the command line is a connection, and scripts run many at once.
constexpr size_t kMostConnectionsOfACaller = 256;
// gRPC buffers a message whole before it looks at its size. This is eight of the largest.
constexpr Bytes kMostUndeliveredOfACaller = 64_MiB;
// A call that was refused lasts until its caller reads the refusal. This is twice what an operator may have under way.
constexpr size_t kMostOpenCallsOfACaller = 20'000;
// More than the headers, frames and acknowledgments that come with one message.
constexpr uint64_t kMessageOverhead = 1024;
// TLS and HTTP/2 add less than one byte in this many to a large one.
constexpr uint64_t kBytesForEachOfFraming = 100;

// The kernel never gives two sockets the same. 0 if the descriptor is not a socket's.
uint64_t cookie_of(int descriptor) {
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  return ::getsockopt(descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size) == 0 ? cookie : 0;
}

std::string peer_address(int descriptor) {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (::getpeername(descriptor, address, &size) != 0 ||
      ::getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                    NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "";
  }
  return std::string{absl::StripPrefix(host.data(), "::ffff:")} + ":" + port.data();
}

// From "ipv4:10.0.0.1:5000" or "ipv6:%5B::1%5D:5000".
std::string peer_address(const std::string& uri) {
  const std::string bare = absl::StrReplaceAll(uri.substr(uri.find(':') + 1), {{"%5B", ""}, {"%5D", ""}, {"%25", "%"}});
  return std::string{absl::StripPrefix(bare, "::ffff:")};
}

}  // namespace

// gRPC owns the descriptor, and may close it at any time, after which its number means another.
class Connections::Connection {
 public:
  Connection(int descriptor, std::string address)
      : address(std::move(address)), descriptor_(descriptor), cookie_(cookie_of(descriptor)) {}

  bool is_open() const { return cookie_of(descriptor_) == cookie_; }

  // A duplicate cannot change between the check and the shutdown.
  void shut_down() const {
    const Descriptor duplicate{::fcntl(descriptor_, F_DUPFD_CLOEXEC, 0)};
    if (duplicate && cookie_of(duplicate.get()) == cookie_) ::shutdown(duplicate.get(), SHUT_RDWR);
  }

  // What has arrived beyond the messages that gRPC has delivered. For the sweep's thread only.
  Bytes undelivered() {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (::getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
    const uint64_t received = info.tcpi_bytes_received;
    // Unused allowance for overhead is not saved up.
    explained_ = std::min(explained_ + delivered.exchange(0), received);
    return Bytes{received - explained_};
  }

  const std::string address;
  const Time accepted_at = Time::clock::now();
  // Guarded by the table's mutex. Null until the first call.
  std::shared_ptr<const security::PeerCertificate> certificate;
  // Since the last sweep.
  std::atomic<uint64_t> delivered = 0;
  std::atomic<size_t> open_calls = 0;

 private:
  const int descriptor_;
  const uint64_t cookie_;
  uint64_t explained_ = 0;
};

namespace {

// One caller's connections so far in a sweep. Those that have made no call count as one caller.
struct Totals {
  size_t connections = 0;
  size_t open_calls = 0;
  Bytes undelivered;
};

std::string reason_to_end(const Connections::Identified& each, const security::Trust& trust, Totals& totals) {
  const Bytes undelivered = each.connection->undelivered();
  if (totals.undelivered + undelivered > kMostUndeliveredOfACaller) return "it has too many unfinished messages";
  totals.undelivered += undelivered;
  const size_t open_calls = each.connection->open_calls;
  if (totals.open_calls + open_calls > kMostOpenCallsOfACaller) return "it has too many unfinished calls";
  totals.open_calls += open_calls;
  if (!each.certificate) {
    const Duration age = Time::clock::now() - each.connection->accepted_at;
    const bool too_many = age > kUncountedFor && ++totals.connections > kMostConnectionsOfACaller;
    return too_many || age > kFirstCallWithin ? "it has made no call" : "";
  }
  if (++totals.connections > kMostConnectionsOfACaller) return "its caller has too many newer connections";
  return trust.objection_to(*each.certificate);
}

}  // namespace

Connections::Connections(security::Trust& trust)
    : trust_(trust), thread_([this](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "baton-sweep");
        while (!stop.stop_requested()) {
          std::this_thread::sleep_for(kSweepEvery);
          trust_.refresh();
          sweep();
        }
      }) {}

void Connections::on_accepted(int descriptor) {
  const auto connection = std::make_shared<Connection>(descriptor, peer_address(descriptor));
  const std::scoped_lock lock{mutex_};
  // If the earlier one from that address is still open, nothing could end it later.
  if (const auto earlier = std::exchange(connections_[connection->address], connection)) earlier->shut_down();
}

Connections::Identified Connections::identify(const std::string& peer, std::string_view pem) {
  const std::string address = peer_address(peer);
  const std::scoped_lock lock{mutex_};
  const auto found = connections_.find(address);
  if (found == connections_.end()) return {nullptr, trust_.track(std::string{pem})};
  auto& certificate = found->second->certificate;
  if (!certificate || certificate->pem != pem) certificate = trust_.track(std::string{pem});
  return {found->second, certificate};
}

Connections::OpenCall Connections::open_call(const std::shared_ptr<Connection>& connection) {
  if (!connection) return nullptr;
  ++connection->open_calls;
  return {nullptr, [connection](void*) { --connection->open_calls; }};
}

void Connections::on_message(Connection* connection, Bytes size) {
  if (connection) connection->delivered += size.count() + size.count() / kBytesForEachOfFraming + kMessageOverhead;
}

Connections::Expiries Connections::expiries() const {
  const std::scoped_lock lock{mutex_};
  return expiries_;
}

void Connections::forget(const Connection& connection) {
  const std::scoped_lock lock{mutex_};
  const auto found = connections_.find(connection.address);
  if (found != connections_.end() && found->second.get() == &connection) connections_.erase(found);
}

void Connections::sweep() {
  std::vector<Identified> all;
  {
    const std::scoped_lock lock{mutex_};
    for (const auto& [address, connection] : connections_) all.push_back({connection, connection->certificate});
  }
  std::ranges::sort(all, std::greater{}, [](const Identified& each) { return each.connection->accepted_at; });

  std::unordered_map<std::string, Totals> totals;
  Expiries expiries;
  for (const Identified& each : all) {
    if (!each.connection->is_open()) {
      forget(*each.connection);
      continue;
    }
    const std::string caller = each.certificate ? to_string(each.certificate->identity) : "";
    if (const std::string why = reason_to_end(each, trust_, totals[caller]); !why.empty()) {
      log::info("ended a connection", {{"caller", caller}, {"from", each.connection->address}, {"why", why}});
      each.connection->shut_down();
    } else if (each.certificate) {
      auto& first = expiries.try_emplace(each.certificate->identity.role, *each.certificate).first->second;
      if (each.certificate->expires_at < first.expires_at) first = *each.certificate;
    }
  }
  const std::scoped_lock lock{mutex_};
  expiries_ = std::move(expiries);
}

}  // namespace baton::control
