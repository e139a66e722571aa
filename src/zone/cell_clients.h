// The connections to one cell, for many callers at once. Once the cell has failed to answer, no caller waits for it
// until it has answered a probe.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "cli/client.h"

namespace baton::zone {

class CellClients {
 public:
  explicit CellClients(cli::Access access);

  // Lends `use` a client. Throws cli::Error.
  void call(const std::function<void(cli::Client&)>& use);

 private:
  void probe(const std::stop_token& stop);

  const cli::Access access_;
  std::mutex mutex_;
  std::condition_variable_any fell_silent_;
  std::vector<cli::Client> idle_;
  // Empty while it answers.
  std::string why_silent_;
  std::jthread prober_;
};

}  // namespace baton::zone
