// gRPC 1.51's timer threads sleep on Abseil's condition variables, which ask the kernel to wake them at a time on the
// wall clock. If that clock is set back by an hour, no deadline expires and no connection is retried for an hour.
// Neither library has a setting for this. So every program that uses gRPC defines syscall(), through which Abseil
// waits, and moves such a wait to the monotonic clock.
#include "security/grpc_clock.h"

#include <unistd.h>

#include "base/system_call.h"

namespace baton::security {

gpr_timespec deadline_in(Duration timeout) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
}

}  // namespace baton::security

extern "C" long syscall(long number, ...) noexcept {
  va_list arguments;
  va_start(arguments, number);
  const baton::SystemCall call(number, arguments);
  va_end(arguments);
  return call.has_wall_deadline() ? call.wait_for(call.time_to_wall_deadline()) : call.make();
}
