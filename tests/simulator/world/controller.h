// A simulated controller: the production one, on a machine that can fail.
#pragma once

#include "base/lifetime.h"
#include "control/controller.h"
#include "host/ports.h"
#include "tests/simulator/world/log.h"
#include "tests/simulator/world/memory_store.h"
#include "tests/simulator/world/network.h"

namespace baton::simulator {

class ControllerRun;

// What the two ends of a host's stream share.
struct Stream {
  Node& host;
  // Null once the host has dropped the stream, or heard that it is lost.
  host::Controllers::Listener* listener;
  // Set when a controller accepts it.
  std::weak_ptr<ControllerRun> controller;
  control::SessionId session;

  void lose(const std::string& why) {
    if (listener) std::exchange(listener, nullptr)->on_controller_lost(why);
  }
};

// Takes a controller's call of a power device. `unless_dead` wraps a task that is to be dropped if the controller dies.
using PowerCalls = std::function<void(const control::PowerDevices::Call& call,
                                      std::function<std::function<void()>(std::function<void()>)> unless_dead,
                                      std::function<void(control::PowerDevices::Result)> done)>;

struct ControllerSurroundings {
  model::EventQueue& queue;
  Network& network;
  Directory<ControllerRun>& directory;
  MemoryStore& store;
  Log& log;
  const PowerCalls& power_calls;
  bool standby_streams = false;
};

// Ahead or behind, by between a second and a month.
Duration draw_clock_error(Random& random);

// One controller process, and its ports.
class ControllerRun final : private control::Clock,
                            private control::Network,
                            private control::Observer,
                            private control::PowerDevices {
 public:
  ControllerRun(const ControllerSurroundings& around, Node& node, uint64_t instance, const Duration& wall_error,
                std::function<void()> start_again);
  // Its hosts hear that their streams are lost, if the machine still has power.
  void abandon();

  control::Controller& core() { return core_; }
  MemoryStore::Client& store() { return *store_; }

  control::SessionId accept(std::shared_ptr<Stream> stream);
  void on_message(control::SessionId session, const cluster::HostMessage& message);
  void on_closed(control::SessionId session);

 private:
  struct Session {
    std::shared_ptr<Stream> stream;
    std::shared_ptr<simulator::Network::Pipe> pipe;
    bool stood_by = false;
  };

  Time now() const override { return around_.queue.now(); }
  uint64_t wall_ms() const override;
  void wake_at(Time time) override { alarm_.set(time); }
  void send(control::SessionId session, cluster::ControllerMessage message) override;
  bool is_signed(const cluster::StorePosition& position) const override;
  void hang_up(control::SessionId session) override;
  void gossip(const std::string& address, const cluster::Gossip& gossip) override;
  void on_note(std::string_view event, std::string_view subject, std::string_view detail) override;
  void call(Call call, std::function<void(Result)> done) override;

  void on_store_replaced() override { start_again_(); }

  const std::function<void()> start_again_;
  ControllerSurroundings around_;
  Node& node_;
  const Duration& wall_error_;
  Alarm alarm_;
  control::SessionId last_session_;
  std::map<control::SessionId, Session> sessions_;
  std::unique_ptr<MemoryStore::Client> store_;
  control::Controller core_;
  Lifetime lifetime_;
};

class Controller {
 public:
  Controller(ControllerSurroundings around, std::string name, uint64_t seed);

  Node& node() { return node_; }
  Executor& executor() { return executor_; }
  // Null while it is down.
  ControllerRun* run() { return run_.get(); }

  // It begins stopped. Stops add up, and so do cuts: it starts when each has been undone.
  void stop(bool power_lost);
  void start();
  void start_again();
  void cut_from_store(bool cut);

  // How far the machine's wall clock is ahead. Half of all machines are wrong from the start.
  Duration wall_error{};

 private:
  ControllerSurroundings around_;
  Random random_;
  Executor executor_;
  Node node_;
  int stops_ = 1;
  int store_cuts_ = 0;
  std::shared_ptr<ControllerRun> run_;
};

}  // namespace baton::simulator
