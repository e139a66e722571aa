// Keeps one stream for each host, within the descriptors that sessions leave over.
#include "control/hosts/standbys.h"

namespace baton::control {
namespace {

// Of Options::most_hosts. The rest is for hosts that call with no standby stream, and are in their handshakes.
constexpr size_t kAcceptedPercent = 85;
constexpr size_t kKeptPercent = 90;
// 1,500 a second take under half of the core thread.
constexpr size_t kCalledAtOnce = 30;
constexpr Duration kCallEvery = 20ms;

}  // namespace

Standbys::Standbys(Context& context, const Membership& membership)
    : context_(context), membership_(membership), alarm_(context.timers, [this] { call_some_over(); }) {}

bool Standbys::has_room(size_t sessions) const {
  return 100 * (sessions + size()) < kAcceptedPercent * context_.options.most_hosts;
}

void Standbys::make_room(size_t sessions) {
  while (!streams_.empty() && 100 * (sessions + size()) > kKeptPercent * context_.options.most_hosts) {
    close(streams_.rbegin()->first);
  }
}

void Standbys::on_standby(SessionId id, const cluster::Standby& standby, size_t sessions) {
  const bool is_new = !remove(id);
  if (const SessionId* earlier = find(by_host_, standby.host())) close(*earlier);
  if (!context_.fleet.host(standby.host()) || (is_new && !has_room(sessions))) return context_.network.hang_up(id);
  cluster::Standby& kept = streams_[id];
  kept.set_host(standby.host());
  if (membership_.colleagues().contains(standby.served_by())) kept.set_served_by(standby.served_by());
  by_host_[standby.host()] = id;
  if (!is_new) return;
  cluster::ControllerMessage answer;
  answer.set_standing_by(true);
  context_.network.send(id, std::move(answer));
}

bool Standbys::remove(SessionId id) {
  const auto stream = streams_.extract(id);
  if (stream) by_host_.erase(stream.mapped().host());
  return !stream.empty();
}

void Standbys::close(SessionId id) {
  remove(id);
  context_.network.hang_up(id);
}

void Standbys::on_controllers_changed() {
  Names lost = std::exchange(live_, {});
  for (const auto& [name, colleague] : membership_.colleagues()) {
    if (!colleague.live) continue;
    live_.insert(name);
    lost.erase(name);
  }
  if (lost.empty()) return;
  for (const auto& [id, standby] : streams_) {
    if (lost.contains(standby.served_by())) to_call_.push_back(id);
  }
  alarm_.ring_soon();
}

void Standbys::call_some_over() {
  cluster::ControllerMessage message;
  message.mutable_redirect()->set_address(context_.options.address);
  for (size_t called = 0; called < kCalledAtOnce && !to_call_.empty(); to_call_.pop_front()) {
    const cluster::Standby* standby = streams_.contains(to_call_.front()) ? &streams_.at(to_call_.front()) : nullptr;
    if (!standby || live_.contains(standby->served_by())) continue;
    context_.network.send(to_call_.front(), message);
    ++called;
  }
  if (!to_call_.empty()) alarm_.ring_within(kCallEvery);
}

}  // namespace baton::control
