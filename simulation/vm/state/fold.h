// Folds a VM's inputs into the little that its state depends on.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "baton/sim.pb.h"
#include "simulation/vm/state/device_shape.h"

namespace baton::sim {

// For one VM: what its fold is at boot, what may be added to it, and what that does.
class FoldRules {
 public:
  explicit FoldRules(const v1::VmSpec& spec);

  const std::vector<DeviceShape>& devices() const { return devices_; }
  wire::Fold at_boot() const;

  // Whatever is read from a disk, the store or a peer must pass these before it is used.
  bool accepts(const wire::Fold& fold) const;
  bool accepts(const wire::Fold& fold, const wire::Input& input) const;
  bool accepts(const wire::Handover& point) const;

  void add(wire::Fold& fold, const wire::Input& input) const;

 private:
  std::vector<DeviceShape> devices_;
  uint64_t spec_hash_;
};

wire::Input make_input(wire::Input::Kind kind, uint32_t target, uint64_t value);

// As the history writes an input: "STEP KIND TARGET VALUE".
std::string to_text(const wire::Input& input);
std::optional<wire::Input> input_from_text(const std::string& text);

}  // namespace baton::sim
