// What an agent needs of the storage that all hosts share: small files, most of which never change.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/units.h"

namespace baton::storage {

// Holds the cluster's id, and perhaps white space after it. No agent creates it, since a folder that is not mounted
// looks like a new one.
inline constexpr const char* kClusterIdFile = "cluster-id";
// Tells one of a cluster's storages from another, in the same form. The first agent that finds none creates it.
inline constexpr const char* kStorageIdFile = "storage-id";

// For an operator.
inline std::string describe_wrong_storage(const std::string& found, const std::string& expected) {
  return "--storage-dir is storage " + found + ", but this host's VMs are on storage " + expected +
         "; mount that one, or see \"Replacing a lost storage\" in storage.md";
}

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
  // Of the file that a search found; the size that `extend` has made durable, or that `look_for` found; or the floor
  // as it was after a claim had been created, or had been found to exist.
  uint64_t number = 0;
  std::string content{};
  // With kFailed: what failed, on which path, for an operator.
  std::string error{};
};

struct Rehearsed {
  // How much of the call a pause would not have to wait for, and what one request about a lock took.
  Duration outside_pause{};
  Duration one_lock{};
  // Empty if it succeeded.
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
  // For an operator's file, such as an image, which may be large or behind a link. The answer's content, if it has
  // any, is the file's inode and time of birth, with a space between. A path that ends in '/' is that of a folder.
  virtual void look_for(std::string path, Done done) = 0;
  // The folder's files are named 1, 2, 3 and so on, with no gap; other names do not count. Reads the last. File `known`
  // exists, unless that is 0, so a search may begin there. A folder that is missing or has no such file gives kAbsent.
  // If `known` is 0 it also fails where this host could not create a file, since a host takes a VM on after that read.
  virtual void read_newest(std::string folder, uint64_t known, Done done) = 0;

  // `read_newest` and `create` for a VM's claims, of which old ones may have been deleted: see series.h.
  virtual void read_newest_claim(std::string folder, uint64_t known, Done done) = 0;
  virtual void create_claim(std::string path, std::string content, Done done) = 0;
  virtual void delete_claims_before(std::string folder, uint64_t number) = 0;

  // `create_claim` in two steps, of which the first commits the caller to nothing. The draft has a new name in the
  // file's folder. With kOk, the answer has the content of that folder's file `known`. It is kAbsent, and there is no
  // draft, if that file has gone. A `known` of 0 is as for `read_newest`.
  virtual void write_draft(std::string draft, std::string content, uint64_t known, Done done) = 0;
  // At most once for a draft. In a pause it goes ahead of other calls, and leaves the draft to be discarded. So may a
  // call that fails.
  virtual void publish(std::string draft, std::string path, bool in_pause, Done done) = 0;
  virtual void discard(std::string draft) = 0;
  // Makes each kind of request that a pause does, in that folder, and leaves nothing behind.
  virtual void rehearse(std::string folder, std::function<void(Rehearsed)> done) = 0;
  // kOk if the image belongs to that VM, and a process on any host has it locked for writing, or died with it so.
  // Otherwise kAbsent.
  virtual void look_for_lock(std::string image, std::string vm, Done done) = 0;

  // The content says why this host's mount cannot keep Baton's promises, and what to do. It is empty if it can.
  virtual void examine_mount(Done done) = 0;
  // From now on a call fails, and `on_change` is called too, if the folder has another id. With `sound`, so does a
  // call from 0 if the mount has become one to refuse. Calls on the two ids' files, and examine_mount, are exempt.
  virtual void expect(std::string /*id*/, bool /*sound*/, std::function<void()> /*on_change*/) {}
  // From now on a call from 0 fails in the same way if the folder lacks this file.
  virtual void expect_file(const std::string& /*path*/) {}
};

}  // namespace baton::storage
