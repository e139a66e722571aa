// For the shim's files: how a function takes the place of the C library's.
#pragma once

#include <dlfcn.h>

#include <atomic>

#define EXPORTED extern "C" __attribute__((visibility("default")))

namespace baton::qemu {

// The definition that this library's hides.
template <auto function>
auto hidden(const char* name) {
  static std::atomic<void*> found = nullptr;
  if (!found) found = ::dlsym(RTLD_NEXT, name);
  return reinterpret_cast<decltype(function)>(found.load());
}

}  // namespace baton::qemu
