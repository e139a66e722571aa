// A thread makes the calls, and is polled.
#include "qemu/claims/mark_raiser.h"

#include <sched.h>

#include <thread>

#include "base/log.h"
#include "base/scheduling.h"
#include "storage/storage_mark.h"

namespace baton::qemu {
namespace {

constexpr Duration kLookForAnswerEvery = 50ms;

uint64_t raise_mark(const storage::Folder& folder, uint64_t recorded) try {
  set_haste(Haste::kNone);
  // It changes the umask.
  ::unshare(CLONE_FS);
  const uint64_t found = folder.size_of(storage::kMarkName);
  if (found < recorded)
    throw std::runtime_error("the folder is an old copy: " + storage::describe_marks(found, recorded));
  return folder.extend(storage::kMarkName, found + 1);
} catch (const std::runtime_error& error) {
  log::warning("cannot raise the storage's mark", {{"why", error.what()}});
  return 0;
}

}  // namespace

void MarkRaiser::begin(uint64_t recorded) {
  if (result_.valid()) return;
  std::packaged_task<uint64_t()> task([folder = folder_, recorded] { return raise_mark(*folder, recorded); });
  std::future<uint64_t> result = task.get_future();
  try {
    std::thread(std::move(task)).detach();
    result_ = std::move(result);
  } catch (const std::system_error&) {
    // The controller asks again.
    return;
  }
}

void MarkRaiser::watch(hypervisor::Poller& poller) const {
  if (result_.valid()) poller.wake_by(Time::clock::now() + kLookForAnswerEvery);
}

std::optional<uint64_t> MarkRaiser::take_result() {
  if (!result_.valid() || result_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  return result_.get();
}

}  // namespace baton::qemu
