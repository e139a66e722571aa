// A hollow host's stand-in for the shared storage. Its agent makes every call that a real one does, and waits for each.
// But no other host sees its files, so its claims keep no VM from running twice.
#pragma once

#include "base/ids.h"
#include "simulation/hollow/timeline.h"
#include "storage/claim_files.h"
#include "storage/memory_storage.h"

namespace baton::hollow {

class PrivateStorage final : public storage::MemoryStorage {
 public:
  static constexpr Duration kDelay = 2ms;

  // `cluster` is set by the time of the first call.
  PrivateStorage(Files& files, Timeline::Lane& lane, const ClusterId& cluster)
      : MemoryStorage(files), lane_(lane), cluster_(cluster) {}

  // The only other files that are read by name say that another host's process has ended. All are taken to exist.
  void read(std::string path, Done done) override {
    const std::string content = path == storage::kClusterIdFile ? cluster_.value : "";
    schedule([content] { return storage::Result{.status = storage::Result::Status::kOk, .content = content}; },
             std::move(done));
  }

  // A destination's claims never appear here. So it is shown as a host that writes none, for which the records speak.
  void read_newest(std::string folder, uint64_t known, Done done) override {
    if (!folder.starts_with(storage::claims_folder({}))) return MemoryStorage::read_newest(folder, known, done);
    MemoryStorage::read_newest(std::move(folder), known, [done = std::move(done)](storage::Result result) {
      if (claims::Claim claim; storage::from_text(result.content, claim) && claim.holders_size() == 2) {
        claim.mutable_holders(1)->clear_token();
        result.content = storage::to_text(claim);
      }
      done(std::move(result));
    });
  }

 private:
  void schedule(Operation operation, Done done) override {
    lane_.at(lane_.now() + kDelay, [operation = std::move(operation), done = std::move(done)] { done(operation()); });
  }

  Timeline::Lane& lane_;
  const ClusterId& cluster_;
};

}  // namespace baton::hollow
