// Samples the state of a device's process while it owes a reply.
#include "sim/hang_detector.h"

#include <fstream>
#include <string>

#include "hypervisor/device_limits.h"

namespace baton::sim {
namespace {

// Nearly every reply comes sooner than this, and then no sample is ever taken.
constexpr Duration kSampleEvery = 100ms;

}  // namespace

bool is_at_work(pid_t pid) {
  std::ifstream file("/proc/" + std::to_string(pid) + "/stat");
  std::string line;
  std::getline(file, line);
  // The state follows the program's name, which is in brackets. A device is not blamed for an unreadable /proc.
  const size_t name_end = line.rfind(") ");
  if (name_end == std::string::npos) return true;
  const char state = line[name_end + 2];
  return state == 'R' || state == 'D';
}

HangDetector::HangDetector(Time asked_at) : next_sample_(asked_at + kSampleEvery) {}

bool HangDetector::hung() const {
  return inactive_ >= hypervisor::kDeviceHungAfter || overdue();
}

void HangDetector::on_sample(Time now, bool at_work) {
  next_sample_ = now + kSampleEvery;
  waited_ += kSampleEvery;
  inactive_ = at_work ? Duration::zero() : inactive_ + kSampleEvery;
}

}  // namespace baton::sim
