// What the agent needs of the network between hosts. proto/baton/peer.proto has the frames.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "baton/peer.pb.h"
#include "migration/interruption.h"

namespace baton::transport {

using migration::LinkFailure;

// A link's control connection is number 0, and its channels count from 1.
using Channel = uint32_t;

inline constexpr Channel kMaxChannels = 16;

// What the kernel knows of a connection.
struct TcpInfo {
  // Unlike a chunk's own trip, it leaves out the time that the two hosts' threads took to be scheduled.
  Duration round_trip{};
  // What its congestion control lets it send just now, and whether that is still doubling with each round trip.
  Rate rate;
  bool slow_start = false;
  // Written to the connection, and waiting for that.
  Bytes unsent;
};

// Frames on one connection arrive in order. If any connection breaks, the whole link is down for good.
// No method calls the Listener before it returns, and one that names a link that is down does nothing.
class Peers {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Hello and Welcome have passed, and `peer` is who its certificate says. Also called for a link that the
    // peer dialled.
    virtual void on_link_up(LinkId link, const HostName& peer, uint32_t version) = 0;
    // Not called after hang_up.
    virtual void on_link_down(LinkId link, const std::string& why, LinkFailure failure) = 0;
    // A chunk is reported once its payload has landed, or has been thrown away for want of an `admit`.
    virtual void on_frame(LinkId link, Channel channel, const peer::Frame& frame) = 0;
  };

  virtual ~Peers() = default;

  // Called once, first.
  virtual void listen(Listener& listener) = 0;
  // Opens a control connection and one channel.
  virtual LinkId dial(const HostName& peer, const std::string& address) = 0;
  virtual void hang_up(LinkId link) = 0;

  // Sends on the control connection.
  virtual void send(LinkId link, const peer::Frame& frame) = 0;
  // Sends on the control connection and the first channel, so that one lost packet cannot hold the frame up.
  virtual void send_twice(LinkId link, const peer::Frame& frame) = 0;
  // Sends a frame that holds a chunk, with the payload that it describes from the state of `frame.vm()`, or
  // zeros if it is padding. A channel is opened when it is first used, and chunks wait for it.
  virtual void send_chunk(LinkId link, Channel channel, peer::Frame frame) = 0;

  // Whether the chunks that follow on this link are a paused VM's. They may then get another DSCP mark.
  virtual void mark_paused(LinkId /*link*/, bool /*paused*/) {}
  // Empty if there is no kernel to ask.
  virtual std::optional<TcpInfo> tcp_info(LinkId /*link*/, Channel /*channel*/) { return std::nullopt; }

  // Lets chunks of this attempt, from this link alone, land in the VM's state. One that does not fit the VM
  // takes the link down. It revokes the VM's last admission.
  virtual void admit(LinkId link, const VmName& vm, AttemptNumber attempt) = 0;
  // Once this returns, nothing more lands in that VM.
  virtual void revoke(const VmName& vm) = 0;
};

}  // namespace baton::transport
