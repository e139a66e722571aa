// The file has a revision, an index after an '@', and then the hashes, on lines of their own. Any other line is
// ignored. It ends in a checksum.
#include "store/member/erasures.h"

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

void sync(const std::filesystem::path& path) {
  if (::fsync(Descriptor{::open(path.c_str(), O_RDONLY | O_CLOEXEC)}.get()) != 0) {
    throw_system_error("cannot sync " + path.string());
  }
}

store::KeyCount read_key_count(const std::filesystem::path& copy) {
  const std::string stored = exists(copy / kCountFileName) ? security::read_file(copy / kCountFileName) : "";
  if (store::checksum_in(kCountFileName, stored) != store::Checksum::kRight) return {};
  const std::pair<std::string, std::string> numbers =
      absl::StrSplit(store::without_checksum(kCountFileName, stored), ' ');
  store::KeyCount count;
  const bool sound = absl::SimpleAtoi(numbers.first, &count.revision) && absl::SimpleAtoi(numbers.second, &count.keys);
  return sound ? count : store::KeyCount{};
}

}  // namespace

// In place and always of one size, so that it needs no room on a full disk.
void save_key_count(const std::filesystem::path& copy, store::KeyCount count) {
  const std::filesystem::path path = copy / kCountFileName;
  const std::string stored = store::with_checksum(
      kCountFileName,
      absl::StrCat(absl::Dec(count.revision, absl::kZeroPad20), " ", absl::Dec(count.keys, absl::kZeroPad20)));
  const Descriptor file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, security::kPublic)};
  if (!file || ::write(file.get(), stored.data(), stored.size()) != std::ssize(stored) || ::fsync(file.get()) != 0) {
    throw_system_error("cannot write " + path.string());
  }
  sync(copy);
}

void forget_key_count(const std::filesystem::path& copy) {
  if (remove(copy / kCountFileName)) sync(copy);
}

Erasures::Erasures(const std::filesystem::path& copy) : file_(copy / kFileName), counted_(read_key_count(copy)) {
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
  const auto note = [&](mvccpb::KeyValue& pair, bool erased) {
    newest_ = pair.mod_revision();
    if (erased) {
      found_.push_back(XXH3_64bits_withSeed(pair.key().data(), pair.key().size(), newest_));
      if (newest_ <= saved_through_ && !saved_.contains(found_.back())) changed = newest_;
    }
    on_write(pair, erased);
  };
  store::Bookkeeping noted = store::read_database(database, note, counted_, open_snapshot);
  // A leader's snapshot may still have erasures that this member had compacted away.
  if (changed > noted.compacting_to) {
    throw std::runtime_error(
        absl::StrCat(database.string(), " is damaged: an erasure has changed at revision ", changed));
  }
  return noted;
}

void Erasures::save(uint64_t committed) const {
  if (newest_ == saved_through_ && committed_ != 0) return;
  const std::filesystem::path draft = file_.string() + ".draft";
  const std::string text = absl::StrCat(newest_, "\n@", committed, "\n", absl::StrJoin(found_, "\n"));
  security::replace_file(draft, store::with_checksum(kFileName, text), security::kPublic);
  sync(draft);
  rename(draft, file_);
  sync(file_.parent_path());
}

}  // namespace baton::member
