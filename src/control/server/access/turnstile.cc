// Keeps a bounded line of callers, and picks the next who is still there.
#include "control/server/access/turnstile.h"

#include <fmt/core.h>
#include <poll.h>

#include "base/address.h"
#include "base/agent_protocol.h"

namespace baton::control {
namespace {

using boost::asio::ip::tcp;

constexpr size_t kMostWaiting = 2048;
constexpr Duration kLongWait = 1s;
constexpr Duration kIdleWait = 100ms;
constexpr Duration kHeldBack = 200ms;

bool happens(int descriptor, short events, Duration within) {
  pollfd watch{.fd = descriptor, .events = events};
  return ::poll(&watch, 1, static_cast<int>(to_ms(within))) > 0;
}

bool has_left(const Descriptor& connection) {
  return happens(connection.get(), POLLRDHUP, 0ms);
}

// The last few are kept for reaching the store and the other controllers. The kernel gives out the lowest free one.
int highest_descriptor() {
  const int limit = ::getdtablesize();
  return limit - std::min(limit / 8, 200);
}

}  // namespace

Turnstile::Turnstile(const std::string& address) try {
  const auto [host, port] = split_address(address);
  const tcp::endpoint endpoint = *tcp::resolver{io_}.resolve(host, port, tcp::resolver::passive).begin();
  acceptor_ = tcp::acceptor{io_, endpoint};
  acceptor_.non_blocking(true);
  // Accepted sockets inherit it.
  acceptor_.set_option(tcp::no_delay{true});
} catch (const boost::system::system_error& error) {
  throw std::runtime_error(
      fmt::format("cannot listen on {} ({}): is the port in use?", address, error.code().message()));
}

void Turnstile::open(Server server) {
  thread_ = std::jthread{[this, server = std::move(server)](const std::stop_token& stop) {
    for (size_t admitted = 0; !stop.stop_requested();) {
      take_arrivals();
      if (shut_) waiting_.clear();
      if (!waiting_.empty() && Time::clock::now() > waiting_.front().arrived + kHeldBack) held_back_ = true;
      if (admitted % kAdmittedAtOnce == 0 && waiting_.size() > kAdmittedAtOnce) classify_callers();
      Descriptor connection = admitted % 2 == 0 ? next_but_for_agents() : Descriptor{};
      if (!connection) connection = next_in_line();
      if (!connection) continue;
      server.admit(std::move(connection));
      if (++admitted % kAdmittedAtOnce == 0) server.catch_up();
    }
  }};
}

void Turnstile::take_arrivals() {
  if (!happens(acceptor_.native_handle(), POLLIN, waiting_.empty() ? kIdleWait : 0ms)) return;
  for (size_t taken = 0; taken < kMostWaiting; ++taken) {
    Descriptor connection{::accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (!connection) {
      if (errno == EMFILE && waiting_.empty()) std::this_thread::sleep_for(kIdleWait);
      return;
    }
    if (connection.get() >= highest_descriptor()) continue;
    if (waiting_.size() == kMostWaiting) waiting_.pop_front();
    waiting_.push_back({std::move(connection), Time::clock::now()});
  }
}

void Turnstile::classify_callers() {
  std::array<char, 4096> hello{};
  for (Caller& caller : waiting_) {
    if (caller.kind != Kind::kYetToSpeak) continue;
    const ssize_t size = ::recv(caller.connection.get(), hello.data(), hello.size(), MSG_PEEK);
    if (size <= 0) continue;
    const bool is_agent = std::string_view(hello.data(), size).find(kAgentProtocol) != std::string_view::npos;
    caller.kind = is_agent ? Kind::kAgent : Kind::kOther;
  }
}

// The newest, since agents of another make may be a crowd that does not say so.
Descriptor Turnstile::next_but_for_agents() {
  for (size_t place = waiting_.size(); place-- > 0;) {
    if (waiting_[place].kind != Kind::kOther) continue;
    Descriptor connection = std::move(waiting_[place].connection);
    waiting_.erase(waiting_.begin() + static_cast<ptrdiff_t>(place));
    if (!has_left(connection)) return connection;
  }
  return {};
}

// In order of arrival, unless the line is long: then everyone would wait until they were just about to give up.
Descriptor Turnstile::next_in_line() {
  while (!waiting_.empty()) {
    const bool long_line = Time::clock::now() > waiting_.front().arrived + kLongWait;
    // One who has left must not make the line look long.
    const bool newest_first = long_line && !has_left(waiting_.front().connection);
    Descriptor connection = std::move((newest_first ? waiting_.back() : waiting_.front()).connection);
    newest_first ? waiting_.pop_back() : waiting_.pop_front();
    if (!has_left(connection)) return connection;
  }
  return {};
}

}  // namespace baton::control
