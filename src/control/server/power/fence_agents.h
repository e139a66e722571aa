// A real controller's power devices. Each call is a baton-power, for which a thread of its own waits.
#pragma once

#include <filesystem>

#include "control/server/core_thread.h"

namespace baton::control {

// It must last as long as the process.
class FenceAgents final : public PowerDevices {
 public:
  struct Folders {
    std::filesystem::path agents = "/usr/sbin";
    std::filesystem::path credentials = "/etc/baton/fence";
  };

  FenceAgents(CoreThread& core, Folders folders) : core_(core), folders_(std::move(folders)) {}

  void call(Call call, std::function<void(Result)> done) override;

 private:
  Result run(const Call& call) const;

  CoreThread& core_;
  const Folders folders_;
};

}  // namespace baton::control
