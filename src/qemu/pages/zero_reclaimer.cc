// Only pages of zeros that have just appeared are offered to the kernel. It would swap others out, if it could.
#include "qemu/pages/zero_reclaimer.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <condition_variable>
#include <cstring>
#include <fstream>
#include <functional>

#include "base/scheduling.h"
#include "qemu/shim/frames.h"

namespace baton::qemu {
namespace {

constexpr uint64_t kPage = hypervisor::kPage.count();
// QEMU allocates about 100 MiB in this time.
constexpr Duration kRest = 50ms;

// 0 if it has none.
uintptr_t find_mapping(pid_t process) {
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/memfd:guest-memory ") != std::string::npos) return std::stoull(line, nullptr, 16);
  }
  return 0;
}

}  // namespace

void ZeroReclaimer::set_reading(bool reading) try {
  const std::scoped_lock lock(mutex_);
  reading_ = reading;
  if (reading && !at_work_.exchange(true)) thread_ = std::jthread(std::bind_front(&ZeroReclaimer::work, this));
} catch (const std::system_error&) {
  // The machine is out of threads, and the memory stays allocated.
  at_work_ = false;
}

void ZeroReclaimer::work(const std::stop_token& stop) {
  set_haste(Haste::kNone);
  // QEMU may never answer.
  const std::stop_callback on_stop(stop, [this] { ::shutdown(shim_, SHUT_RDWR); });
  std::vector<Pages> absent(memory_.size().count() / kUnit);
  for (size_t unit = 0; unit < absent.size(); ++unit) absent[unit] = ~resident(unit * kUnit);

  std::condition_variable_any never;
  std::unique_lock lock(mutex_);
  for (bool was_reading = true; (was_reading || reading_) && !stop.stop_requested();) {
    never.wait_for(lock, stop, kRest, [] { return false; });
    was_reading = reading_;
    lock.unlock();
    for (size_t unit = 0; unit < absent.size() && !stop.stop_requested(); ++unit) {
      if (absent[unit].any()) sweep_unit(unit * kUnit, absent[unit]);
    }
    lock.lock();
  }
  at_work_ = false;
}

ZeroReclaimer::Pages ZeroReclaimer::resident(uint64_t offset) const {
  std::array<unsigned char, Pages().size()> states{};
  ::mincore(memory_.bytes(offset, kUnit).data(), kUnit, states.data());
  Pages pages;
  for (size_t page = 0; page < states.size(); ++page) pages[page] = (states[page] & 1) != 0;
  return pages;
}

// The pages are copied, since the kernel passes over any that a second process has mapped.
void ZeroReclaimer::sweep_unit(uint64_t offset, Pages& absent) {
  const Pages appeared = absent & resident(offset);
  if (appeared.none()) return;
  Pages zeros;
  for (size_t page = 0; page < appeared.size(); ++page) {
    static constexpr std::array<std::byte, kPage> kZeros{};
    std::array<std::byte, kPage> bytes;
    zeros[page] = appeared[page] &&
                  ::pread(memory_.fd(), bytes.data(), kPage, static_cast<off_t>(offset + page * kPage)) == kPage &&
                  std::memcmp(bytes.data(), kZeros.data(), kPage) == 0;
  }
  for (size_t first = 0, end = 0; first < zeros.size(); first = ++end) {
    while (end < zeros.size() && zeros[end]) ++end;
    if (end > first) page_out(offset + first * kPage, (end - first) * kPage);
  }
  absent = (absent & ~appeared) | (zeros & ~resident(offset));
}

void ZeroReclaimer::page_out(uint64_t offset, uint64_t length) {
  if (mapping_ == 0) mapping_ = find_mapping(qemu_);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it is an address of another process's.
  const AddressRange range{reinterpret_cast<void*>(mapping_ + offset), length};
  if (char done = 0; mapping_ != 0 && ::send(shim_, &range, sizeof range, MSG_NOSIGNAL) == sizeof range) {
    ::recv(shim_, &done, 1, 0);
  }
}

}  // namespace baton::qemu
