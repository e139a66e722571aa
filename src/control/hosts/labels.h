// A host's labels are those that its agent declares, with operators' changes laid over them.
#pragma once

#include "baton/control.pb.h"

namespace baton::control {

inline void apply_label_changes(cluster::HostRecord& record) {
  auto& labels = *record.mutable_spec()->mutable_labels();
  for (const std::string& key : record.labels_removed()) labels.erase(key);
  for (const auto& [key, value] : record.labels_set()) labels[key] = value;
}

// Dates what may have brought the host into a rollout, since its VMs' notice counts from then.
inline void date_changes(const cluster::HostRecord& before, cluster::HostRecord& record, uint64_t now_ms) {
  if (!before.has_spec() || (before.removed() && !record.removed())) {
    record.set_joined_at(now_ms);
    record.clear_labels_since();
    return;
  }
  if (record.spec().rack() != before.spec().rack()) record.set_rack_since(now_ms);
  const auto& had = before.spec().labels();
  for (const auto& [key, value] : had) {
    if (!record.spec().labels().contains(key)) record.mutable_labels_since()->erase(key);
  }
  for (const auto& [key, value] : record.spec().labels()) {
    if (!had.contains(key) || had.at(key) != value) (*record.mutable_labels_since())[key] = now_ms;
  }
}

}  // namespace baton::control
