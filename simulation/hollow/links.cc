// Turns frames into parcels, and works out when each arrives.
#include "simulation/hollow/links.h"

#include <algorithm>

#include "hypervisor/peer_messages.h"

namespace baton::hollow {
namespace {

constexpr Duration kDialTimeout = 2s;

Parcel::Payload pack(const model::Payload& payload) {
  Parcel::Payload packed;
  packed.set_token(payload.token);
  packed.set_round(payload.round);
  for (const model::Batch& batch : payload.batches) {
    for (const uint64_t field : {batch.begin, batch.end, batch.generation}) packed.add_batches(field);
  }
  return packed;
}

model::Payload unpack(const Parcel::Payload& packed) {
  model::Payload payload{.token = packed.token(), .round = packed.round()};
  for (int i = 0; i + 2 < packed.batches_size(); i += 3) {
    payload.batches.push_back({packed.batches(i), packed.batches(i + 1), packed.batches(i + 2)});
  }
  return payload;
}

}  // namespace

Links::~Links() {
  while (!links_.empty()) hang_up(links_.begin()->first);
}

LinkId Links::dial(const HostName& peer, const std::string& address) {
  const LinkId id = add({.peer = peer, .address = address, .token = ++last_token_});
  Parcel parcel;
  *parcel.mutable_open() = greeting();
  post(id, std::move(parcel));
  setup_.lane.at(setup_.lane.now() + kDialTimeout, lifetime_.guard([this, id] {
    if (links_.contains(id) && !links_.at(id).up) fail(id, "the peer did not answer");
  }));
  return id;
}

void Links::hang_up(LinkId link) {
  Parcel parcel;
  parcel.set_closed("the peer closed the connection");
  post(link, std::move(parcel));
  remove(link);
}

void Links::send(LinkId link, const peer::Frame& frame) {
  Parcel parcel;
  *parcel.mutable_frame() = frame;
  // A destination looks for the claim of a source that gives its lineage, and no hollow host can see another's files.
  if (frame.has_offer()) parcel.mutable_frame()->mutable_offer()->clear_lineage();
  post(link, std::move(parcel));
}

void Links::send_twice(LinkId link, const peer::Frame& frame) {
  for (const transport::Channel channel : {0U, 1U}) {
    Parcel parcel;
    *parcel.mutable_frame() = frame;
    parcel.set_channel(channel);
    post(link, std::move(parcel));
  }
}

void Links::send_chunk(LinkId link, transport::Channel channel, peer::Frame frame) {
  Parcel parcel;
  parcel.set_channel(channel);
  if (!is_padding(frame.chunk())) {
    model::Payload payload = setup_.hypervisor.payload(VmName{frame.vm()}, frame.chunk());
    payload.token ^= damage_to(frame);
    *parcel.mutable_payload() = pack(payload);
  }
  *parcel.mutable_frame() = std::move(frame);
  post(link, std::move(parcel));
}

LinkId Links::add(Link link) {
  ++last_id_.value;
  by_token_[link.token] = last_id_;
  links_[last_id_] = std::move(link);
  return last_id_;
}

void Links::remove(LinkId id) {
  if (const auto node = links_.extract(id)) by_token_.erase(node.mapped().token);
}

void Links::fail(LinkId id, const std::string& why, transport::LinkFailure failure) {
  if (!links_.contains(id)) return;
  hang_up(id);
  listener_->on_link_down(id, why, failure);
}

void Links::post(LinkId id, Parcel parcel) {
  const auto found = links_.find(id);
  if (found == links_.end()) return;
  Link& link = found->second;
  Wiring& wiring = setup_.wiring;
  if (wiring.cut_off > 0 || wiring.cut_from.contains(link.peer.value)) link.severed = true;
  if (link.severed) return;
  parcel.set_from(setup_.spec.name());
  parcel.set_to(link.peer.value);
  parcel.set_link(link.token);
  if (const Bytes bytes{parcel.frame().chunk().bytes()}; !bytes.none()) {
    const Time now = setup_.lane.now();
    Time left = wiring.link.out.book(now, bytes);
    if (link.other_rack) left = std::max(left, wiring.uplink.out.book(now, bytes));
    parcel.set_leaves_in_us(to_us(left - now));
  }
  setup_.trunks.send(link.address, std::move(parcel));
}

Parcel::Open Links::greeting() const {
  Parcel::Open open;
  open.set_address(setup_.trunks.address());
  open.set_rack(setup_.spec.rack());
  open.set_newest_version(transport::newest_version(setup_.spec.protocol()));
  return open;
}

// It may be called from inside a peer's send(), so all that the agent hears goes through the lane.
void Links::on_parcel(Parcel parcel) {
  if (parcel.has_open() && setup_.wiring.cut_off == 0) {
    add({.peer = HostName{parcel.from()}, .address = parcel.open().address(), .token = parcel.link()});
  }
  const auto found = by_token_.find(parcel.link());
  if (found == by_token_.end()) return;
  const LinkId id = found->second;
  Link& link = links_.at(id);
  if (setup_.wiring.cut_off > 0) link.severed = true;
  if (link.severed) return;
  const Time arrival = arrival_of(parcel, link);
  setup_.lane.at(arrival, lifetime_.guard([this, id, parcel = std::move(parcel)] { deliver(id, parcel); }));
}

Time Links::arrival_of(const Parcel& parcel, Link& link) {
  const Time now = setup_.lane.now();
  if (parcel.channel() == 0) return now;
  const Bytes bytes{parcel.frame().chunk().bytes()};
  Time arrival = std::max(now + from_us(parcel.leaves_in_us()), setup_.wiring.link.in.book(now, bytes));
  if (link.other_rack) arrival = std::max(arrival, setup_.wiring.uplink.in.book(now, bytes));
  return link.last_arrival = std::max(link.last_arrival, arrival);
}

void Links::deliver(LinkId id, const Parcel& parcel) {
  if (!links_.contains(id)) return;
  if (parcel.has_open()) {
    Parcel answer;
    *answer.mutable_opened() = greeting();
    post(id, std::move(answer));
    come_up(id, parcel.open());
  } else if (parcel.has_opened()) {
    come_up(id, parcel.opened());
  } else if (parcel.has_closed()) {
    fail(id, parcel.closed());
  } else {
    if (parcel.has_payload()) land(id, parcel);
    listener_->on_frame(id, parcel.channel(), parcel.frame());
  }
}

void Links::come_up(LinkId id, const Parcel::Open& theirs) {
  Link& link = links_.at(id);
  link.up = true;
  link.other_rack = theirs.rack() != setup_.spec.rack();
  const HostName peer = link.peer;
  listener_->on_link_up(id, peer, std::min(theirs.newest_version(), greeting().newest_version()));
}

void Links::land(LinkId id, const Parcel& parcel) {
  const VmName vm{parcel.frame().vm()};
  const auto admission = admitted_.find(vm);
  if (admission == admitted_.end() || admission->second != std::pair{id, AttemptNumber{parcel.frame().attempt()}}) {
    return;
  }
  model::Payload payload = unpack(parcel.payload());
  payload.token ^= damage_to(parcel.frame());
  setup_.hypervisor.land(vm, parcel.frame().chunk(), payload);
}

uint64_t Links::damage_to(const peer::Frame& frame) {
  if (!to_corrupt_.is(frame.vm())) return 0;
  to_corrupt_ = {};
  return 1;
}

void Links::on_trunk_broken(const std::string& address, const std::string& why) {
  for (auto& [id, link] : links_) {
    if (link.address != address || link.severed) continue;
    link.severed = true;
    // The peer's process is gone.
    setup_.lane.soon(lifetime_.guard([this, id = id, why] { fail(id, why, transport::LinkFailure::kRefused); }));
  }
}

}  // namespace baton::hollow
