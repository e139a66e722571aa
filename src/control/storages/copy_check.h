// Tells a copy of a storage folder from the original, whose id it has too. A VM that restarted on a copy would have old
// disks and old claims.
//
// Each run of an agent registers on its storage. Before that storage counts as confirmed, other hosts that have the
// same id are asked whether they see the registration. If none is up, or can say, the host keeps the verdict of its
// last run, for as long as a host that is not fenced may have the original. A witness that does not see a run has
// itself checked again.
#pragma once

#include "control/migrations/storage_probes.h"

namespace baton::control {

class CopyCheck {
 public:
  CopyCheck(Context& context, const Sessions& sessions, StorageProbes& probes);

  // Returns false if there is nothing to check. Otherwise it records the storage in time.
  bool takes_on(const Host& host, const v1::HostStorage& found, uint64_t registration);

 private:
  struct Check {
    v1::HostStorage found;
    // With no host.
    cluster::StorageProbe question;
    std::vector<std::shared_ptr<const StorageProbes::Probe>> asked{};
    Time began;
  };

  const Host* next_witness(const Host& host, const Check& check) const;
  // Returns whether the check is over.
  bool advance(const Host& host, Check& check);
  void advance_all();

  Context& context_;
  const Sessions& sessions_;
  StorageProbes& probes_;
  // By host.
  std::map<std::string, Check> checks_;
  Alarm alarm_;
};

}  // namespace baton::control
