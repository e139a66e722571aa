// A host with a valid certificate, which speaks the cluster's protocol and lies. It knows only what controllers tell
// it.
//
// A host is trusted with the VMs that it is given, so this one offers no slots. With a VM whose record it has claimed
// during a restore, it does no more than hold on to that.
#pragma once

#include "tests/simulator/scenario.h"
#include "tests/simulator/world/controller_stream.h"

namespace baton::simulator {

class Liar {
 public:
  static inline const HostName kName{"liar"};

  // It starts at once, if the scenario has one.
  Liar(World& world, const Scenario& scenario);

  // As the revocation of its certificate would.
  void silence();

 private:
  struct Call final : host::Controllers::Listener {
    explicit Call(Liar& liar);
    void on_controller_message(const cluster::ControllerMessage& message) override { liar.on_message(*this, message); }
    void on_controller_lost(const std::string& /*why*/) override { welcomed = false; }

    Liar& liar;
    ControllerStream stream;
    cluster::Hello hello;
    bool welcomed = false;
    // Its Hello showed a true position.
    bool votes = false;
    Time began = Time::min();
  };

  void act();
  // A forged position costs it its vote, which it may withhold only while the others are a majority.
  bool must_vote() const;
  void dial(Call& call);
  void on_message(Call& call, const cluster::ControllerMessage& message);
  cluster::StorePosition false_position();
  cluster::ChangeRequest false_change(const cluster::VmRecord& vm);
  cluster::AppendRequest false_append(const cluster::VmRecord& vm);
  cluster::CopyList false_list();
  cluster::HostHeartbeat false_heartbeat(const cluster::VmRecord& vm);
  // Mostly the true number, or one beside it.
  uint64_t near(uint64_t truth);

  World& world_;
  const Scenario& scenario_;
  Random random_;
  Executor executor_;
  Node node_;
  std::deque<Call> calls_;
  bool silenced_ = false;

  uint64_t instance_ = 0;
  uint64_t run_ = 0;
  // The first and the latest that it was given in each timeline.
  std::vector<cluster::StorePosition> positions_;
  cluster::ClusterTime time_;
  // By VM, as it last heard.
  std::map<std::string, cluster::VmRecord> records_;
  std::map<std::string, uint64_t> journal_lengths_;
};

}  // namespace baton::simulator
