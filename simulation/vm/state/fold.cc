// What each kind of input does to a fold. A fold's size is bounded, however long the VM has run.
#include "simulation/vm/state/fold.h"

#include <sstream>

#include "base/check.h"
#include "simulation/vm/base/hash.h"
#include "simulation/vm/state/guest_memory.h"

namespace baton::sim {
namespace {

using wire::DeviceFold;
using wire::Input;

constexpr int kMostCuts = 32;
constexpr int kMostCheckpoints = 4;
// No count in a fold that is whole comes near it, and adding to it cannot overflow.
constexpr uint64_t kAbsurd = uint64_t{1} << 60;

// By Input::Kind.
constexpr std::array<std::string_view, Input::Kind_ARRAYSIZE> kKindNames{"write",       "regrow",     "shrink-initial",
                                                                         "shrink-bulk", "checkpoint", "arrival"};

void regrow(DeviceFold& device, uint64_t blocks) {
  device.set_capacity(std::max(device.capacity(), blocks));
  device.set_head(device.head() + blocks);
  device.set_tail(std::max(device.tail(), device.head() - std::min(device.head(), device.capacity())));
}

// Each cut starts where the last one ended. So it stops mattering once later ones have covered the whole part.
void cut(DeviceFold& device, uint64_t step, uint64_t count, uint64_t blocks) {
  if (count == 0) return;
  auto& cuts = *device.mutable_cuts();
  if (cuts.size() < kMostCuts) {
    const uint64_t first = cuts.empty() ? 0 : (cuts.rbegin()->first() + cuts.rbegin()->count()) % blocks;
    cuts.Add()->set_first(first);
  }
  // With no room for another, the last one grows and is made again.
  DeviceFold::Cut& last = *cuts.rbegin();
  last.set_step(step);
  last.set_count(std::min(last.count() + count, blocks));

  int kept = 0;
  for (uint64_t covered = 0; kept < cuts.size() && covered < blocks; ++kept) covered += cuts.rbegin()[kept].count();
  cuts.DeleteSubrange(0, cuts.size() - kept);
}

bool fits(const DeviceFold& device, const DeviceShape& shape, uint64_t step) {
  const uint64_t blocks = shape.parts[kBulk].blocks;
  const auto cut_fits = [&](const DeviceFold::Cut& cut) {
    return cut.step() <= step && cut.first() < blocks && cut.count() <= blocks;
  };
  return device.head() < kAbsurd && device.tail() <= device.head() &&
         device.head() - device.tail() <= device.capacity() && device.capacity() <= shape.parts[kInitial].blocks &&
         device.cuts_size() <= kMostCuts && std::all_of(device.cuts().begin(), device.cuts().end(), cut_fits);
}

}  // namespace

FoldRules::FoldRules(const v1::VmSpec& spec) : devices_(device_shapes(spec)), spec_hash_(hash(spec, 0)) {}

wire::Fold FoldRules::at_boot() const {
  wire::Fold fold;
  fold.set_chain(spec_hash_);
  fold.mutable_slots()->Resize(kSlots, 0);
  for (const DeviceShape& shape : devices_) regrow(*fold.add_devices(), shape.initial_blocks_at_boot);
  return fold;
}

bool FoldRules::accepts(const wire::Fold& fold) const {
  const auto device_fits = [&](const DeviceFold& device, const DeviceShape& shape) {
    return fits(device, shape, fold.step());
  };
  return fold.sequence() < kAbsurd && fold.step() <= kLastStep && fold.slots_size() == kSlots &&
         fold.checkpoints_size() <= kMostCheckpoints &&
         std::equal(fold.devices().begin(), fold.devices().end(), devices_.begin(), devices_.end(), device_fits);
}

bool FoldRules::accepts(const wire::Fold& fold, const Input& input) const {
  if (input.step() < fold.step() || input.step() > kLastStep || !Input::Kind_IsValid(input.kind())) return false;
  if (input.kind() == Input::CHECKPOINT || input.kind() == Input::ARRIVAL) return true;
  return input.target() < (input.kind() == Input::WRITE ? kSlots : devices_.size());
}

bool FoldRules::accepts(const wire::Handover& point) const {
  return accepts(point.fold()) && point.fold().step() <= point.step() && point.step() <= kLastStep;
}

void FoldRules::add(wire::Fold& fold, const Input& input) const {
  BATON_CHECK(accepts(fold, input));
  fold.set_sequence(fold.sequence() + 1);
  fold.set_step(input.step());
  fold.set_chain(hash(input, fold.chain()));

  if (input.kind() == Input::ARRIVAL) return;
  const int target = static_cast<int>(input.target());
  if (input.kind() == Input::WRITE) return fold.set_slots(target, input.value());
  if (input.kind() == Input::CHECKPOINT) {
    if (fold.checkpoints_size() == kMostCheckpoints) fold.mutable_checkpoints()->erase(fold.checkpoints().begin());
    return fold.add_checkpoints(input.value());
  }
  DeviceFold& device = *fold.mutable_devices(target);
  const DeviceShape& shape = devices_[target];
  if (input.kind() == Input::REGROW) {
    regrow(device, shape.blocks_for(kInitial, std::max<uint64_t>(input.value(), 1)));
  } else if (input.kind() == Input::SHRINK_INITIAL) {
    device.set_tail(std::min(device.head(), device.tail() + shape.blocks_for(kInitial, input.value())));
  } else {
    cut(device, input.step(), shape.blocks_for(kBulk, input.value()), shape.parts[kBulk].blocks);
  }
}

Input make_input(Input::Kind kind, uint32_t target, uint64_t value) {
  Input input;
  input.set_kind(kind);
  input.set_target(target);
  input.set_value(value);
  return input;
}

std::string to_text(const Input& input) {
  return std::to_string(input.step()) + ' ' + std::string(kKindNames.at(input.kind())) + ' ' +
         std::to_string(input.target()) + ' ' + std::to_string(input.value());
}

std::optional<Input> input_from_text(const std::string& text) {
  uint64_t step = 0;
  std::string name;
  uint32_t target = 0;
  uint64_t value = 0;
  if (!(std::istringstream(text) >> step >> name >> target >> value)) return std::nullopt;
  const auto* const kind = std::find(kKindNames.begin(), kKindNames.end(), name);
  if (kind == kKindNames.end()) return std::nullopt;
  Input input = make_input(static_cast<Input::Kind>(kind - kKindNames.begin()), target, value);
  input.set_step(step);
  return input;
}

}  // namespace baton::sim
