// Reads other hosts' beats for a controller, which has no mount.
#pragma once

#include "base/ids.h"
#include "base/lifetime.h"
#include "baton/cluster.pb.h"
#include "storage/storage.h"

namespace baton::host {

class Witness {
 public:
  // Whether that host has just been heard at that address. If not, it is dialled, so that a later call can tell.
  using Knock = std::function<bool(const HostName&, const std::string& address)>;

  Witness(storage::Storage& storage, Knock knock, std::function<void(cluster::HostMessage)> send)
      : storage_(storage), knock_(std::move(knock)), send_(std::move(send)) {}

  // The answer has no beats unless this host could write to the storage. If that is full or read-only, every beat
  // stops. A question is dropped while the last is unanswered, so that they cannot pile up in front of claims.
  void read(const cluster::Beats& question);

 private:
  void on_result();

  storage::Storage& storage_;
  Knock knock_;
  std::function<void(cluster::HostMessage)> send_;
  cluster::Beats answer_;
  int awaited_ = 0;
  bool is_writable_ = false;
  Lifetime lifetime_;
};

}  // namespace baton::host
