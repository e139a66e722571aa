// Accepts clients, and serves each one request at a time.
#include "simulation/vm/process/guest_socket.h"

#include <sys/socket.h>

#include <array>

namespace baton::sim {
namespace {

constexpr size_t kMostClients = 64;
constexpr size_t kLongestRequest = 256;

}  // namespace

void GuestSocket::watch(hypervisor::Poller& poller) const {
  if (clients_.size() < kMostClients) poller.watch(listener_.get());
  // A client that is owed an answer is watched only for hanging up.
  for (const Client& client : clients_) poller.watch(client.socket.get(), client.held ? 0 : POLLIN);
}

void GuestSocket::on_wake(const hypervisor::Poller& poller, uint64_t confirmed) {
  for (Client& client : clients_) {
    const bool alive = !poller.ready(client.socket.get()) || (!client.held && receive(client));
    if (!alive || !serve(client, confirmed)) client.socket = {};
  }
  std::erase_if(clients_, [](const Client& client) { return !client.socket; });
  if (!poller.ready(listener_.get())) return;
  Descriptor socket{::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
  if (socket) clients_.push_back({.socket = std::move(socket)});
}

bool GuestSocket::receive(Client& client) {
  std::array<char, kLongestRequest> buffer;
  const ssize_t length = ::recv(client.socket.get(), buffer.data(), buffer.size(), 0);
  if (length <= 0) return length < 0 && errno == EAGAIN;
  client.received.append(buffer.data(), length);
  return true;
}

bool GuestSocket::serve(Client& client, uint64_t confirmed) {
  while (!client.held || client.held->ticket <= confirmed) {
    if (client.held) {
      const std::string line = std::exchange(client.held, std::nullopt)->line + '\n';
      if (::send(client.socket.get(), line.data(), line.size(), MSG_NOSIGNAL) != std::ssize(line)) return false;
    }
    const size_t end = client.received.find('\n');
    if (end == std::string::npos) return client.received.size() < kLongestRequest;
    client.held = handler_(client.received.substr(0, end));
    client.received.erase(0, end + 1);
  }
  return true;
}

}  // namespace baton::sim
