// A hollow host's stand-in for the shared storage. Its agent makes every call that a real one does, and waits for each.
// But no other host sees its files, so its claims keep no VM from running twice.
#pragma once

#include "base/ids.h"
#include "simulation/hollow/file_server.h"
#include "simulation/hollow/timeline.h"
#include "storage/memory_storage.h"

namespace baton::hollow {

class PrivateStorage final : public storage::MemoryStorage {
 public:
  // `cluster` is set by the time of the first call.
  PrivateStorage(Files& files, FileServer& server, Timeline::Lane& lane, const ClusterId& cluster)
      : MemoryStorage(files), server_(server), lane_(lane), cluster_(cluster) {}

  // What other hosts or an operator would have written is taken to exist, such as a note that a process has ended.
  void read(std::string path, Done done) override {
    if (path.find("/journal-") != std::string::npos) return MemoryStorage::read(std::move(path), std::move(done));
    std::string content;
    if (path == storage::kClusterIdFile) content = cluster_.value;
    if (path == storage::kStorageIdFile) content = "hollow";  // One id for all, so that VMs may move between them.
    schedule(
        kRequestsToRead,
        [content] { return storage::Result{.status = storage::Result::Status::kOk, .content = content}; },
        std::move(done));
  }

 private:
  void schedule(int requests, Operation operation, Done done) override {
    lane_.at(server_.book(lane_.now(), requests),
             [operation = std::move(operation), done = std::move(done)] { done(operation()); });
  }

  FileServer& server_;
  Timeline::Lane& lane_;
  const ClusterId& cluster_;
};

}  // namespace baton::hollow
