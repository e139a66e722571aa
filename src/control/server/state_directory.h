// A controller's own disk, which holds its revocations and the stopped guests. A thread writes each file, so a disk
// that hangs holds nothing else up.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <filesystem>

#include "control/server/core_thread.h"

namespace baton::control {

// Makes the directory if it is missing. Throws std::runtime_error if this user may not write there.
void prepare_state_directory(const std::filesystem::path& directory);

class StateFile final : public KeptFile {
 public:
  // `name` says what it holds.
  StateFile(CoreThread& core, const std::filesystem::path& directory, const ClusterId& cluster, std::string name);

  // What was last saved. Nothing if the file is damaged, which is logged: the store has the same.
  std::string load() const;
  void save(std::string list, std::function<void(const std::string& error)> done) override;
  // Blocks until a save that is under way has ended, for two seconds at most.
  void flush();

 private:
  CoreThread& core_;
  const std::string name_;
  const std::filesystem::path file_;
  boost::asio::thread_pool writer_{1};
};

}  // namespace baton::control
