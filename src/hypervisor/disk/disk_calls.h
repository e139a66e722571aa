// What passes between a Disk and its baton-disk. A VM outlives an upgrade, so add to it and change nothing.
#pragma once

#include <sys/socket.h>

#include <cerrno>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace baton::hypervisor {

// `size` bytes follow it: a path, two with a zero between them, or what is to be written.
struct DiskCall {
  enum Kind : uint64_t {
    kLock,
    kRelease,
    kOpen,
    kRead,
    kWrite,
    kTruncate,
    kSyncData,
    kSync,
    kDropCache,
    kRename,
    kRemove,
    kMakeFolder,
    kList,
    // The calls of storage/storage.h. Each is given the folder, the cluster's id, a path and the content, with a zero
    // after all but the last. Its result begins with a StorageAnswer. The cluster's id may be followed by '/' and the
    // storage's, and an `offset` of 1 expects a sound mount: see Storage::expect.
    kStorageCreate,
    kStorageRead,
    kStorageReadNewest,
    kStorageLookFor,
    // An agent of 0.3.0 that is still running may start this baton-disk.
    kStorageOverwrite,
    // Its content is the draft's path.
    kStoragePublish,
    kStorageWriteDraft,
    kStorageDiscard,
    // Its result's content is a RehearsalTimes.
    kStorageRehearse,
    // Its content is the VM's name.
    kStorageLookForLock,
    kStorageExamineMount,
    kStorageExtend,
    // These heed a floor. An agent of 0.3.0 does not, so the calls that it makes must never lead past a seal.
    kStorageReadNewestClaim,
    kStorageCreateClaim,
    kStorageDeleteClaims,
    // It is given the file of locks, the file and its contents. `offset` is the byte to lock, and `number` a
    // Replacement.
    kReplace = 100,
  };

  Kind kind = kRelease;
  uint64_t offset = 0;
  // Flags, how much to read, the newest file that is known, or the size to extend to.
  uint64_t number = 0;
  uint64_t size = 0;
};

// How a file gets new contents. Each way writes them to a draft first, so a reader sees the old ones or the new.
enum class Replacement : uint64_t {
  // The draft is renamed over the file.
  kNewFile,
  // The two change names and keep their blocks, which costs a filesystem far less. After a power cut the file may have
  // any of its contents since the last kNewFile, or damaged ones.
  kExchange,
  // The same, but it lasts. Once the draft exists, it works on a full disk too.
  kSyncedExchange,
};

// `size` bytes follow it too.
struct DiskAnswer {
  int64_t error = 0;
  uint64_t size = 0;
};

// A storage::Result. Its content or its error follows.
struct StorageAnswer {
  // The `number` of a call that has failed because the storage or its mount is not as expected.
  static constexpr uint64_t kMountHasChanged = 1;

  uint64_t status = 0;
  uint64_t number = 0;
};

struct RehearsalTimes {
  uint64_t outside_pause_us = 0;
  uint64_t lock_us = 0;
};

// Both block, and fail once the other end has closed.
inline bool send_all(int socket, const void* data, size_t size) {
  for (std::span rest(static_cast<const char*>(data), size); !rest.empty();) {
    const ssize_t sent = ::send(socket, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) return false;
    if (sent > 0) rest = rest.subspan(sent);
  }
  return true;
}

inline bool receive_all(int socket, void* data, size_t size) {
  for (std::span rest(static_cast<char*>(data), size); !rest.empty();) {
    const ssize_t received = ::recv(socket, rest.data(), rest.size(), 0);
    if (received == 0) errno = EPIPE;
    if (received <= 0 && errno != EINTR) return false;
    if (received > 0) rest = rest.subspan(received);
  }
  return true;
}

// A DiskCall or a DiskAnswer, and its bytes. A few go in the same write, so that the other end wakes only once.
template <typename Head>
bool send_with_head(int socket, const Head& head, std::string_view bytes) {
  constexpr size_t kMostToCopy = 16384;
  const size_t copied = bytes.size() <= kMostToCopy ? bytes.size() : 0;
  const std::string first = std::string(reinterpret_cast<const char*>(&head), sizeof head).append(bytes, 0, copied);
  return send_all(socket, first.data(), first.size()) && send_all(socket, bytes.data() + copied, bytes.size() - copied);
}

}  // namespace baton::hypervisor
