// Which hosts are on the same machine, by what their agents have reported.
#pragma once

#include <optional>
#include <unordered_map>

#include "control/state/fleet.h"

namespace baton::control {

class Machines {
 public:
  void on_host(const Host& host);

  // Some vendors give every board the same.
  bool has_own_uuid(const Host& host) const;
  // The host as which the machine of this silent one has been heard since, as after a rename. Usually null.
  const Host* later_name_of(const Host& host) const;
  // The host as which that machine was last known. Null if there is none, or it could be any of several machines.
  const Host* latest_name_of(const cluster::Machine& machine) const;
  // The host as which the machine of this silent one is up now, even after a reboot. Null if none is known to be.
  const Host* present_name_of(const Host& host) const;

 private:
  // Hashes of what may identify a machine. 0: it has none.
  struct Marks {
    size_t uuid = 0;
    size_t first_card = 0;
    // Of one boot and one run directory.
    size_t locks = 0;

    bool operator==(const Marks&) const = default;
  };
  using Hosts = std::set<const Host*, ByName>;

  static Marks marks_of(const Host& host);
  static Marks marks_of(const cluster::Machine& machine);
  const Hosts& hosts_with(size_t mark) const;
  // Absent if no host with that mark could be the machine. Null if several machines could.
  std::optional<const Host*> latest_with(size_t mark, const cluster::Machine& machine) const;

  std::unordered_map<const Host*, Marks> marks_;
  std::unordered_map<size_t, Hosts> hosts_by_mark_;
};

}  // namespace baton::control
