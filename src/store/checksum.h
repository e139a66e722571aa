// In Baton's own etcd, each value ends in a checksum of its key and itself. etcd's database has none, so a bit that
// went bad on one disk would be served, and copied to every member that joins.
#pragma once

#include <grpcpp/channel.h>

#include <deque>
#include <string>
#include <string_view>

#include "etcd/mvcc/mvccpb/kv.pb.h"

namespace baton::store {

std::string with_checksum(std::string_view key, std::string value);

enum class Checksum {
  // An earlier version wrote the value, or it is in an etcd that someone else operates.
  kAbsent,
  kRight,
  kWrong,
};
Checksum checksum_in(std::string_view key, std::string_view stored);

// Leaves a value as it is unless its checksum is right.
std::string without_checksum(std::string_view key, std::string stored);

// Damage to the whole of a checksum can leave a value that seems to be from an earlier version. This keeps the newest
// few such writes of a database: those that really are old come before all that have a checksum.
class UncheckedValues {
 public:
  // For each write, oldest first. True if it is long enough to have had a checksum, and has none.
  bool note(const mvccpb::KeyValue& pair);
  // 0 if there are none.
  int64_t newest() const { return writes_.empty() ? 0 : writes_.back().revision; }
  // Whether that member has one of these very writes with a right checksum. Blocks. False if it does not answer.
  bool have_checksums_at(const std::shared_ptr<grpc::Channel>& member) const;

 private:
  struct Write {
    std::string key;
    int64_t revision = 0;
  };
  std::deque<Write> writes_;
};

}  // namespace baton::store
