// Joins FolderStorage to a loop that only polls.
#include "simulation/vm/process/journal_storage.h"

#include <sys/eventfd.h>

#include "base/system_error.h"

namespace baton::sim {

JournalStorage::JournalStorage(const std::filesystem::path& folder, ClusterId cluster)
    : finished_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), storage_(folder, [this](std::function<void()> delivery) {
        const std::scoped_lock lock(mutex_);
        delivery_ = std::move(delivery);
        ::eventfd_write(finished_.get(), 1);
      }) {
  if (!finished_) throw_system_error("cannot prepare to use the guests' storage");
  storage_.set_cluster(std::move(cluster));
}

void JournalStorage::begin(const journal::Call& call) {
  const auto done = [this](storage::Result result) { result_ = std::move(result); };
  switch (call.kind) {
    case journal::Call::Kind::kCreate:
      return storage_.create(call.path, call.bytes, done);
    case journal::Call::Kind::kRead:
      return storage_.read(call.path, done);
    case journal::Call::Kind::kReadNewest:
      return storage_.read_newest(call.path, 0, done);
    case journal::Call::Kind::kWrite:
      return storage_.write(call.path, call.offset, call.bytes, done);
    case journal::Call::Kind::kMakeEmpty:
      return storage_.truncate(call.path, 0, done);
  }
}

storage::Result JournalStorage::finish() {
  eventfd_t count = 0;
  ::eventfd_read(finished_.get(), &count);
  const std::scoped_lock lock(mutex_);
  std::exchange(delivery_, {})();
  return std::move(result_);
}

}  // namespace baton::sim
