// The state of a byte-free VM: a guest clock, and what its inputs have made of it. This is all that migrates.
#pragma once

#include <optional>
#include <vector>

#include "baton/journal.pb.h"
#include "baton/model.pb.h"
#include "baton/v1/spec.pb.h"
#include "simulation/model/environment.h"
#include "simulation/model/rhythm.h"

namespace baton::model {

class Machine {
 public:
  Machine(const Scheduler& clock, v1::VmSpec spec);

  const v1::VmSpec& spec() const { return spec_; }
  Snapshot snapshot() const;
  peer::Seal seal() const;

  // The guest's clock. It runs at the share of real time that the guest gets: 0 while it is stopped.
  Duration guest_time() const;
  // How much writing the guest has done, as the time that it would take at its average rate.
  Duration work_done() const { return rhythm_.work_by(guest_time()); }
  // When it will show `guest_time`, at the present speed.
  Time when(Duration guest_time) const;
  void set_speed(double speed);

  Contents::Device device(uint32_t number, const v1::DeviceGroup& group) const;

  // The inputs: a client's write, and the two ways in which a device's initial state changes.
  void write(uint64_t value);
  void regrow(uint32_t device, Bytes bytes);
  void shrink(uint32_t device, Bytes bytes);
  // One more, that marks the step at which a migration brought it here.
  void arrive() { apply(0); }

  // See journal::Journal::MakeEntry.
  journal::Entry journal_entry(std::optional<uint64_t> from) const;
  // Returns false unless the entries form one journal, with no gap.
  bool replay(const google::protobuf::RepeatedPtrField<journal::Entry>& journal);

  MachineState save() const;
  // `damage` is what the bytes that arrived differ by from those that were sent.
  void restore(const MachineState& state, uint64_t damage);

 private:
  Contents::Device& changed_device(uint32_t number);
  void apply(uint64_t input);
  void set_step(uint64_t step);

  const Scheduler& clock_;
  v1::VmSpec spec_;
  Rhythm rhythm_{spec_.behaviour()};
  Contents contents_;
  uint64_t damage_ = 0;
  // The guest's clock showed `guest_base_` at `base_`.
  Time base_;
  Duration guest_base_{};
  double speed_ = 0;
};

}  // namespace baton::model
