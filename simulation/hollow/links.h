// One hollow agent's links to its peers. Frames are real; a chunk's bytes are only the time that they would take.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "base/lifetime.h"
#include "simulation/hollow/cable.h"
#include "simulation/hollow/timeline.h"
#include "simulation/hollow/trunks.h"
#include "simulation/model/hypervisor.h"
#include "transport/peers.h"

namespace baton::hollow {

// How a host is plugged in. It outlasts any one agent.
struct Wiring {
  Cable link;
  Cable& uplink;
  // How many faults cut it off from everyone; and one entry for each that drops what it sends to one host.
  int cut_off = 0;
  std::multiset<std::string> cut_from;
};

// Control frames take no capacity and wait in no queue. A link that loses a parcel to a fault carries no more,
// and is left for the agents to find silent.
class Links final : public transport::Peers {
 public:
  struct Setup {
    const v1::HostSpec& spec;
    Wiring& wiring;
    Timeline::Lane& lane;
    Trunks& trunks;
    model::Hypervisor& hypervisor;
    uint64_t seed;
  };

  explicit Links(const Setup& setup) : setup_(setup), last_token_(setup.seed) {}
  // Peers hear of it, as they would from the kernel of a host whose agent died.
  ~Links() override;

  void listen(Listener& listener) override { listener_ = &listener; }
  LinkId dial(const HostName& peer, const std::string& address) override;
  void hang_up(LinkId link) override;
  void send(LinkId link, const peer::Frame& frame) override;
  void send_twice(LinkId link, const peer::Frame& frame) override;
  void send_chunk(LinkId link, transport::Channel channel, peer::Frame frame) override;
  void admit(LinkId link, const VmName& vm, AttemptNumber attempt) override { admitted_[vm] = {link, attempt}; }
  void revoke(const VmName& vm) override { admitted_.erase(vm); }

  void on_parcel(Parcel parcel);
  void on_trunk_broken(const std::string& address, const std::string& why);
  // Flips a bit of the next chunk of this VM's state that is sent or landed.
  void corrupt(const VmName& vm) { to_corrupt_ = vm; }

 private:
  struct Link {
    HostName peer;
    std::string address;
    // What both ends know it by.
    uint64_t token = 0;
    bool up = false;
    bool other_rack = false;
    bool severed = false;
    // Of the last parcel on a channel, so that none passes another.
    Time last_arrival;
  };

  LinkId add(Link link);
  void remove(LinkId id);
  void fail(LinkId id, const std::string& why, transport::LinkFailure failure = transport::LinkFailure::kBroken);
  void post(LinkId id, Parcel parcel);
  Parcel::Open greeting() const;
  void come_up(LinkId id, const Parcel::Open& theirs);
  Time arrival_of(const Parcel& parcel, Link& link);
  void deliver(LinkId id, const Parcel& parcel);
  void land(LinkId id, const Parcel& parcel);
  uint64_t damage_to(const peer::Frame& frame);

  const Setup setup_;
  Listener* listener_ = nullptr;
  std::map<LinkId, Link> links_;
  std::unordered_map<uint64_t, LinkId> by_token_;
  std::map<VmName, std::pair<LinkId, AttemptNumber>> admitted_;
  LinkId last_id_;
  uint64_t last_token_;
  VmName to_corrupt_;
  Lifetime lifetime_;
};

}  // namespace baton::hollow
