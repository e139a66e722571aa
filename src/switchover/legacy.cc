// Makes one acknowledgment go as far as it safely can.
#include "switchover/legacy.h"

#include <algorithm>
#include <utility>

namespace baton::switchover {

std::optional<std::vector<Request>> LegacyMarkers::spend(const Ledger& ledger) {
  if (spent()) return std::nullopt;
  std::vector<Request> markers;
  for (uint32_t device = 0; device < ledger.devices(); ++device) {
    const std::optional<Request> request = ledger.latest(device);
    if (!request) return std::nullopt;
    markers.push_back(*request);
  }
  spent_on_ = std::move(markers);
  return spent_on_;
}

std::vector<uint32_t> LegacyMarkers::voided_by(const Ledger& ledger) const {
  std::vector<uint32_t> devices;
  if (!spent_on_) return devices;
  for (const Request& marker : *spent_on_) {
    if (ledger.latest_number(marker.device) != marker.number) devices.push_back(marker.device);
  }
  return devices;
}

bool LegacyResponder::on_marker(uint32_t device, uint64_t offset) {
  if (device >= lines_.size() || lines_[device].marker) return false;
  lines_[device].marker = offset;
  return true;
}

void LegacyResponder::on_loaded(uint32_t device, uint64_t offset) {
  Line& line = lines_.at(device);
  line.loaded = std::max(line.loaded, offset);
}

void LegacyResponder::on_batch(uint32_t device, uint64_t offset) {
  Line& line = lines_.at(device);
  line.newest_batch = std::max(line.newest_batch.value_or(0), offset);
}

bool LegacyResponder::take_acknowledgment() {
  const auto reached = [](const Line& line) { return line.marker && line.loaded >= *line.marker; };
  if (acknowledged_ || !std::ranges::all_of(lines_, reached)) return false;
  acknowledged_ = true;
  return true;
}

std::vector<uint32_t> LegacyResponder::regrown() const {
  std::vector<uint32_t> devices;
  for (uint32_t device = 0; device < lines_.size(); ++device) {
    const Line& line = lines_[device];
    if (line.marker && line.newest_batch >= line.marker) devices.push_back(device);
  }
  return devices;
}

}  // namespace baton::switchover
