// The part of `baton vm create` that knows a backend's own settings. By itself it adds none.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/error.h"
#include "cli/local/vm_group.h"

namespace baton::cli {

class BackendFlags {
 public:
  virtual ~BackendFlags() = default;

  // A flag that describes devices needs the option `devices`.
  virtual void add_to(CLI::App& /*create*/, CLI::Option& /*devices*/) {}
  // Adds what its flags said to the group that the other flags describe.
  virtual void complete(VmGroup& /*group*/) const {}
  // For --file. Throws an Error that names the line and the key at fault.
  virtual std::vector<VmGroup> read_file(const std::string& /*path*/) const {
    throw Error(Exit::kBadInput, "--file describes simulated VMs, and this Baton was built without them");
  }
};

}  // namespace baton::cli
