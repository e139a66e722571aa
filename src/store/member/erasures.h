// etcd's record of an erasure has no checksum, and the log may lack it: a member that was sent a snapshot has no log
// from before. So a file beside the database has a hash of each erasure that the last check found. A second file has
// etcd's own count of its keys, which is cheap enough to take more often than the history is compacted. A count
// misses damage that takes one key away and brings another back, so a third has a hash of those that the check found.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <vector>

#include "store/database/database.h"

namespace baton::member {

// `copy` is etcd's directory. Both throw std::system_error. The second forgets the hash too.
void save_key_count(const std::filesystem::path& copy, store::KeyCount count);
void forget_key_count(const std::filesystem::path& copy);

// One reading of a database.
class Erasures {
 public:
  // What read() says if the hash does not hold. A revision follows.
  static constexpr char kHasOtherKeys[] = "it has other keys than it had at revision ";

  // `copy` is etcd's directory. A file that is missing or damaged vouches for nothing.
  explicit Erasures(const std::filesystem::path& copy);

  // As store::read_database, but also throws if an erasure has changed since the file was saved,
  // or if the last count or hash of its keys does not hold.
  store::Bookkeeping read(const std::filesystem::path& database,
                          const std::function<void(mvccpb::KeyValue& pair, bool erased)>& on_write,
                          std::string_view open_snapshot = {});

  // Replaces the file with what was read. `committed` is an entry that etcd had committed after that, or 0. Throws
  // std::runtime_error.
  void save(uint64_t committed = 0) const;

  // That of the last count of keys. 0: there is none.
  int64_t counted_revision() const { return counted_.revision; }

  // Whether the file shows that an entry before this one made the revision.
  bool was_made_before(int64_t revision, uint64_t index) const {
    return committed_ != 0 && revision <= saved_through_ && committed_ < index;
  }

 private:
  const std::filesystem::path file_;
  const store::KeyCount counted_;
  absl::flat_hash_set<uint64_t> saved_;
  // The file has every erasure up to this revision.
  int64_t saved_through_ = 0;
  // An entry by which the store had reached that revision. 0: not known.
  uint64_t committed_ = 0;
  std::vector<uint64_t> found_;
  int64_t newest_ = 0;
  // Each is of the keys at a revision: as the last check saved it, and as this reading has found it.
  int64_t hashed_at_ = 0;
  uint64_t saved_hash_ = 0;
  int64_t found_at_ = 0;
  uint64_t found_hash_ = 0;
};

}  // namespace baton::member
