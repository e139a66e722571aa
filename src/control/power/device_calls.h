// Calls all the devices of a host's methods together, for a bounded number of hosts at a time.
#pragma once

#include <array>
#include <deque>

#include "control/state/context.h"

namespace baton::control {

struct MethodResult {
  v1::PowerMethod method;
  // No answer is older than this.
  Time began;
  // How many of its devices gave each answer. The rest failed.
  int on = 0;
  int off = 0;
  // One that is no outlet, and so speaks for the machine itself, is among those that are on.
  bool machine_is_on = false;
  bool names_other_machine = false;
  // Of one that failed.
  std::string error;

  bool all_on() const { return on == method.devices_size(); }
  bool all_off() const { return off == method.devices_size(); }
};

class DeviceCalls {
 public:
  using Done = std::function<void(std::vector<MethodResult>)>;
  // Asked when the host's turn comes, which may be much later. With none, `done` is called at once.
  using Methods = std::function<std::vector<v1::PowerMethod>()>;
  enum Purpose { kFencing, kCheck };

  DeviceCalls(Context& context, PowerDevices* port);

  bool available() const { return port_ != nullptr; }
  void read(const Host& host, Purpose purpose, Methods methods, Done done);
  // It does not wait for a turn.
  void cut(const Host& host, const v1::PowerMethod& method, Time deadline, Done done);

 private:
  struct Request {
    const Host* host;
    Methods methods;
    Done done;
  };

  void start_reads();
  void call(const Host& host, const std::vector<v1::PowerMethod>& methods, PowerDevices::Action action, Time deadline,
            Done done);

  Context& context_;
  PowerDevices* const port_;
  // By purpose.
  std::array<std::deque<Request>, 2> waiting_;
  size_t under_way_ = 0;
  Alarm alarm_;
};

}  // namespace baton::control
