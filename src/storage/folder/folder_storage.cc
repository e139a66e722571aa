// A queue of calls, and the threads that pass them to baton-disk.
#include "storage/folder/folder_storage.h"

#include <condition_variable>
#include <cstring>
#include <deque>
#include <mutex>
#include <thread>

#include "hypervisor/disk/disk.h"

namespace baton::storage {
namespace {

using hypervisor::Disk;
using hypervisor::DiskCall;

// Calls mostly wait for syncs, which a filesystem does together if they come together.
constexpr size_t kMostWorkers = 8;
// Guests' writes leave the others to claims, for which a paused guest may be waiting.
constexpr size_t kMostExtending = kMostWorkers / 2;
// By default, the limit on a call is then two weeks.
constexpr size_t kMostDoublings = 16;
// A host that moves no VM keeps no thread or process for its storage.
constexpr Duration kLongestIdle = 5s;

Result failure(const std::string& why) {
  return {.error = "cannot reach the storage through baton-disk: " + why};
}

Result carry_out(Disk& disk, DiskCall call, const std::string& given) {
  const std::optional<std::string> answer = disk.use_storage(call, given);
  if (!answer && errno == EAGAIN) return {.error = "it does not answer"};
  hypervisor::StorageAnswer head;
  if (!answer || answer->size() < sizeof head) return failure(std::generic_category().message(errno));
  std::memcpy(&head, answer->data(), sizeof head);
  Result result{.status = static_cast<Result::Status>(head.status), .number = head.number};
  (result.status == Result::Status::kFailed ? result.error : result.content) = answer->substr(sizeof head);
  return result;
}

}  // namespace

// Its threads are never joined, and keep it alive.
class FolderStorage::Workers : public std::enable_shared_from_this<Workers> {
 public:
  struct Job {
    uint64_t number = 0;
    DiskCall call;
    std::string given;
  };

  Workers(FolderStorage& owner, Post post, Duration patience)
      : owner_(&owner), post_(std::move(post)), patience_(patience) {}

  void add(Job job) {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    changed_.notify_one();
    if (jobs_.size() <= threads_ - busy_ || threads_ == kMostWorkers) return;
    try {
      std::thread(&Workers::work, shared_from_this()).detach();
      ++threads_;
    } catch (const std::system_error& error) {
      if (threads_ > 0) return;
      answer(jobs_.back().number, failure(error.what()));
      jobs_.pop_back();
    }
  }

  void abandon() {
    const std::scoped_lock lock(mutex_);
    owner_ = nullptr;
    changed_.notify_all();
  }

 private:
  void work() {
    Disk disk;
    std::unique_lock lock(mutex_);
    const auto has_news = [this] { return !jobs_.empty() || owner_ == nullptr; };
    while (changed_.wait_for(lock, kLongestIdle, has_news) && owner_ != nullptr) {
      const Job job = std::move(jobs_.front());
      jobs_.pop_front();
      ++busy_;
      lock.unlock();
      // No signal ends some calls. So that such processes do not pile up, each full set of them doubles the limit.
      disk.set_limit(patience_ * (1 << std::min<size_t>(Disk::left_behind() / kMostWorkers, kMostDoublings)));
      Result result = carry_out(disk, job.call, job.given);
      lock.lock();
      --busy_;
      if (owner_ != nullptr) answer(job.number, std::move(result));
    }
    --threads_;
  }

  void answer(uint64_t number, Result result) {
    post_([self = shared_from_this(), number, result = std::move(result)] {
      if (self->owner_ != nullptr) self->owner_->waiting_.extract(number).mapped()(result);
    });
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  // Only the agent's thread changes it.
  FolderStorage* owner_;
  const Post post_;
  const Duration patience_;
  std::deque<Job> jobs_;
  size_t threads_ = 0;
  size_t busy_ = 0;
};

FolderStorage::FolderStorage(std::filesystem::path folder, Post post, Duration patience)
    : folder_(std::move(folder)), workers_(std::make_shared<Workers>(*this, std::move(post), patience)) {}

FolderStorage::~FolderStorage() {
  workers_->abandon();
}

void FolderStorage::create(std::string path, std::string content, Done done) {
  call({DiskCall::kStorageCreate}, path, content, std::move(done));
}

void FolderStorage::extend(std::string path, uint64_t size, Done done) {
  extensions_.push_back({std::move(path), size, std::move(done)});
  start_extensions();
}

void FolderStorage::start_extensions() {
  for (; extending_ < kMostExtending && !extensions_.empty(); extensions_.pop_front()) {
    Extension& next = extensions_.front();
    ++extending_;
    call({.kind = DiskCall::kStorageExtend, .number = next.size}, next.path, "",
         [this, done = std::move(next.done)](Result result) {
           --extending_;
           start_extensions();
           done(std::move(result));
         });
  }
}

void FolderStorage::read(std::string path, Done done) {
  call({DiskCall::kStorageRead}, path, "", std::move(done));
}

void FolderStorage::look_for(std::string path, Done done) {
  call({DiskCall::kStorageLookFor}, path, "", std::move(done));
}

void FolderStorage::read_newest(std::string folder, uint64_t known, Done done) {
  call({.kind = DiskCall::kStorageReadNewest, .number = known}, folder, "", std::move(done));
}

void FolderStorage::call(DiskCall call, const std::string& path, const std::string& content, Done done) {
  waiting_[++calls_] = std::move(done);
  workers_->add({calls_, call, folder_.native() + '\0' + cluster_.value + '\0' + path + '\0' + content});
}

}  // namespace baton::storage
