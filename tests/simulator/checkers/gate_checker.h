// Promise 1: switchover only when every device's latest request is answered, and all that it declared is loaded.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class GateChecker final : public Witness {
 public:
  explicit GateChecker(World& world) : world_(world) { world.witnesses.add(*this); }

  void on_declare(const Place& place, uint32_t device, uint64_t generation) override;
  void on_loaded(const Place& place, AttemptNumber attempt, uint32_t device, uint64_t generation) override;
  void on_request(const Subject& subject, uint32_t device, uint64_t request) override;
  void on_ack(const Subject& subject, uint32_t device, uint64_t request, bool accepted) override;
  void on_switchover(const Place& place, AttemptNumber attempt) override;
  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;

 private:
  struct Device {
    uint64_t declared = 0;
    std::optional<uint64_t> loaded;
    uint64_t request = 0;
    bool answered = false;
  };

  static std::optional<std::string> why_not_ready(const std::map<uint32_t, Device>& devices);

  World& world_;
  std::map<std::pair<VmName, AttemptNumber>, std::map<uint32_t, Device>> attempts_;
  // What was wrong with each VM's latest switchover. A legacy source knows no better: its destination must refuse.
  std::map<VmName, std::optional<std::string>> unready_;
};

}  // namespace baton::simulator
