// A value is followed by a fixed mark and a hash. Either shows that it has a checksum, so damage to one is noticed too.
#include "store/checksum.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/unknown_field_set.h>
#include <xxhash.h>

#include <algorithm>
#include <boost/endian/buffers.hpp>

#include "base/units.h"
#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "security/grpc_clock.h"

namespace baton::store {
namespace {

constexpr std::string_view kMark{"\0\0\xba\x70", 4};
using Hash = boost::endian::little_uint64_buf_t;
constexpr size_t kTrailerSize = kMark.size() + sizeof(Hash);
// Each costs a call to every other member, at each check of a store that an earlier version wrote to.
constexpr size_t kMostUnchecked = 16;
constexpr Duration kAnswerTimeout = 2s;

Hash hash_of(std::string_view key, std::string_view value) {
  return Hash{XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()))};
}

std::string_view bytes_of(const Hash& hash) {
  return {reinterpret_cast<const char*>(hash.data()), sizeof hash};
}

// As in control/state/keys.h. A value that somebody else has put under another key may be anything, and is on every
// disk.
bool is_batons(std::string_view key) {
  constexpr std::string_view kPrefixes[] = {"state/", "journal/", "length/", "epoch/", "run/", "timeline", "restoring"};
  return std::ranges::any_of(kPrefixes, [&](std::string_view prefix) { return key.starts_with(prefix); });
}

// Before there were checksums, each of Baton's values was plain text or a protobuf message. With other bytes in place
// of its checksum, a later one is neither: no field begins with a zero, and random bytes seldom read as whole fields.
// Nothing but zeros is taken for filler: a wiped sector would have had to begin just where the value does.
bool could_be_old(std::string_view stored) {
  if (stored.find_first_not_of('\0') == std::string_view::npos) return true;
  const auto is_text = [](char each) { return absl::ascii_isprint(each) || absl::ascii_isspace(each); };
  google::protobuf::UnknownFieldSet fields;
  return std::ranges::all_of(stored, is_text) || fields.ParseFromArray(stored.data(), static_cast<int>(stored.size()));
}

}  // namespace

std::string with_checksum(std::string_view key, std::string value) {
  const Hash hash = hash_of(key, value);
  value.append(kMark).append(bytes_of(hash));
  return value;
}

Checksum checksum_in(std::string_view key, std::string_view stored) {
  if (stored.size() < kTrailerSize) return Checksum::kAbsent;
  const std::string_view value = stored.substr(0, stored.size() - kTrailerSize);
  const bool marked = stored.substr(value.size()).starts_with(kMark);
  const bool matches = stored.ends_with(bytes_of(hash_of(key, value)));
  if (marked != matches) return Checksum::kWrong;
  if (marked) return Checksum::kRight;
  return !is_batons(key) || could_be_old(stored) ? Checksum::kAbsent : Checksum::kWrong;
}

std::string without_checksum(std::string_view key, std::string stored) {
  if (checksum_in(key, stored) == Checksum::kRight) stored.resize(stored.size() - kTrailerSize);
  return stored;
}

bool UncheckedValues::note(const mvccpb::KeyValue& pair) {
  if (pair.value().size() < kTrailerSize || checksum_in(pair.key(), pair.value()) != Checksum::kAbsent) return false;
  writes_.push_back({pair.key(), pair.mod_revision()});
  if (writes_.size() > kMostUnchecked) writes_.pop_front();
  return true;
}

bool UncheckedValues::have_checksums_at(const std::shared_ptr<grpc::Channel>& member) const {
  for (const Write& write : writes_) {
    grpc::ClientContext context;
    context.set_deadline(security::deadline_in(kAnswerTimeout));
    etcdserverpb::RangeRequest request;
    request.set_key(write.key);
    request.set_serializable(true);
    etcdserverpb::RangeResponse response;
    if (!etcdserverpb::KV::Stub{member}.Range(&context, request, &response).ok()) return false;
    for (const mvccpb::KeyValue& pair : response.kvs()) {
      if (pair.mod_revision() == write.revision && checksum_in(pair.key(), pair.value()) == Checksum::kRight)
        return true;
    }
  }
  return false;
}

}  // namespace baton::store
