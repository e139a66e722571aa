// What an agent needs of the storage that all hosts share: small files, most of which never change.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace baton::storage {

// Holds the cluster's id, and perhaps white space after it. No agent creates it, since a folder that is not mounted
// looks like a new one.
inline constexpr const char* kClusterIdFile = "cluster-id";

struct Result {
  enum class Status {
    kOk,
    // From a read: the storage is sure that there is no such file.
    kAbsent,
    // From `create`: the name is taken, perhaps by an earlier try of the same call. That file is durable.
    kExists,
    // Nothing is known. A file that was to be created may exist, or may yet appear.
    kFailed,
  };

  Status status = Status::kFailed;
  // Of the file that `read_newest` found; or the size that `extend` has made durable.
  uint64_t number = 0;
  std::string content{};
  // With kFailed: what failed, on which path, for an operator.
  std::string error{};
};

// Paths are relative, with '/' between their parts. No call blocks. Each calls `done` once, on the agent's thread, and
// never before it returns; while the storage hangs, that may take for ever. Calls may finish in any order.
class Storage {
 public:
  using Done = std::function<void(Result)>;

  virtual ~Storage() = default;
  // Of all who create one path, at most one succeeds. Nobody sees the file until it is whole, and kOk means that it is
  // durable. Missing folders are created.
  virtual void create(std::string path, std::string content, Done done) = 0;
  // Makes the file at least `size` bytes long, and that durable. No call ever shortens it, however late it lands.
  virtual void extend(std::string path, uint64_t size, Done done) = 0;
  virtual void read(std::string path, Done done) = 0;
  // For an operator's file, such as an image, which may be large or behind a link. The answer need have no content.
  virtual void look_for(std::string path, Done done) { read(std::move(path), std::move(done)); }
  // The folder's files are named 1, 2, 3 and so on, with no gap; other names do not count. Reads the last. File `known`
  // exists, unless that is 0, so a search may begin there. A folder that is missing or has no such file gives kAbsent.
  // If `known` is 0 it also fails where this host could not create a file, since a host takes a VM on after that read.
  virtual void read_newest(std::string folder, uint64_t known, Done done) = 0;
};

}  // namespace baton::storage
