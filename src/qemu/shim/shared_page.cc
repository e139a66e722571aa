// The shim's side of the page.
#include "qemu/shim/shared_page.h"

#include <sys/mman.h>

#include <cstdlib>

namespace baton::qemu {
namespace {

SharedPage unshared;
// Set before QEMU has a second thread.
SharedPage* page = &unshared;

__attribute__((constructor)) void map_page() {
  const char* descriptor = std::getenv(kSharedPageVariable);
  if (!descriptor) return;
  void* const mapping = ::mmap(nullptr, sizeof(SharedPage), PROT_READ | PROT_WRITE, MAP_SHARED,
                               static_cast<int>(std::strtol(descriptor, nullptr, 10)), 0);
  if (mapping == MAP_FAILED) return;
  page = static_cast<SharedPage*>(mapping);
  page->is_kept = true;
}

}  // namespace

SharedPage& shared_page() {
  return *page;
}

}  // namespace baton::qemu
