// The events of a history (workloads/README.md) that tell of one host's part in an attempt.
#pragma once

#include <vector>

#include "base/history.h"
#include "host/daemon/names.h"

namespace baton::host {

inline void record_attempt(const History& history, std::string_view event, const HostName& host,
                           const Observer::Subject& subject, std::initializer_list<History::Field> more) {
  const std::string attempt = attempt_label(subject.vm, subject.attempt);
  std::vector<History::Field> fields{{"vm", subject.vm.value},
                                     {"host", host.value},
                                     {"attempt", attempt},
                                     {"migration", subject.migration},
                                     {"role", name_of(subject.role)},
                                     {"peer", subject.peer.value}};
  fields.insert(fields.end(), more);
  history.record(Time::clock::now(), event, fields);
}

}  // namespace baton::host
