// Samples the state of a device's process while it owes a reply.
#include "simulation/vm/device/hang_detector.h"

#include <ctime>
#include <fstream>
#include <string>

#include "hypervisor/device_limits.h"

namespace baton::sim {
namespace {

// Nearly every reply comes sooner than this, and then no sample is ever taken.
constexpr Duration kSampleEvery = 100ms;
// A device spins once one reply has used this much of a processor, and what its writes would need at this rate.
constexpr Duration kMostCpuForAReply = 150ms;
constexpr Rate kSlowestWriting{100e6};

char state_of(pid_t pid) {
  std::ifstream file("/proc/" + std::to_string(pid) + "/stat");
  std::string line;
  std::getline(file, line);
  // The state follows the program's name, which is in brackets. A device is not blamed for an unreadable /proc.
  const size_t name_end = line.rfind(") ");
  return name_end == std::string::npos ? 'R' : line[name_end + 2];
}

}  // namespace

bool is_at_work(pid_t pid) {
  const char state = state_of(pid);
  return state == 'R' || state == 'D';
}

Activity activity_of(pid_t pid) {
  clockid_t clock{};
  timespec used{};
  if (::clock_getcpuclockid(pid, &clock) == 0) ::clock_gettime(clock, &used);
  return {state_of(pid) == 'D', std::chrono::seconds{used.tv_sec} + std::chrono::nanoseconds{used.tv_nsec}};
}

HangDetector::HangDetector(Time asked_at, Bytes writes)
    : next_sample_(asked_at + kSampleEvery), cpu_allowed_(kMostCpuForAReply + kSlowestWriting.time_for(writes)) {}

bool HangDetector::stuck() const {
  return cpu_used_ > cpu_allowed_ || blocked_ > kSampleEvery;
}

bool HangDetector::hung() const {
  return inactive_ >= hypervisor::kDeviceHungAfter || overdue();
}

void HangDetector::on_sample(Time now, bool at_work, Activity activity) {
  next_sample_ = now + kSampleEvery;
  waited_ += kSampleEvery;
  inactive_ = at_work ? Duration::zero() : inactive_ + kSampleEvery;
  blocked_ = activity.blocked ? blocked_ + kSampleEvery : Duration::zero();
  cpu_at_first_sample_ = cpu_at_first_sample_.value_or(activity.cpu_time);
  cpu_used_ = activity.cpu_time - *cpu_at_first_sample_;
}

}  // namespace baton::sim
