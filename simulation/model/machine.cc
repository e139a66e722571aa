// A byte-free VM's clock, inputs and journal entries.
#include "simulation/model/machine.h"

#include "hypervisor/shape.h"
#include "simulation/model/payload.h"

namespace baton::model {

Machine::Machine(const Scheduler& clock, v1::VmSpec spec) : clock_(clock), spec_(std::move(spec)), base_(clock.now()) {}

Snapshot Machine::snapshot() const {
  const uint64_t step = to_us(guest_time());
  const uint64_t digest = mix(mix(spec_.behaviour().seed(), step), contents_.history()) + damage_;
  return {.step = step, .digest = digest, .sequence = contents_.sequence(), .history = contents_.history()};
}

peer::Seal Machine::seal() const {
  const Snapshot state = snapshot();
  peer::Seal seal;
  seal.set_step(state.step);
  seal.set_digest(state.digest);
  return seal;
}

Duration Machine::guest_time() const {
  return guest_base_ + scaled(clock_.now() - base_, speed_);
}

Time Machine::when(Duration guest_time) const {
  if (speed_ == 0) return kNever;
  // A little late, so that rounding cannot leave the clock just short.
  return base_ + scaled(guest_time - guest_base_, 1 / speed_) + 1us;
}

void Machine::set_speed(double speed) {
  guest_base_ = guest_time();
  base_ = clock_.now();
  speed_ = speed;
}

Contents::Device Machine::device(uint32_t number, const v1::DeviceGroup& group) const {
  if (!contents_.devices().empty()) return contents_.devices(static_cast<int>(number));
  Contents::Device pristine;
  pristine.set_initial_bytes(group.initial_bytes());
  return pristine;
}

void Machine::write(uint64_t value) {
  apply(value);
}

void Machine::regrow(uint32_t device, Bytes bytes) {
  Contents::Device& changed = changed_device(device);
  changed.set_generation(changed.generation() + 1);
  changed.set_initial_bytes(std::max(changed.initial_bytes(), bytes.count()));
  apply(mix(device, changed.generation()));
}

void Machine::shrink(uint32_t device, Bytes bytes) {
  Contents::Device& changed = changed_device(device);
  changed.set_initial_bytes((Bytes{changed.initial_bytes()} - bytes).count());
  apply(mix(device, changed.initial_bytes()));
}

journal::Entry Machine::journal_entry(std::optional<uint64_t> from) const {
  journal::Entry entry;
  entry.set_from(from.value_or(0));
  entry.set_to(contents_.sequence());
  entry.set_content(contents_.SerializeAsString());
  entry.set_compacts(!from);
  return entry;
}

bool Machine::replay(const google::protobuf::RepeatedPtrField<journal::Entry>& journal) {
  for (const journal::Entry& entry : journal) {
    if (!entry.compacts() && entry.from() != contents_.sequence()) return false;
    if (!contents_.ParseFromString(entry.content()) || contents_.sequence() != entry.to()) return false;
  }
  set_step(contents_.step());
  return true;
}

MachineState Machine::save() const {
  MachineState state;
  *state.mutable_contents() = contents_;
  state.set_step(snapshot().step);
  return state;
}

void Machine::restore(const MachineState& state, uint64_t damage) {
  contents_ = state.contents();
  damage_ = damage;
  set_step(state.step());
}

Contents::Device& Machine::changed_device(uint32_t number) {
  if (contents_.devices().empty()) {
    for (const auto* group : hypervisor::devices_of(spec_)) {
      contents_.add_devices()->set_initial_bytes(group->initial_bytes());
    }
  }
  return *contents_.mutable_devices(static_cast<int>(number));
}

void Machine::apply(uint64_t input) {
  contents_.set_step(to_us(guest_time()));
  contents_.set_sequence(contents_.sequence() + 1);
  contents_.set_history(mix(contents_.history(), mix(contents_.step(), input)));
}

void Machine::set_step(uint64_t step) {
  base_ = clock_.now();
  guest_base_ = from_us(step);
}

}  // namespace baton::model
