// The simulated network: a link for each machine, an uplink for each rack, tenants' flows, and connections over them
// that behave as TCP's do.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "tests/simulator/world/executor.h"
#include "tests/simulator/world/random.h"

namespace baton::simulator {

// What a rack's machines share on their way to any other, each way.
struct Uplink {
  Rate rate;
  Time sending_until{};
  Time receiving_until{};
};

// A machine, as the network sees it. Its name is also its address.
struct Node {
  std::string name;
  // Of the process that is given what arrives.
  Executor& executor;
  // Each way.
  Rate rate;
  // The chance that a message to or from it loses a packet.
  double loss = 0;
  // With no power, it is as if cut off.
  bool powered = true;
  // So it is while this is above zero.
  int unplugged = 0;
  Time sending_until{};
  Time receiving_until{};
  // Null if its rack's is too wide to matter.
  Uplink* uplink = nullptr;
  // By migrations and tenants alike.
  Bytes sent;
};

// Who listens at each address. A server that has gone leaves its node.
template <typename Server>
struct Listing {
  Node* node = nullptr;
  std::weak_ptr<Server> server;
};
template <typename Server>
using Directory = std::map<std::string, Listing<Server>>;

class Network {
 public:
  struct Shape {
    // One way, and up to this much more for each message: enough for connections to pass each other.
    Duration delay = 50us;
    Duration jitter = 20us;
    // Of each link's queue. A sender's own buffers hold the rest, where it delays no other connection.
    Duration queue = 20ms;
    // Not 0: a tenant's flow keeps no more in flight than its path carries in this time, as with a small socket buffer.
    // Without that it overflows the queue, and only it backs off, since no migration's bytes are ever dropped here.
    Duration tenant_window{};
  };

  // One direction of one connection. It delivers in order, and resends for as long as the way is cut.
  class Pipe : public std::enable_shared_from_this<Pipe> {
   public:
    Pipe(Network& network, Node& from, Node& to) : network_(network), from_(from), to_(to) {}

    void send(std::function<void()> deliver);
    // For a message that is large enough to occupy both links.
    void send(Bytes size, std::function<void()> deliver);
    // Loses the newest few of the messages that are on their way, as when their sender dies.
    void lose_tail();
    // Nothing arrives until then, as when TCP waits for its retransmission timeout.
    void stall_until(Time end) { pump_at(resend_at_ = end); }

   private:
    struct Message {
      uint64_t number;
      Time arrival;
      std::function<void()> deliver;
    };

    void arrive_at(uint64_t number, Time time);
    void pump_at(Time time);
    void pump();

    Network& network_;
    Node& from_;
    Node& to_;
    std::deque<Message> messages_;
    uint64_t sent_ = 0;
    Duration backoff_{};
    Time resend_at_{};
  };

  Network(model::EventQueue& queue, Shape shape, uint64_t seed) : queue_(queue), shape_(shape), random_(seed) {}

  std::shared_ptr<Pipe> pipe(Node& from, Node& to) { return std::make_shared<Pipe>(*this, from, to); }

  // Starts an endless flow of a tenant's. As Cubic does, it sends ever more until the queue is full, and then backs
  // off. The count of the bytes that it has delivered lasts as long as the network.
  const Bytes& add_tenant_flow(Node& from, Node& to);

  // One way. Cuts add up: each must be healed.
  void cut(const Node& from, const Node& to) { cuts_.emplace(&from, &to); }
  void heal(const Node& from, const Node& to) { cuts_.erase(cuts_.find({&from, &to})); }
  bool is_cut(const Node& from, const Node& to) const {
    return from.unplugged + to.unplugged > 0 || cuts_.contains({&from, &to});
  }

 private:
  struct TenantFlow {
    Node& from;
    Node& to;
    Bytes segment;
    // Both are in segments.
    double window = 1;
    double in_flight = 0;
    Time backed_off_at{};
    Bytes delivered;
  };

  void send_segments(TenantFlow& flow);
  void on_segment_acknowledged(TenantFlow& flow, Time sent_at, Duration queued);
  // Takes up the sender's link and then the rest of the way. Calls `then` with the time at which the last byte is
  // through.
  void carry(Node& from, Node& to, Bytes size, std::function<void(Time)> then);
  // What a small message would wait in all the queues on its way.
  Duration queues_between(const Node& from, const Node& to) const;
  Duration flight(const Node& from, const Node& to);
  Duration wait_behind(Time busy_until) const { return std::clamp(busy_until - queue_.now(), {}, shape_.queue); }

  model::EventQueue& queue_;
  Shape shape_;
  Random random_;
  std::multiset<std::pair<const Node*, const Node*>> cuts_;
  std::deque<TenantFlow> tenant_flows_;
};

}  // namespace baton::simulator
