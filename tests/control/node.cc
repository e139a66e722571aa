// Pauses and kills a controller, and carries its messages.
#include "tests/control/node.h"

#include "tests/control/rig.h"

namespace baton::control {

Node::Node(Rig& rig, Options options)
    : rig(rig),
      name(options.name),
      store(rig.store.connect(*this)),
      controller(std::move(options), {*this, *store, *this, *this}) {}

Time Node::now() const {
  return rig.queue.now();
}

void Node::at(Time time, std::function<void()> task) {
  rig.queue.at(time, [this, task = std::move(task)] {
    if (!dead_) paused_ ? held_.push_back(task) : task();
  });
}

void Node::resume() {
  paused_ = false;
  for (const auto& task : std::exchange(held_, {})) task();
}

void Node::kill() {
  dead_ = true;
  for (auto& [host_name, host] : rig.hosts) {
    if (host.node == this) host.on_lost();
  }
}

void Node::wake_at(Time time) {
  at(time, [this, wake = ++wakes_] {
    if (wake == wakes_) controller.on_wake();
  });
}

void Node::send(SessionId session, cluster::ControllerMessage message) {
  if (message.has_position()) message.mutable_position()->set_signature(kSignature);
  rig.queue.at(now() + kTrip, [host = rig.sessions.at(session), session, message = std::move(message)] {
    if (host->session == session) host->on_message(message);
  });
}

void Node::hang_up(SessionId session) {
  rig.queue.at(now() + kTrip, [host = rig.sessions.at(session), session] {
    if (host->session == session) host->on_lost();
  });
}

void Node::gossip(const std::string& address, const cluster::Gossip& gossip) {
  if (gossip_is_lost) return;
  for (Node& node : rig.nodes) {
    if (node.name == address) node.at(now() + kTrip, [&node, gossip] { node.controller.on_gossip(gossip); });
  }
}

}  // namespace baton::control
