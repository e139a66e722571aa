// A disk can hang, and a call that waits for it cannot be cut short. So its thread is left behind.
#pragma once

#include <future>
#include <optional>
#include <system_error>
#include <thread>

#include "base/units.h"

namespace baton {

// The job's result, or nothing if it takes longer than `limit` or no thread can be started. The job may outlive this
// call, so it must own all that it uses.
template <typename Job>
std::optional<std::invoke_result_t<Job>> unless_disk_hangs(Duration limit, Job job) {
  std::packaged_task<std::invoke_result_t<Job>()> task(std::move(job));
  auto result = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  if (result.wait_for(limit) != std::future_status::ready) return std::nullopt;
  return result.get();
}

}  // namespace baton
