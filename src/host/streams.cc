// Keeps the standby stream where the host's controller wants it, and swaps the two.
#include "host/streams.h"

namespace baton::host {
namespace {

// New standby streams are in no hurry, so they are opened over this many times the spread of calls after a loss.
constexpr int kSlowerThanCalls = 5;

}  // namespace

Streams::Streams(std::string host, Controllers& first, Controllers* second, Controllers::Listener& listener,
                 uint64_t seed)
    : host_(std::move(host)), listener_(listener), jitter_(seed), first_(*this, &first), second_(*this, second) {}

void Streams::Stream::on_controller_message(const cluster::ControllerMessage& message) {
  this == streams.in_use_ ? streams.listener_.on_controller_message(message) : streams.on_standby_message(message);
}

void Streams::Stream::on_controller_lost(const std::string& why) {
  this == streams.in_use_ ? streams.listener_.on_controller_lost(why) : streams.close_standby();
}

void Streams::connect(const std::string& address) {
  if (address == standby_address()) {
    std::swap(in_use_, standby_);
    return close_standby();
  }
  if (address == standby_->address) close_standby();
  in_use_->address = address;
  in_use_->port->connect(address, *in_use_);
}

void Streams::disconnect_both() {
  disconnect();
  close_standby();
}

void Streams::close_standby() {
  answered_ = false;
  if (!std::exchange(standby_->address, {}).empty()) standby_->port->disconnect();
}

void Streams::on_heartbeat(Time now, const cluster::ControllerHeartbeat& heartbeat) {
  if (!standby_->port) return;
  if (!answered_ && now > answer_due_) close_standby();
  if (!standby_->address.empty() && heartbeat.controller() != served_by_) introduce(heartbeat.controller());
  // A controller that has no room for more is not named, but keeps those that it has.
  if (heartbeat.standby().empty() || heartbeat.standby() == standby_->address) return void(dial_at_ = kNever);
  const Duration spread = from_ms(heartbeat.spread_ms());
  if (dial_at_ == kNever) dial_at_ = now + jitter_.below(kSlowerThanCalls * spread + 1ms);
  if (now < dial_at_) return;

  dial_at_ = kNever;
  close_standby();
  answer_due_ = now + from_ms(heartbeat.silence_ms()) + spread;
  standby_->address = heartbeat.standby();
  standby_->port->connect(standby_->address, *standby_);
  introduce(heartbeat.controller());
}

void Streams::introduce(const std::string& controller) {
  cluster::HostMessage message;
  message.mutable_standby()->set_host(host_);
  message.mutable_standby()->set_served_by(served_by_ = controller);
  standby_->port->send(std::move(message));
}

void Streams::on_standby_message(const cluster::ControllerMessage& message) {
  answered_ |= message.standing_by();
  if (!answered_ || !message.has_redirect()) return;
  cluster::ControllerMessage redirect;
  redirect.mutable_redirect()->set_address(standby_->address);
  listener_.on_controller_message(redirect);
}

}  // namespace baton::host
