// Dialling, frames and chunks between simulated hosts.
#include "tests/simulator/world/peer_links.h"

#include "base/check.h"
#include "hypervisor/peer_messages.h"

namespace baton::simulator {
namespace {

using transport::LinkFailure;

constexpr Duration kDialTimeout = 3s;

}  // namespace

void PeerLinks::listen(Listener& listener) {
  listener_ = &listener;
  around_.directory[around_.node.name].server = weak_from_this();
}

LinkId PeerLinks::dial(const HostName& /*peer*/, const std::string& address) {
  const Handle near{weak_from_this(), LinkId{++last_link_.value}};
  Listing<PeerLinks>& listing = around_.directory.at(address);
  End& end = ends_[near.link] = {.far_node = listing.node, .far = std::make_shared<Handle>()};
  pipe(end, 0).send([&listing, near, far = end.far, around = around_] {
    if (const auto server = listing.server.lock()) return server->accept(near, around.node, around.protocol, *far);
    around.network.pipe(*listing.node, around.node)->send([near] {
      if (const auto dialler = near.owner.lock())
        dialler->go_down(near.link, "connection refused", LinkFailure::kRefused);
    });
  });
  Executor& executor = around_.node.executor;
  executor.at(executor.now() + kDialTimeout, [near] {
    const auto self = near.owner.lock();
    if (!self || !self->ends_.contains(near.link) || self->ends_.at(near.link).up()) return;
    self->hang_up(near.link);
    self->listener_->on_link_down(near.link, "timed out", LinkFailure::kBroken);
  });
  return near.link;
}

void PeerLinks::hang_up(LinkId link) {
  auto closing = ends_.extract(link);
  if (!closing) return;
  End& end = closing.mapped();
  for (const auto& [channel, pipe] : end.pipes) pipe->lose_tail();
  if (!around_.node.powered) return;
  pipe(end, 0).send([far = end.far] {
    if (const auto peer = far->owner.lock()) peer->go_down(far->link, "closed by the peer", LinkFailure::kBroken);
  });
}

void PeerLinks::send_twice(LinkId link, const peer::Frame& frame) {
  const auto end = ends_.find(link);
  if (end == ends_.end()) return;
  // Every link has this channel from the start.
  pipe(end->second, 1);
  for (const auto& [channel, open] : end->second.pipes) send_on(link, channel, frame);
}

void PeerLinks::send_chunk(LinkId link, transport::Channel channel, peer::Frame frame) {
  BATON_CHECK(channel >= 1 && channel <= transport::kMaxChannels && frame.chunk().bytes() > 0);
  const auto end = ends_.find(link);
  if (end == ends_.end()) return;
  auto payload = is_padding(frame.chunk()) ? model::Payload{} : around_.vms.payload(VmName{frame.vm()}, frame.chunk());
  const Bytes size{frame.chunk().bytes()};
  end->second.retransmitted +=
      Bytes{static_cast<uint64_t>(size.real() * (around_.node.loss + end->second.far_node->loss))};
  if (frame.chunk().number() != 0 && end->second.version < transport::kRepeatsSince) {
    around_.log.violate("misuse", "{} sent a numbered chunk to a legacy peer", around_.node.name);
  }
  if (!is_padding(frame.chunk())) {
    around_.witnesses.tell(&Witness::on_state_sent, Place{HostName{around_.node.name}, VmName{frame.vm()}}, size);
  }
  pipe(end->second, channel)
      .send(size, [far = end->second.far, channel, frame = std::move(frame), payload = std::move(payload)]() mutable {
        if (const auto peer = far->owner.lock()) peer->receive(far->link, channel, frame, std::move(payload));
      });
}

void PeerLinks::reset() {
  while (!ends_.empty()) {
    const LinkId link = ends_.begin()->first;
    hang_up(link);
    around_.node.executor.at(around_.node.executor.now(), [weak = weak_from_this(), link] {
      if (const auto self = weak.lock()) self->listener_->on_link_down(link, "connection reset", LinkFailure::kBroken);
    });
  }
}

void PeerLinks::stall(transport::Channel channel, Duration time) {
  for (auto& [link, end] : ends_) pipe(end, channel).stall_until(around_.node.executor.now() + time);
}

void PeerLinks::abandon() {
  while (!ends_.empty()) hang_up(ends_.begin()->first);
}

void PeerLinks::accept(const Handle& dialler, Node& from, v1::Protocol theirs, Handle& accepted) {
  accepted = {weak_from_this(), LinkId{++last_link_.value}};
  End& end = ends_[accepted.link] = {.far_node = &from, .far = std::make_shared<Handle>(dialler)};
  const auto version = transport::newest_version(std::min(theirs, around_.protocol));
  pipe(end, 0).send([dialler, version] {
    if (const auto peer = dialler.owner.lock()) peer->come_up(dialler.link, version);
  });
  come_up(accepted.link, version);
}

void PeerLinks::come_up(LinkId link, uint32_t version) {
  const auto end = ends_.find(link);
  if (end == ends_.end()) return;
  end->second.version = version;
  listener_->on_link_up(link, HostName{end->second.far_node->name}, version);
}

void PeerLinks::go_down(LinkId link, const std::string& why, LinkFailure failure) {
  if (ends_.erase(link) > 0) listener_->on_link_down(link, why, failure);
}

void PeerLinks::send_on(LinkId link, transport::Channel channel, const peer::Frame& frame) {
  const auto end = ends_.find(link);
  if (end == ends_.end()) return;
  pipe(end->second, channel).send([far = end->second.far, channel, frame] {
    if (const auto peer = far->owner.lock()) peer->receive(far->link, channel, frame, {});
  });
}

void PeerLinks::receive(LinkId link, transport::Channel channel, peer::Frame frame, model::Payload payload) {
  const auto end = ends_.find(link);
  if (end == ends_.end() || !end->second.up()) return;
  if (frame.has_quieted()) around_.log.reach("chunk", "held back for a pause");
  around_.log.trace_message(end->second.far_node->name, around_.node.name, frame);
  // A connection goes both ways.
  pipe(end->second, channel);
  if (frame.has_chunk() && !is_padding(frame.chunk())) land(link, frame, std::move(payload));
  listener_->on_frame(link, channel, frame);
}

// As transport::Landing does.
void PeerLinks::land(LinkId link, peer::Frame& frame, model::Payload payload) {
  const auto admitted = admitted_.find(VmName{frame.vm()});
  Admission* admission = admitted == admitted_.end() ? nullptr : &admitted->second;
  const bool wanted = admission && admission->link == link && admission->attempt.is(frame.attempt());
  if (const uint32_t number = frame.chunk().number(); number != 0) {
    if (!wanted || !admission->landed.insert(number).second) {
      around_.log.reach("chunk", wanted ? "copy lost the race" : "copy came after the revoke");
      return make_padding(*frame.mutable_chunk());
    }
  }
  if (!wanted) return;
  if (on_corrupting) {
    payload.token = model::mix(payload.token, 1);
    std::exchange(on_corrupting, nullptr)();
  }
  around_.vms.land(admitted->first, frame.chunk(), payload);
}

Network::Pipe& PeerLinks::pipe(End& end, transport::Channel channel) {
  auto& pipe = end.pipes[channel];
  if (!pipe) pipe = around_.network.pipe(around_.node, *end.far_node);
  return *pipe;
}

}  // namespace baton::simulator
