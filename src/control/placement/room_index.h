// Finds the hosts that have room for a VM, without a look at those that have none.
//
// Hosts are grouped by their offer, their size, their free devices, and their free memory to within a factor of two. A
// search visits groups, whose number depends on how large hosts are and not on how many there are.
#pragma once

#include <absl/functional/function_ref.h>

#include <unordered_map>

#include "control/placement/need.h"

namespace baton::control {

using HostFilter = absl::FunctionRef<bool(const Host&)>;

class RoomIndex {
 public:
  struct Entry : Room {
    // Of the host's name. It breaks ties, so that neighbours in a group are seldom in one rack.
    uint64_t hash = 0;
  };
  struct LeastLoadedFirst {
    bool operator()(const Entry* left, const Entry* right) const;
  };
  struct MostMemoryFirst {
    bool operator()(const Entry* left, const Entry* right) const;
  };
  struct ByOffer {
    bool operator()(const Offer* left, const Offer* right) const { return left != right && *left < *right; }
  };
  using ByMemory = std::set<const Entry*, MostMemoryFirst>;
  // Never empty. Its hosts differ only in whether they have the memory for a VM.
  struct Group {
    std::set<const Entry*, LeastLoadedFirst> by_load;
    ByMemory by_memory;
  };
  // By what is free, the fullest first, and by size class.
  using Groups = std::map<std::pair<Resources, int>, Group>;

  RoomIndex() = default;
  RoomIndex(const RoomIndex&) = delete;
  RoomIndex& operator=(const RoomIndex&) = delete;

  // The offer must outlive the host's time in the index.
  void set(const Room& room);
  void erase(const Host& host);

  // Each of these is null if there is none.
  const Room* room_on(const Host& host) const;
  // One of the fullest that the VM fits, other than those to skip.
  const Room* find(const Need& need, HostFilter skip) const;
  const Room* find(const Offer& offer, const Need& need, HostFilter skip) const;

  // Shows `counts` the hosts of each group that the VM fits, until it has counted `enough` of that group. The least
  // loaded come first; or those with the most memory, if some have too little.
  void sample(const Offer& offer, const Need& need, int enough, absl::FunctionRef<bool(const Room&)> counts) const;
  const std::map<const Offer*, Groups, ByOffer>& offers() const { return offers_; }

 private:
  const Groups& groups_of(const Offer& offer) const;

  std::unordered_map<const Host*, Entry> entries_;
  std::map<const Offer*, Groups, ByOffer> offers_;
};

}  // namespace baton::control
