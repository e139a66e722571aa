// Decides which faults strike, where and when. A handover lasts a millisecond, and faults at random times would
// seldom meet one. So most are aimed: they follow closely on some step of a migration, or on another fault.
#pragma once

#include "tests/simulator/actors/faults.h"

namespace baton::simulator {

class Storm final : public Witness {
 public:
  // Each storm has only some of the kinds of fault, so that the mild ones are not always drowned by the drastic.
  Storm(World& world, Operator& people);

  void rage_until(Time end);
  bool healed() const { return unhealed_ == 0; }

  void on_phase(const HostName& host, const Subject& subject, v1::Phase phase) override;
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;

 private:
  struct Aim {
    HostName host;
    HostName peer;
    VmName vm;
    std::string moment;
  };

  void strike_soon(Aim aim, Duration within);
  void strike(Aim aim);
  std::vector<size_t> note_fault(FaultKind::Hits hits, const Aim& aim);

  World& world_;
  Operator& people_;
  std::vector<const FaultKind*> kinds_;
  // The chance of a fault at each step of a migration, and that one fault is followed by another.
  double aimed_;
  double follow_up_;
  Duration longest_;
  Time end_{};
  size_t unhealed_ = 0;
};

}  // namespace baton::simulator
