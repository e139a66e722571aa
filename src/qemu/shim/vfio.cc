// The shim's part for VFIO devices, whose states and streams are baton-qemu's business (vfio/live/bank.h).
//
// It passes on each device's descriptor. To QEMU each then seems to have no precopy and an empty stream, and to obey at
// once, so QEMU never stops, starts or resets one for a migration. QEMU still saves their configuration space and
// interrupts, and tracks their DMA.
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstdarg>
#include <cstdlib>
#include <cstring>

#include "qemu/shim/frames.h"
#include "qemu/shim/interposing.h"
#include "qemu/vfio/uapi.h"

namespace baton::qemu::vfio {
namespace {

// It is set before QEMU has a second thread.
int borrower = -1;

__attribute__((constructor)) void find_borrower() {
  if (const char* number = std::getenv(kDevicesVariable)) borrower = static_cast<int>(std::strtol(number, nullptr, 10));
}

void lend(int function) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof function)> control{};
  char byte = 0;
  iovec data{&byte, 1};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* const rights = CMSG_FIRSTHDR(&message);
  *rights = {.cmsg_len = CMSG_LEN(sizeof function), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &function, sizeof function);
  ::sendmsg(borrower, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

// False if the call is one for the kernel.
bool answer(void* call) {
  switch (static_cast<const vfio_device_feature*>(call)->flags) {
    case VFIO_DEVICE_FEATURE_GET | VFIO_DEVICE_FEATURE_MIGRATION:
      static_cast<FeatureCall<uint64_t>*>(call)->data = VFIO_MIGRATION_STOP_COPY | VFIO_MIGRATION_P2P;
      return true;
    case VFIO_DEVICE_FEATURE_GET | kStopCopySizeFeature:
      // QEMU makes a buffer of this size, and takes an empty one for a lack of memory.
      static_cast<FeatureCall<uint64_t>*>(call)->data = 1;
      return true;
    case VFIO_DEVICE_FEATURE_SET | VFIO_DEVICE_FEATURE_MIG_DEVICE_STATE: {
      StateChange& change = static_cast<FeatureCall<StateChange>*>(call)->data;
      const bool has_stream = change.state == State::kStopCopy || change.state == State::kResuming;
      change.stream = has_stream ? ::open("/dev/null", O_RDWR | O_CLOEXEC) : -1;
      return true;
    }
    default:
      return false;
  }
}

}  // namespace
}  // namespace baton::qemu::vfio

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
EXPORTED int ioctl(int fd, unsigned long request, ...) noexcept {
  using namespace baton::qemu::vfio;
  va_list rest;
  va_start(rest, request);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  if (borrower >= 0 && request == VFIO_DEVICE_FEATURE && answer(argument)) return 0;
  const int result = baton::qemu::hidden<::ioctl>("ioctl")(fd, request, argument);
  if (borrower >= 0 && request == VFIO_GROUP_GET_DEVICE_FD && result >= 0) lend(result);
  return result;
}
