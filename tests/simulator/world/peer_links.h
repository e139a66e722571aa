// One agent's Peers port, over the simulated network.
#pragma once

#include "baton/v1/api.pb.h"
#include "simulation/model/hypervisor.h"
#include "tests/simulator/world/log.h"
#include "tests/simulator/world/network.h"
#include "tests/simulator/world/witness.h"
#include "transport/peers.h"

namespace baton::simulator {

class PeerLinks final : public transport::Peers, public std::enable_shared_from_this<PeerLinks> {
 public:
  struct Surroundings {
    Network& network;
    Directory<PeerLinks>& directory;
    Log& log;
    Witnesses& witnesses;
    Node& node;
    model::Hypervisor& vms;
    v1::Protocol protocol;
  };

  explicit PeerLinks(Surroundings surroundings) : around_(surroundings) {}

  void listen(Listener& listener) override;
  LinkId dial(const HostName& peer, const std::string& address) override;
  void hang_up(LinkId link) override;
  void send(LinkId link, const peer::Frame& frame) override { send_on(link, 0, frame); }
  void send_twice(LinkId link, const peer::Frame& frame) override;
  void send_chunk(LinkId link, transport::Channel channel, peer::Frame frame) override;
  Bytes retransmitted(LinkId link) override { return ends_.contains(link) ? ends_.at(link).retransmitted : Bytes{}; }
  Bytes sent_by_interface() override { return around_.node.sent; }
  void admit(LinkId link, const VmName& vm, AttemptNumber attempt) override { admitted_[vm] = {link, attempt}; }
  void revoke(const VmName& vm) override { admitted_.erase(vm); }

  // Every link breaks, and both of its ends hear so.
  void reset();
  // On every link, that channel delivers nothing for so long.
  void stall(transport::Channel channel, Duration time);
  // The agent is dead. Its peers hear so if the machine still has power.
  void abandon();
  // If set, the next chunk that lands here is corrupted, and this is called.
  std::function<void()> on_corrupting;

 private:
  // How to reach one end of a link. The dialler's is filled in when the link is accepted.
  struct Handle {
    std::weak_ptr<PeerLinks> owner;
    LinkId link;
  };
  struct End {
    Node* far_node;
    std::shared_ptr<Handle> far;
    std::map<transport::Channel, std::shared_ptr<Network::Pipe>> pipes;
    uint32_t version = 0;
    Bytes retransmitted;

    bool up() const { return version != 0; }
  };
  struct Admission {
    LinkId link;
    AttemptNumber attempt;
    // See peer::Chunk.number.
    std::set<uint32_t> landed;
  };

  void accept(const Handle& dialler, Node& from, v1::Protocol theirs, Handle& accepted);
  void come_up(LinkId link, uint32_t version);
  void go_down(LinkId link, const std::string& why, transport::LinkFailure failure);
  void send_on(LinkId link, transport::Channel channel, const peer::Frame& frame);
  void receive(LinkId link, transport::Channel channel, peer::Frame frame, model::Payload payload);
  void land(LinkId link, peer::Frame& frame, model::Payload payload);
  Network::Pipe& pipe(End& end, transport::Channel channel);

  Surroundings around_;
  Listener* listener_ = nullptr;
  LinkId last_link_;
  std::map<LinkId, End> ends_;
  std::map<VmName, Admission> admitted_;
};

}  // namespace baton::simulator
