// An agent's stream to its controller, and the standby stream that it keeps to the next.
//
// When a controller is lost, thousands of hosts need another at once, and their TLS handshakes would take the survivors
// many seconds. On a standby stream that was paid for beforehand, so only the Hello is left.
#pragma once

#include <array>

#include "base/jitter.h"
#include "host/ports.h"

namespace baton::host {

class Streams {
 public:
  // The two ports take turns as the standby. With no `second` there is none.
  // The listener hears the stream that is in use. Of the other it hears only a Redirect, to that one's address.
  Streams(std::string host, Controllers& first, Controllers* second, Controllers::Listener& listener, uint64_t seed);

  // Takes over the standby stream, if that leads there.
  void connect(const std::string& address);
  void send(cluster::HostMessage message) { in_use_->port->send(std::move(message)); }
  // Leaves the standby stream open.
  void disconnect() { in_use_->port->disconnect(); }
  void disconnect_both();

  // Opens or moves the standby stream as the heartbeat says, though seldom at once.
  void on_heartbeat(Time now, const cluster::ControllerHeartbeat& heartbeat);
  // Of the stream in use.
  const std::string& address() const { return in_use_->address; }
  // Empty unless a controller is standing by.
  std::string standby_address() const { return answered_ ? standby_->address : ""; }

 private:
  struct Stream final : Controllers::Listener {
    Stream(Streams& streams, Controllers* port) : streams(streams), port(port) {}
    void on_controller_message(const cluster::ControllerMessage& message) override;
    void on_controller_lost(const std::string& why) override;

    Streams& streams;
    Controllers* const port;
    // Empty for a standby stream that is closed.
    std::string address;
  };

  void on_standby_message(const cluster::ControllerMessage& message);
  void introduce(const std::string& controller);
  void close_standby();

  const std::string host_;
  Controllers::Listener& listener_;
  Jitter jitter_;
  Stream first_;
  Stream second_;
  Stream* in_use_ = &first_;
  Stream* standby_ = &second_;
  bool answered_ = false;
  Time answer_due_;
  // As the standby's controller was last told.
  std::string served_by_;
  // While the standby stream is not where it should be.
  Time dial_at_ = kNever;
};

}  // namespace baton::host
