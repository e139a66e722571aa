// A client of QMP, QEMU's monitor protocol. It never blocks.
#pragma once

#include <deque>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "base/descriptor.h"
#include "base/units.h"

namespace baton::qemu {

// on_readable() throws if QEMU has gone, is too old, or refuses a command that has no `on_error`.
class Monitor {
 public:
  struct Closed : std::runtime_error {
    Closed() : std::runtime_error("QEMU has exited") {}
  };
  using OnEvent = std::function<void(const std::string& name, const nlohmann::json& data)>;
  struct Command {
    std::string name;
    nlohmann::json arguments = nlohmann::json::object();
    std::function<void(const nlohmann::json& result)> on_return;
    std::function<void(const std::string& why)> on_error;
    // It goes with the command, as `getfd` needs.
    int descriptor = -1;
  };

  Monitor(Descriptor socket, OnEvent on_event);

  // QEMU carries commands out, and answers them, in order.
  void post(Command command);
  bool idle() const { return unanswered_.empty(); }
  // Since when it has owed an answer and said nothing; kNever if it owes none.
  Time silent_since() const { return idle() ? kNever : heard_at_; }
  const std::string& version() const { return version_; }

  int fd() const { return socket_.get(); }
  void on_readable();

 private:
  void on_message(const nlohmann::json& message);

  Descriptor socket_;
  OnEvent on_event_;
  std::deque<Command> unanswered_;
  std::string received_;
  Time heard_at_{};
  std::string version_;
};

}  // namespace baton::qemu
