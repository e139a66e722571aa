// The part of the shim that has the kernel reclaim pages of the guest's memory (pages/zero_reclaimer.h). Only the
// process that maps them may ask for that without privilege. baton-qemu sends an AddressRange, and gets a byte back.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <csignal>
#include <cstdlib>

#include "qemu/shim/frames.h"

namespace baton::qemu {
namespace {

int requests = -1;

void* serve(void* /*unused*/) {
  for (AddressRange range{}; ::recv(requests, &range, sizeof range, MSG_WAITALL) == sizeof range;) {
    ::madvise(range.begin, range.length, MADV_PAGEOUT);
    ::send(requests, "", 1, MSG_NOSIGNAL);
  }
  return nullptr;
}

__attribute__((constructor)) void start_serving() {
  const char* descriptor = std::getenv(kReclaimVariable);
  if (!descriptor) return;
  requests = static_cast<int>(std::strtol(descriptor, nullptr, 10));
  // QEMU takes its signals from a descriptor, which needs every thread to block them.
  sigset_t all{};
  sigset_t before{};
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  if (pthread_t thread{}; ::pthread_create(&thread, nullptr, serve, nullptr) != 0) ::shutdown(requests, SHUT_RDWR);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace
}  // namespace baton::qemu
