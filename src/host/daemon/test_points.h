// Holds the agent at the start of a phase, when a test has asked for that, so that a fault strikes exactly there.
//
// The test leaves a token in the directory: a file named ROLE-PHASE or HOST-PHASE. The agent that removes it
// connects to runner.sock there, sends "TOKEN HOST ROLE PHASE VM ATTEMPT PEER", and waits for "go" or "corrupt".
#pragma once

#include <filesystem>
#include <string>

#include "host/ports.h"

namespace baton::host {

class TestPoints {
 public:
  enum class Order { kNotHeld, kGo, kCorrupt };

  // With an empty directory, which is the default, the agent is never held.
  TestPoints(std::filesystem::path directory, HostName host);

  // Blocks for five seconds at most.
  Order reach(const Observer::Subject& subject, v1::Phase phase) const;

 private:
  std::string ask_runner(const std::string& question) const;

  const std::filesystem::path directory_;
  const HostName host_;
};

}  // namespace baton::host
