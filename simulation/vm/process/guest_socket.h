// The socket on which outside clients talk to a guest, one line each way. docs/protocol.md lists the requests.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "hypervisor/ipc/poller.h"

namespace baton::sim {

class GuestSocket {
 public:
  struct Answer {
    std::string line;
    // It is held back until the journal has confirmed this ticket.
    uint64_t ticket = 0;
  };
  using Handler = std::function<Answer(const std::string& request)>;

  GuestSocket(Descriptor listener, Handler handler) : listener_(std::move(listener)), handler_(std::move(handler)) {}

  void watch(hypervisor::Poller& poller) const;
  // Takes requests, and sends the answers whose tickets are `confirmed`.
  void on_wake(const hypervisor::Poller& poller, uint64_t confirmed);

 private:
  struct Client {
    Descriptor socket;
    std::string received;
    std::optional<Answer> held;
  };

  // Each returns false if the client is to be dropped.
  static bool receive(Client& client);
  bool serve(Client& client, uint64_t confirmed);

  Descriptor listener_;
  Handler handler_;
  std::vector<Client> clients_;
};

}  // namespace baton::sim
