// The flags of `baton vm create` that say how a simulated guest and its devices behave.
#pragma once

#include "cli/commands/backend_flags.h"

namespace baton::sim {

class BehaviourFlags final : public cli::BackendFlags {
 public:
  BehaviourFlags();

  void add_to(CLI::App& create, CLI::Option& devices) override;
  void complete(cli::VmGroup& group) const override;
  std::vector<cli::VmGroup> read_file(const std::string& path) const override;

 private:
  v1::GuestBehaviour guest_;
  v1::DeviceBehaviour device_;
  v1::Regrowth regrowth_;
};

}  // namespace baton::sim
