// An ignored signal stays ignored when a daemon replaces its own program, whereas a handler would be lost.
#include "service/service.h"

#include <systemd/sd-daemon.h>

#include <csignal>
#include <mutex>

namespace baton::service {

void survive_hangups() {
  std::signal(SIGHUP, SIG_IGN);
}

void announce_ready() {
  static std::once_flag once;
  std::call_once(once, [] { ::sd_notify(/*unset_environment=*/0, "READY=1"); });
}

}  // namespace baton::service
