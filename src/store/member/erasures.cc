// The file has a revision, an index after an '@', and then the hashes, on lines of their own. Any other line is
// ignored. It ends in a checksum.
#include "store/member/erasures.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include "base/descriptor.h"
#include "base/system_error.h"
#include "security/files.h"
#include "store/checksum.h"

namespace baton::member {
namespace {

constexpr char kFileName[] = "erasures";
constexpr char kCountFileName[] = "key-count";
constexpr char kHashFileName[] = "key-hash";

void sync(const std::filesystem::path& path) {
  if (::fsync(Descriptor{::open(path.c_str(), O_RDONLY | O_CLOEXEC)}.get()) != 0) {
    throw_system_error("cannot sync " + path.string());
  }
}

// A revision, and a number that held at it. Both are 0 if the file is missing or damaged.
std::pair<int64_t, uint64_t> read_note(const std::filesystem::path& copy, const char* name) {
  const std::string stored = exists(copy / name) ? security::read_file(copy / name) : "";
  if (store::checksum_in(name, stored) != store::Checksum::kRight) return {};
  const std::pair<std::string, std::string> numbers = absl::StrSplit(store::without_checksum(name, stored), ' ');
  std::pair<int64_t, uint64_t> note;
  if (!absl::SimpleAtoi(numbers.first, &note.first) || !absl::SimpleAtoi(numbers.second, &note.second)) return {};
  return note;
}

// In place and always of one size, so that it needs no room on a full disk.
void save_note(const std::filesystem::path& copy, const char* name, int64_t revision, uint64_t number) {
  const std::filesystem::path path = copy / name;
  const std::string stored = store::with_checksum(
      name, absl::StrCat(absl::Dec(revision, absl::kZeroPad20), " ", absl::Dec(number, absl::kZeroPad20)));
  const Descriptor file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, security::kPublic)};
  if (!file || ::write(file.get(), stored.data(), stored.size()) != std::ssize(stored) || ::fsync(file.get()) != 0) {
    throw_system_error("cannot write " + path.string());
  }
  sync(copy);
}

store::KeyCount read_key_count(const std::filesystem::path& copy) {
  const auto [revision, keys] = read_note(copy, kCountFileName);
  return {revision, static_cast<int64_t>(keys)};
}

// Of the keys that exist, and the revision at which each was last written.
class KeyHash {
 public:
  void on_write(const mvccpb::KeyValue& pair, bool erased) {
    const std::string& key = pair.key();
    const uint64_t part = erased ? 0 : XXH3_64bits_withSeed(key.data(), key.size(), pair.mod_revision());
    value_ ^= std::exchange(parts_[XXH3_64bits(key.data(), key.size())], part) ^ part;
  }
  uint64_t value() const { return value_; }

 private:
  absl::flat_hash_map<uint64_t, uint64_t> parts_;
  uint64_t value_ = 0;
};

}  // namespace

void save_key_count(const std::filesystem::path& copy, store::KeyCount count) {
  save_note(copy, kCountFileName, count.revision, count.keys);
}

void forget_key_count(const std::filesystem::path& copy) {
  for (const char* name : {kCountFileName, kHashFileName}) {
    if (remove(copy / name)) sync(copy);
  }
}

Erasures::Erasures(const std::filesystem::path& copy) : file_(copy / kFileName), counted_(read_key_count(copy)) {
  std::tie(hashed_at_, saved_hash_) = read_note(copy, kHashFileName);
  const std::string stored = exists(file_) ? security::read_file(file_) : "";
  if (store::checksum_in(kFileName, stored) != store::Checksum::kRight) return;
  const std::string text = store::without_checksum(kFileName, stored);
  const std::vector<absl::string_view> lines = absl::StrSplit(text, '\n');
  if (!absl::SimpleAtoi(lines[0], &saved_through_)) return;
  for (size_t i = 1; i < lines.size(); ++i) {
    if (absl::StartsWith(lines[i], "@") && !absl::SimpleAtoi(lines[i].substr(1), &committed_)) committed_ = 0;
    if (uint64_t hash = 0; absl::SimpleAtoi(lines[i], &hash)) saved_.insert(hash);
  }
}

store::Bookkeeping Erasures::read(const std::filesystem::path& database,
                                  const std::function<void(mvccpb::KeyValue& pair, bool erased)>& on_write,
                                  std::string_view open_snapshot) {
  int64_t changed = 0;
  KeyHash hash;
  uint64_t hash_when_saved = 0;
  const auto note = [&](mvccpb::KeyValue& pair, bool erased) {
    newest_ = pair.mod_revision();
    hash.on_write(pair, erased);
    if (newest_ <= hashed_at_) hash_when_saved = hash.value();
    if (erased) {
      found_.push_back(XXH3_64bits_withSeed(pair.key().data(), pair.key().size(), newest_));
      if (newest_ <= saved_through_ && !saved_.contains(found_.back())) changed = newest_;
    }
    on_write(pair, erased);
  };
  store::Bookkeeping noted = store::read_database(database, note, counted_, open_snapshot);
  found_hash_ = hash.value();
  // A compaction may have removed the newest write, if that was an erasure.
  found_at_ = std::max(newest_, noted.oldest_revision());
  if (hashed_at_ >= noted.oldest_revision() && hashed_at_ <= found_at_ && hash_when_saved != saved_hash_)
    throw std::runtime_error(absl::StrCat(database.string(), " is damaged: ", kHasOtherKeys, hashed_at_));
  // A leader's snapshot may still have erasures that this member had compacted away.
  if (changed > noted.compacting_to) {
    throw std::runtime_error(
        absl::StrCat(database.string(), " is damaged: an erasure has changed at revision ", changed));
  }
  return noted;
}

void Erasures::save(uint64_t committed) const {
  if (found_at_ != hashed_at_) save_note(file_.parent_path(), kHashFileName, found_at_, found_hash_);
  if (newest_ == saved_through_ && committed_ != 0) return;
  const std::filesystem::path draft = file_.string() + ".draft";
  const std::string text = absl::StrCat(newest_, "\n@", committed, "\n", absl::StrJoin(found_, "\n"));
  security::replace_file(draft, store::with_checksum(kFileName, text), security::kPublic);
  sync(draft);
  rename(draft, file_);
  sync(file_.parent_path());
}

}  // namespace baton::member
