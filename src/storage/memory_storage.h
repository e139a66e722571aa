// A storage in memory, for hosts that are simulated or hollow.
#pragma once

#include <unordered_map>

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
  void read_newest(std::string folder, uint64_t known, Done done) override;

 protected:
  // Takes effect when it is called. It needs only the files, and so may outlive this object.
  using Operation = std::function<Result()>;

  virtual void schedule(Operation operation, Done done) = 0;

 private:
  Files& files_;
};

}  // namespace baton::storage
