// Lets connections in no faster than gRPC's threads get through their TLS handshakes.
//
// Left to itself, gRPC begins a handshake with everyone at once. In a crowd, each then takes so long that its caller
// has given up, and the streams that are open, the store's among them, starve meanwhile.
//
// Agents say what they are in their first packet. In a crowd, every second turn goes to a caller that does not, so API
// clients and other controllers need not wait behind the whole fleet.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <functional>
#include <thread>

#include "base/descriptor.h"
#include "base/units.h"

namespace baton::control {

class Turnstile {
 public:
  struct Server {
    // Takes over a connected socket.
    std::function<void(Descriptor)> admit;
    // Returns once the server has worked off most of what it was given.
    std::function<void()> catch_up;
  };

  static constexpr size_t kAdmittedAtOnce = 12;

  // Throws std::runtime_error if it cannot listen on HOST:PORT. Callers wait until `open`.
  explicit Turnstile(const std::string& address);

  uint16_t port() const { return acceptor_.local_endpoint().port(); }
  // The server is called on a thread of the turnstile's own.
  void open(Server server);
  // While it is shut, callers are turned away at once, so that they try another controller. From any thread.
  void set_shut(bool shut) { shut_ = shut; }
  // Whether a caller has waited long in the line since this was last asked. From any thread.
  bool take_held_back() { return held_back_.exchange(false); }

 private:
  enum class Kind : uint8_t { kYetToSpeak, kAgent, kOther };
  struct Caller {
    Descriptor connection;
    Time arrived;
    Kind kind = Kind::kYetToSpeak;
  };

  void take_arrivals();
  void classify_callers();
  Descriptor next_but_for_agents();
  Descriptor next_in_line();

  boost::asio::io_context io_;
  boost::asio::ip::tcp::acceptor acceptor_{io_};
  // Newest last.
  std::deque<Caller> waiting_;
  std::atomic<bool> shut_ = false;
  std::atomic<bool> held_back_ = false;
  std::jthread thread_;
};

}  // namespace baton::control
