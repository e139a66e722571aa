// No file tells of all the limits that apply, so it tries.
#include "qemu/process/spare_threads.h"

#include <mutex>
#include <thread>
#include <vector>

#include "base/system_error.h"

namespace baton::qemu {

void require_spare_threads(size_t count) try {
  std::mutex gate;
  std::vector<std::jthread> threads;
  const std::scoped_lock closed(gate);
  while (threads.size() < count) threads.emplace_back([&gate] { const std::scoped_lock passed(gate); });
} catch (const std::system_error& error) {
  throw_system_error("the host has too few threads to spare for a migration", error.code().value());
}

}  // namespace baton::qemu
