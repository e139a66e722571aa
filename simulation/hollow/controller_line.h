// A hollow agent's real stream to a controller, made to suffer its host's pauses and cuts.
#pragma once

#include <memory>
#include <optional>

#include "base/lifetime.h"
#include "host/ports.h"
#include "simulation/hollow/timeline.h"

namespace baton::hollow {

class ControllerLine final : public host::Controllers, private host::Controllers::Listener {
 public:
  // `cut_off` is how many faults hold the host's network.
  ControllerLine(std::unique_ptr<host::Controllers> stream, Timeline::Lane& lane, const int& cut_off)
      : stream_(std::move(stream)), lane_(lane), cut_off_(cut_off) {}

  void connect(const std::string& address, host::Controllers::Listener& listener) override {
    disconnect();
    listener_ = &listener;
    lifetime_.emplace();
    severed_ = false;
    if (carries()) stream_->connect(address, *this);
  }

  // During a cut the real stream is left open, so that the controller meets silence and not a goodbye.
  void disconnect() override {
    lifetime_.reset();
    if (cut_off_ == 0) stream_->disconnect();
  }

  void send(cluster::HostMessage message) override {
    if (carries()) stream_->send(std::move(message));
  }

 private:
  // A stream never skips a message, so one that has lost any carries no more.
  bool carries() {
    if (cut_off_ > 0) severed_ = true;
    return lifetime_ && !severed_;
  }

  void on_controller_message(const cluster::ControllerMessage& message) override {
    if (carries()) lane_.soon(lifetime_->guard([this, message] { listener_->on_controller_message(message); }));
  }

  void on_controller_lost(const std::string& why) override {
    if (carries()) lane_.soon(lifetime_->guard([this, why] { listener_->on_controller_lost(why); }));
  }

  const std::unique_ptr<host::Controllers> stream_;
  Timeline::Lane& lane_;
  const int& cut_off_;
  host::Controllers::Listener* listener_ = nullptr;
  bool severed_ = false;
  // Of the present stream.
  std::optional<Lifetime> lifetime_;
};

}  // namespace baton::hollow
