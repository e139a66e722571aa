// Follows the events of a VM's processes, and words the warning.
#include "host/vm_health.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "migration/convergence/device_watch.h"
#include "migration/warnings.h"

namespace baton::host {
namespace {

constexpr Duration kRecent = 1h;

}  // namespace

void VmHealth::on_event(const vm::Event& event) {
  if (event.has_found() || event.has_precopying()) hung_devices_.clear();
  if (event.has_found() || event.has_storage_trouble()) storage_trouble_ = event.storage_trouble();
  if (event.has_hung()) hung_devices_.assign(event.faulty_devices().begin(), event.faulty_devices().end());
}

void VmHealth::on_exit(Time now, bool crashed) {
  storage_trouble_.clear();
  hung_devices_.clear();
  std::erase_if(crashes_, [now](Time crash) { return crash <= now - kRecent; });
  if (crashed) crashes_.push_back(now);
}

std::string VmHealth::warning(Time now) const {
  std::vector<std::string> parts;
  if (!storage_trouble_.empty()) parts.push_back("its reads and writes wait for the storage: " + storage_trouble_);
  if (!hung_devices_.empty())
    parts.push_back(migration::name_devices(hung_devices_) + " hung, so " + migration::kCannotMigrate);
  if (const auto crashes = crashes_.end() - std::ranges::upper_bound(crashes_, now - kRecent); crashes > 1)
    parts.push_back(fmt::format("it has crashed {} times in the last hour", crashes));
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace baton::host
