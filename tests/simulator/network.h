// The simulated network: a link for each machine, and connections over them that behave as TCP's do.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "tests/simulator/executor.h"
#include "tests/simulator/random.h"

namespace baton::simulator {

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
  Time sending_until{};
  Time receiving_until{};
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

  // One way. Cuts add up: each must be healed.
  void cut(const Node& from, const Node& to) { cuts_.emplace(&from, &to); }
  void heal(const Node& from, const Node& to) { cuts_.erase(cuts_.find({&from, &to})); }
  bool is_cut(const Node& from, const Node& to) const { return cuts_.contains({&from, &to}); }

 private:
  Duration flight(const Node& from, const Node& to);
  Duration wait_behind(Time busy_until) const { return std::clamp(busy_until - queue_.now(), {}, shape_.queue); }

  model::EventQueue& queue_;
  Shape shape_;
  Random random_;
  std::multiset<std::pair<const Node*, const Node*>> cuts_;
};

}  // namespace baton::simulator
