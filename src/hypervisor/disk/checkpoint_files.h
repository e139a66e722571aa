// Where a VM's process keeps its checkpoint, so that the agent can delete it when the VM has left.
#pragma once

#include <filesystem>

#include "base/ids.h"

namespace baton::hypervisor {

struct CheckpointFiles {
  CheckpointFiles(const std::filesystem::path& data_dir, const VmName& vm)
      : whole(data_dir / (vm.value + ".checkpoint")), partial(data_dir / (vm.value + ".partial")) {}

  std::filesystem::path whole;
  // The one that is being written.
  std::filesystem::path partial;
};

}  // namespace baton::hypervisor
