// Asks hosts whether they can use the shared storage at this moment, through whichever controller serves them. A host
// whose VMs are at rest does not touch the storage, so it would not otherwise know that its mount had failed.
#pragma once

#include <memory>

#include "control/hosts/gossiper.h"

namespace baton::control {

class StorageProbes {
 public:
  // It is repeated until it is answered, or until nobody holds it.
  struct Probe {
    // The question, and then the answer.
    cluster::StorageProbe message;
    Time asked_at;
    bool answered = false;
    std::function<void()> on_answer{};
  };

  StorageProbes(Context& context, Sessions& sessions, Gossiper& gossiper);

  // With `for_blocker`, the VM's owner also asks its process whether the images are still the files that it has open.
  std::shared_ptr<const Probe> ask(const std::string& host, const std::string& vm, bool for_blocker = false);
  // Any question that names a host.
  std::shared_ptr<const Probe> ask(cluster::StorageProbe question, std::function<void()> on_answer);
  // From a host that is attached here.
  void on_answer(const Host& host, const cluster::StorageProbe& answer);
  void on_gossip(const cluster::Gossip& gossip);

 private:
  void send(const cluster::StorageProbe& question);
  void take(const cluster::StorageProbe& answer);
  void repeat();

  Context& context_;
  Sessions& sessions_;
  Gossiper& gossiper_;
  // Both by id: this controller's questions, and when it last passed on each of the others'.
  std::map<uint64_t, std::weak_ptr<Probe>> asked_;
  std::map<uint64_t, Time> relayed_;
  Alarm alarm_;
};

}  // namespace baton::control
