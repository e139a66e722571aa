// A storage in memory, for hosts that are simulated or hollow.
#pragma once

#include <unordered_map>

#include "storage/series.h"
#include "storage/storage.h"

namespace baton::storage {

// One host's view of the files. A subclass decides how long each call takes, and whether it fails.
class MemoryStorage : public Storage {
 public:
  using Files = std::unordered_map<std::string, std::string>;

  explicit MemoryStorage(Files& files) : files_(files) {}

  void create(std::string path, std::string content, Done done) override;
  void extend(std::string path, uint64_t size, Done done) override;
  void read(std::string path, Done done) override;
  void look_for(std::string path, Done done) override;
  void read_newest(std::string folder, uint64_t known, Done done) override;
  void read_newest_claim(std::string folder, uint64_t known, Done done) override;
  void create_claim(std::string path, std::string content, Done done) override;
  void delete_claims_before(std::string folder, uint64_t number) override;
  void write_draft(std::string draft, std::string content, uint64_t known, Done done) override;
  void publish(std::string draft, std::string path, bool in_pause, Done done) override;
  void discard(std::string draft) override;
  void rehearse(std::string folder, std::function<void(Rehearsed)> done) override;
  // It has no locks, but takes a file IMAGE.lock for one.
  void look_for_lock(std::string image, std::string /*vm*/, Done done) override {
    read(image + ".lock", std::move(done));
  }
  void examine_mount(Done done) override;

  // What examine_mount says.
  std::string mount_refusal;

 protected:
  // Takes effect when it is called. It needs only the files, and so may outlive this object.
  using Operation = std::function<Result()>;

  static constexpr int kRequestsToRead = 4;

  // `requests`: how many FolderStorage makes of a server for that call, if nothing is cached and a search ends at once.
  virtual void schedule(int requests, Operation operation, Done done) = 0;

 private:
  Files& files_;
};

class MemorySeries final : public Series {
 public:
  MemorySeries(MemoryStorage::Files& files, const std::string& folder) : files_(files), prefix_(folder + '/') {}

 private:
  bool exists(uint64_t number) const override { return files_.contains(prefix_ + std::to_string(number)); }
  std::optional<std::string> read(uint64_t number) const override;
  uint64_t size_of(const char* name) const override;
  void raise_floor(uint64_t number) const override;
  void remove(uint64_t number) const override { files_.erase(prefix_ + std::to_string(number)); }

  MemoryStorage::Files& files_;
  const std::string prefix_;
};

}  // namespace baton::storage
