// QEMU aborts if it cannot start a thread, as it must for a migration or for a disk's requests. Once it has a guest to
// lose, it waits for one instead.
#include <pthread.h>
#include <unistd.h>

#include <cerrno>

#include "qemu/shim/interposing.h"
#include "qemu/shim/shared_page.h"

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
EXPORTED int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                            void* argument) noexcept {
  using namespace baton::qemu;
  constexpr useconds_t kTryAgainAfterUs = 10'000;
  for (;; ::usleep(kTryAgainAfterUs)) {
    const int error = hidden<::pthread_create>("pthread_create")(thread, attributes, start, argument);
    if (error != EAGAIN || !shared_page().has_run) return error;
  }
}
