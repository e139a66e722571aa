// Samples the state of a device's process while it owes a reply.
#include "simulation/vm/device/hang_detector.h"

#include <unistd.h>

#include <ctime>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

#include "hypervisor/device_limits.h"

namespace baton::sim {
namespace {

// Nearly every reply comes sooner than this, and then no sample is ever taken.
constexpr Duration kSampleEvery = 100ms;
// A device spins once one reply has used this much of a processor, and what its writes would need at this rate.
constexpr Duration kMostCpuForAReply = 150ms;
constexpr Rate kSlowestWriting{100e6};

struct ThreadStatus {
  char state = 'R';
  Duration user_time{};
};

ThreadStatus main_thread_of(pid_t pid) {
  constexpr int kFieldsBetween = 10;
  std::ifstream file("/proc/" + std::to_string(pid) + "/task/" + std::to_string(pid) + "/stat");
  std::string line;
  std::getline(file, line);
  // The state follows the program's name, which is in brackets. A device is not blamed for an unreadable /proc.
  const size_t name_end = line.rfind(") ");
  if (name_end == std::string::npos) return {};
  std::istringstream fields(line.substr(name_end + 3));
  std::string skipped;
  for (int field = 0; field < kFieldsBetween; ++field) fields >> skipped;
  int64_t ticks = 0;
  fields >> ticks;
  return {line[name_end + 2], ticks * (Duration{1s} / ::sysconf(_SC_CLK_TCK))};
}

}  // namespace

bool is_at_work(pid_t pid) {
  const char state = main_thread_of(pid).state;
  return state == 'R' || state == 'D';
}

Activity activity_of(pid_t pid) {
  clockid_t clock{};
  timespec used{};
  if (::clock_getcpuclockid(pid, &clock) == 0) ::clock_gettime(clock, &used);
  const ThreadStatus thread = main_thread_of(pid);
  return {thread.state == 'D', std::chrono::seconds{used.tv_sec} + std::chrono::nanoseconds{used.tv_nsec},
          thread.user_time};
}

HangDetector::HangDetector(Time asked_at, Bytes writes)
    : next_sample_(asked_at + kSampleEvery), cpu_allowed_(kMostCpuForAReply + kSlowestWriting.time_for(writes)) {}

void HangDetector::allow_rewriting(Bytes state) {
  cpu_for_rewriting_ = kSlowestWriting.time_for(state);
}

bool HangDetector::stuck() const {
  return cpu_used_ > cpu_allowed_ || blocked_ > kSampleEvery;
}

bool HangDetector::hung() const {
  const Duration spun = computed_ - cpu_allowed_ - cpu_for_rewriting_;
  return std::max(inactive_, spun) >= hypervisor::kDeviceHungAfter || overdue();
}

void HangDetector::on_sample(Time now, bool at_work, Activity activity) {
  next_sample_ = now + kSampleEvery;
  waited_ += kSampleEvery;
  inactive_ = at_work ? Duration::zero() : inactive_ + kSampleEvery;
  blocked_ = activity.blocked ? blocked_ + kSampleEvery : Duration::zero();
  cpu_at_first_sample_ = cpu_at_first_sample_.value_or(activity.cpu_time);
  cpu_used_ = activity.cpu_time - *cpu_at_first_sample_;
  // A virtual processor that was taken away may charge all of that time to the thread that it was running.
  if (const auto before = std::exchange(last_user_time_, activity.user_time)) {
    computed_ += std::clamp(activity.user_time - *before, Duration::zero(), kSampleEvery);
  }
}

}  // namespace baton::sim
