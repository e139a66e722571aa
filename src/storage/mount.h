// What a host knows of its mount: which storage it is, and whether Baton's promises hold on it.
//
// Claims on two storages exclude nothing of each other. So a run uses one storage only, and none but the one that the
// host's record names, if that names any.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/lifetime.h"
#include "baton/v1/api.pb.h"
#include "storage/retry.h"
#include "storage/storage.h"

namespace baton::storage {

class Mount {
 public:
  // `on_news`: advance() is due. A storage that has no id is given one from `seed`.
  Mount(Storage& storage, uint64_t seed, std::function<void()> on_news)
      : storage_(storage), seed_(seed), on_news_(std::move(on_news)) {}

  void begin(const ClusterId& cluster) { cluster_ = cluster; }
  // As in the host's record. The id may be empty.
  void set_recorded(const std::string& id);
  void set_verdict(const v1::HostStorage& recorded);
  // The file that lists this run. A folder that lacks it has replaced the one that the run has used, whatever its id.
  void set_registration(std::string path);
  // It makes no call while all is well, so it may not know that the folder has been replaced.
  void look_again() { in_doubt_ = true; }
  // Call after begin(), and at the time that it returns.
  Time advance(Time now);

  // Null until it has been read.
  const v1::HostStorage* found() const { return found_ ? &*found_ : nullptr; }
  bool is_usable() const { return found_ && found_->id() == id_in_use_ && !lacks_registration_; }
  // The host's storage is now another than the one that this run has used, so the agent must start again.
  bool is_replaced() const { return found_ && !is_usable() && is_allowed(found_->id()); }
  // Why it is not usable. Empty while that is not known.
  const std::string& error() const { return error_; }
  // Why the host must take on no VM, though it goes on with those that it has. Empty if it may.
  std::string refusal() const { return found_ ? found_->refusal() : ""; }
  // Why no guest may boot from its disks: other hosts have yet to show that it is no copy, or have shown that it is.
  const std::string& doubt() const { return doubt_; }
  bool is_copy() const { return is_copy_; }

 private:
  bool is_allowed(const std::string& id) const { return recorded_.empty() || id == recorded_; }
  void on_cluster_id(const Result& result);
  void read_id();
  void on_id(const Result& result);
  void give_id();
  void create_id(const std::string& id);
  void look_for_registration(const std::string& id, const std::string& refusal);
  void on_found(const std::string& id, const std::string& refusal);
  void decide();
  void fail(std::string error);

  Storage& storage_;
  const uint64_t seed_;
  const std::function<void()> on_news_;
  ClusterId cluster_;
  std::string recorded_;
  std::optional<v1::HostStorage> found_;
  std::string id_in_use_;
  std::string registration_;
  bool lacks_registration_ = false;
  std::string error_;
  std::string doubt_;
  bool is_copy_ = false;
  bool in_doubt_ = true;
  bool looking_ = false;
  uint64_t ids_offered_ = 0;
  // A mount may be refused for weeks, and on every host.
  Retry retry_{/*longest=*/4s};
  Lifetime lifetime_;
};

}  // namespace baton::storage
