// A host's labels are those that its agent declares, with operators' changes laid over them.
#pragma once

#include "baton/control.pb.h"

namespace baton::control {

inline void apply_label_changes(cluster::HostRecord& record) {
  auto& labels = *record.mutable_spec()->mutable_labels();
  for (const std::string& key : record.labels_removed()) labels.erase(key);
  for (const auto& [key, value] : record.labels_set()) labels[key] = value;
}

}  // namespace baton::control
