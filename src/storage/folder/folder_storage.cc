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
// More, which the other calls leave free.
constexpr size_t kWorkersForPauses = 4;
// Guests' writes leave the others to claims, even while the mount hangs.
constexpr size_t kMostExtending = kMostWorkers / 2;
// By default, the limit on a call is then two weeks.
constexpr size_t kMostDoublings = 16;
// A host that moves no VM keeps no thread or process for its storage.
constexpr Duration kLongestIdle = 5s;

// Its timing must meet the same queues.
bool is_part_of_a_pause(const DiskCall& call) {
  return (call.kind == DiskCall::kStoragePublish && call.number != 0) || call.kind == DiskCall::kStorageRehearse;
}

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
    const bool is_urgent = is_part_of_a_pause(job.call);
    const auto place = is_urgent ? std::ranges::find_if_not(jobs_, is_part_of_a_pause, &Job::call) : jobs_.end();
    const auto added = jobs_.insert(place, std::move(job));
    changed_.notify_one();
    if (jobs_.size() <= threads_ - busy_ || threads_ >= kMostWorkers + (is_urgent ? kWorkersForPauses : 0)) return;
    try {
      std::thread(&Workers::work, shared_from_this()).detach();
      ++threads_;
    } catch (const std::system_error& error) {
      if (threads_ > 0) return;
      answer(added->number, failure(error.what()));
      jobs_.erase(added);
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
    const auto has_news = [this] {
      return owner_ == nullptr || (!jobs_.empty() && (busy_ < kMostWorkers || is_part_of_a_pause(jobs_.front().call)));
    };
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

void FolderStorage::read_newest_claim(std::string folder, uint64_t known, Done done) {
  call({.kind = DiskCall::kStorageReadNewestClaim, .number = known}, folder, "", std::move(done));
}

void FolderStorage::create_claim(std::string path, std::string content, Done done) {
  call({DiskCall::kStorageCreateClaim}, path, content, std::move(done));
}

void FolderStorage::delete_claims_before(std::string folder, uint64_t number) {
  call({.kind = DiskCall::kStorageDeleteClaims, .number = number}, folder, "", [](const Result&) {});
}

void FolderStorage::write_draft(std::string draft, std::string content, uint64_t known, Done done) {
  call({.kind = DiskCall::kStorageWriteDraft, .number = known}, draft, content, std::move(done));
}

void FolderStorage::publish(std::string draft, std::string path, bool in_pause, Done done) {
  call({.kind = DiskCall::kStoragePublish, .number = in_pause ? 1U : 0U}, path, draft, std::move(done));
}

void FolderStorage::discard(std::string draft) {
  call({DiskCall::kStorageDiscard}, draft, "", [](const Result&) {});
}

void FolderStorage::rehearse(std::string folder, std::function<void(Rehearsed)> done) {
  call({DiskCall::kStorageRehearse}, folder, "", [done = std::move(done)](const Result& result) {
    hypervisor::RehearsalTimes times;
    if (result.content.size() == sizeof times) std::memcpy(&times, result.content.data(), sizeof times);
    done({from_us(times.outside_pause_us), from_us(times.lock_us), result.error});
  });
}

void FolderStorage::look_for_lock(std::string image, std::string vm, Done done) {
  call({DiskCall::kStorageLookForLock}, image, vm, std::move(done));
}

void FolderStorage::examine_mount(Done done) {
  call({DiskCall::kStorageExamineMount}, "", "", [this, done = std::move(done)](Result result) {
    if (allows_any_mount_) result.content.clear();
    done(std::move(result));
  });
}

void FolderStorage::expect(std::string id, bool sound, std::function<void()> on_change) {
  expected_id_ = std::move(id);
  expects_sound_mount_ = sound && !allows_any_mount_;
  on_change_ = std::move(on_change);
}

void FolderStorage::call(DiskCall call, const std::string& path, const std::string& content, Done done) {
  waiting_[++calls_] = [this, done = std::move(done)](Result result) {
    const bool has_changed = result.status == Result::Status::kFailed &&
                             std::exchange(result.number, 0) == hypervisor::StorageAnswer::kMountHasChanged;
    // A copy, since it may replace itself.
    if (const std::function<void()> on_change = has_changed ? on_change_ : nullptr) on_change();
    done(std::move(result));
  };
  call.offset = expects_sound_mount_ ? 1 : 0;
  const std::string ids = cluster_.value + (expected_id_.empty() ? "" : '/' + expected_id_ + '/' + expected_file_);
  workers_->add({calls_, call, folder_.native() + '\0' + ids + '\0' + path + '\0' + content});
}

}  // namespace baton::storage
