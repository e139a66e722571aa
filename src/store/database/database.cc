// The file is a bbolt database: two header pages, and a B+ tree of named buckets, each a B+ tree itself. etcd's bucket
// "key" has a KeyValue for each write, under its revision.
#include "store/database/database.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <unistd.h>

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <optional>
#include <set>
#include <stdexcept>
#include <vector>

#include "base/descriptor.h"
#include "base/system_error.h"
#include "store/checksum.h"

namespace baton::store {
namespace {

// These are in the machine's byte order.
struct PageHeader {
  uint64_t id;
  uint16_t kind;
  uint16_t count;
  uint32_t further_pages;
};
struct Bucket {
  // 0: its only page follows.
  uint64_t root;
  uint64_t sequence;
};
struct FileHeader {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  Bucket buckets;
  uint64_t free_list;
  uint64_t pages;
  uint64_t transaction;
  uint64_t checksum;
};
// An element's key, and then its value, begin `offset` bytes after the element does.
struct BranchElement {
  uint32_t offset;
  uint32_t key_size;
  uint64_t child;
};
struct LeafElement {
  uint32_t flags;
  uint32_t offset;
  uint32_t key_size;
  uint32_t value_size;
};
static_assert(sizeof(BranchElement) == sizeof(LeafElement));

enum PageKind { kBranch = 1, kLeaf = 2 };
// etcd reads a record with this flag as empty. It puts no bucket within another.
constexpr uint32_t kHoldsABucket = 1;
constexpr int kDeepestTree = 32;
// Eight bytes of revision, '_', and eight that number the writes within it. An erasure has a 't' after those.
constexpr size_t kRevisionSize = 17;

uint64_t fnv1a(std::string_view bytes) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const unsigned char byte : bytes) hash = (hash ^ byte) * 0x100000001b3;
  return hash;
}

class Database {
 public:
  using Visit = std::function<void(std::string_view key, std::string_view value)>;

  explicit Database(const std::filesystem::path& path, std::string_view open_snapshot = {})
      : path_(path), file_(::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (!file_) throw_system_error("cannot read " + path_.string());
    // Like bbolt, this takes the later of the headers that are whole.
    const std::optional<FileHeader> first = header_at(0);
    const std::optional<FileHeader> second = header_at(first ? first->page_size : ::getpagesize());
    require(first || second, "it has no header");
    header_ = !second || (first && first->transaction > second->transaction) ? *first : *second;
    if (open_snapshot.empty()) return;
    const std::optional<FileHeader> then = header_in(open_snapshot);
    if (then && then->transaction < header_.transaction) header_ = *then;
  }

  void visit_bucket(std::string_view name, const Visit& visit) {
    require(visit_bucket_if_any(name, visit), "a bucket is missing");
  }

  bool visit_bucket_if_any(std::string_view name, const Visit& visit) {
    bool found = false;
    flags_ = kHoldsABucket;
    visit_page(header_.buckets.root, 0, [&](std::string_view key, std::string_view value) {
      if (key != name) return;
      found = true;
      flags_ = 0;
      const uint64_t root = take<Bucket>(value, 0).root;
      root != 0 ? visit_page(root, 0, visit) : visit_elements(value.substr(sizeof(Bucket)), 0, visit);
      flags_ = kHoldsABucket;
    });
    return found;
  }

  // etcd does too as it starts, to find the pages that are free.
  void visit_other_buckets(const std::set<std::string>& visited) {
    std::vector<std::string> names;
    flags_ = kHoldsABucket;
    visit_page(header_.buckets.root, 0, [&](std::string_view key, std::string_view) { names.emplace_back(key); });
    for (const std::string& name : names) {
      if (!visited.contains(name)) visit_bucket(name, [](std::string_view, std::string_view) {});
    }
  }

  // Where in the file some bytes are that are being visited.
  uint64_t offset_of(std::string_view bytes) const { return page_ * header_.page_size + (bytes.data() - page_start_); }

  void require(bool sound, const char* otherwise) const {
    if (!sound) throw std::runtime_error(absl::StrCat(path_.string(), " is damaged at page ", page_, ": ", otherwise));
  }

 private:
  std::string read(uint64_t offset, size_t size) const {
    std::string bytes(size, '\0');
    const ssize_t count = ::pread(file_.get(), bytes.data(), size, static_cast<off_t>(offset));
    if (count < 0) throw_system_error("cannot read " + path_.string());
    require(count == std::ssize(bytes), "it is cut short");
    return bytes;
  }

  std::string_view part_of(std::string_view bytes, size_t offset, size_t size) const {
    require(offset + size <= bytes.size(), "an element lies outside its page");
    return bytes.substr(offset, size);
  }

  template <typename Struct>
  Struct take(std::string_view bytes, size_t offset) const {
    Struct taken{};
    std::memcpy(&taken, part_of(bytes, offset, sizeof taken).data(), sizeof taken);
    return taken;
  }

  std::optional<FileHeader> header_at(uint64_t offset) const {
    return header_in(read(offset, sizeof(PageHeader) + sizeof(FileHeader)));
  }

  std::optional<FileHeader> header_in(std::string_view page) const {
    const std::string_view bytes = part_of(page, sizeof(PageHeader), sizeof(FileHeader));
    const auto header = take<FileHeader>(bytes, 0);
    if (header.checksum != fnv1a(part_of(bytes, 0, offsetof(FileHeader, checksum)))) return std::nullopt;
    return header;
  }

  void visit_page(uint64_t id, int depth, const Visit& visit) {
    page_ = id;
    require(id < header_.pages && depth < kDeepestTree, "it is not part of the tree");
    std::string page = read(id * header_.page_size, header_.page_size);
    const auto header = take<PageHeader>(page, 0);
    require(header.id == id && id + header.further_pages < header_.pages, "its header is wrong");
    for (uint64_t each = id; each <= id + header.further_pages; ++each) {
      require(first_pages_.try_emplace(each, id).first->second == id, "it overlaps another page");
    }
    if (header.further_pages > 0) {
      page += read((id + 1) * header_.page_size, size_t{header.further_pages} * header_.page_size);
    }
    page_start_ = page.data();
    visit_elements(page, depth, visit);
  }

  // Keys and values follow the elements without a gap, so a wrong count or size shows.
  void visit_elements(std::string_view page, int depth, const Visit& visit) {
    const auto header = take<PageHeader>(page, 0);
    require(header.kind == kLeaf || header.kind == kBranch, "it is of the wrong kind");
    require(header.count > 0 || (header.kind == kLeaf && depth == 0), "it is empty");
    const size_t end = sizeof header + header.count * sizeof(LeafElement);
    std::string_view previous;
    for (size_t at = sizeof header, data = end; at < end; at += sizeof(LeafElement)) {
      if (header.kind == kBranch) {
        const auto element = take<BranchElement>(page, at);
        require(at + element.offset == data, "an element is out of place");
        const std::string_view first_key = part_of(page, data, element.key_size);
        data += element.key_size;
        require(expected_key_.value_or(first_key) == first_key, "its parent names another key");
        expected_key_ = first_key;
        visit_page(element.child, depth + 1, visit);
      } else {
        const auto element = take<LeafElement>(page, at);
        require(at + element.offset == data, "an element is out of place");
        require(element.flags == flags_, "an element is of the wrong kind");
        const std::string_view key = part_of(page, data, element.key_size);
        require(std::exchange(expected_key_, std::nullopt).value_or(key) == key, "its parent names another key");
        visit(key, part_of(page, data + key.size(), element.value_size));
        // bbolt searches a page by halves, and would miss keys.
        require(std::exchange(previous, key) < key, "its keys are out of order");
        data += key.size() + element.value_size;
      }
    }
  }

  const std::filesystem::path path_;
  const Descriptor file_;
  FileHeader header_{};
  // The one that was read last.
  uint64_t page_ = 0;
  const char* page_start_ = nullptr;
  // Each page that has been read, and the one that it is a further page of, or else itself.
  absl::flat_hash_map<uint64_t, uint64_t> first_pages_;
  // Those of each leaf's elements, in the tree that is being visited.
  uint32_t flags_ = 0;
  // What a branch says that the next leaf begins with.
  std::optional<std::string_view> expected_key_;
};

int64_t number_in(std::string_view bytes) {
  return boost::endian::load_big_s64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

// A disk that loses a write can leave an older version of a page. That is well formed, but lacks its last records.
bool follows_without_a_gap(std::string_view revision, std::string_view previous, const Bookkeeping& noted) {
  const auto place = [](std::string_view each) {
    return static_cast<uint64_t>(number_in(each.substr(kRevisionSize - sizeof(int64_t))));
  };
  const int64_t number = number_in(revision);
  if (number <= noted.oldest_revision()) return true;
  const int64_t before = std::max(previous.empty() ? 0 : number_in(previous), noted.oldest_revision());
  return number == before ? place(revision) - 1 == place(previous) : number - 1 == before && place(revision) == 0;
}

// Sees a database's writes, oldest first. Every value needs a checksum, but for one that was written before there were
// any, and that was replaced or erased before kChecksumsKey was put.
class ChecksumRule {
 public:
  bool allows(const mvccpb::KeyValue& pair, bool erased) {
    if (!erased && !is_sound(pair.key(), pair.value())) {
      lacking_.insert(pair.key());
      return !marked_ && is_from_before_checksums(pair.key(), pair.value());
    }
    if (!lacking_.empty()) lacking_.erase(pair.key());
    marked_ = marked_ || pair.key() == kChecksumsKey;
    return !marked_ || lacking_.empty();
  }

 private:
  absl::flat_hash_set<std::string> lacking_;
  bool marked_ = false;
};

Bookkeeping read_bookkeeping(Database& database) {
  Bookkeeping noted;
  int64_t compacted_to = 0;
  database.visit_bucket("meta", [&](std::string_view name, std::string_view value) {
    if (value.size() < sizeof(int64_t)) return;
    if (name == "consistent_index") noted.applied_index = number_in(value);
    if (name == "scheduledCompactRev") noted.compacting_to = number_in(value);
    if (name == "finishedCompactRev") compacted_to = number_in(value);
  });
  database.require(compacted_to <= noted.compacting_to, "a compaction has ended that never began");
  database.visit_bucket_if_any("alarm",
                               [&](std::string_view alarm, std::string_view) { noted.alarms.emplace_back(alarm); });
  return noted;
}

}  // namespace

Bookkeeping read_database(const std::filesystem::path& file,
                          const std::function<void(mvccpb::KeyValue& pair, bool erased)>& on_write, KeyCount counted,
                          std::string_view open_snapshot) {
  Database database{file, open_snapshot};
  Bookkeeping noted = read_bookkeeping(database);
  // Hashes of the keys that exist. An erasure has no checksum, but etcd records one only for such a key.
  absl::flat_hash_set<size_t> present;
  ChecksumRule checksums;
  std::string previous;
  mvccpb::KeyValue pair;
  int64_t newest = noted.oldest_revision();
  int64_t keys_when_counted = 0;
  database.visit_bucket("key", [&](std::string_view revision, std::string_view record) {
    const bool erased = revision.size() == kRevisionSize + 1 && revision.back() == 't';
    database.require((erased || revision.size() == kRevisionSize) && revision > previous, "a revision is wrong");
    database.require(follows_without_a_gap(revision, previous, noted), "a write is missing");
    previous = revision;
    database.require(pair.ParseFromArray(record.data(), static_cast<int>(record.size())) &&
                         pair.GetReflection()->GetUnknownFields(pair).empty() && pair.ByteSizeLong() == record.size(),
                     "a record cannot be parsed");
    const int64_t filed_under = number_in(revision);
    database.require(erased || pair.mod_revision() == filed_under, "a record has the wrong revision");
    database.require(checksums.allows(pair, erased), "a value fails its checksum");
    const size_t hash = std::hash<std::string>{}(pair.key());
    if (erased) {
      database.require(present.erase(hash) == 1 || filed_under <= noted.compacting_to, "an erasure names no key");
    } else {
      present.insert(hash);
    }
    newest = std::max(newest, filed_under);
    if (filed_under <= counted.revision) keys_when_counted = std::ssize(present);
    pair.set_mod_revision(filed_under);
    on_write(pair, erased);
  });
  if (counted.revision >= noted.oldest_revision() && counted.revision <= newest && keys_when_counted != counted.keys) {
    throw std::runtime_error(absl::StrCat(file.string(), " is damaged: it has ", keys_when_counted,
                                          " keys at revision ", counted.revision, ", where etcd had ", counted.keys));
  }
  database.visit_other_buckets({"alarm", "key", "meta"});
  database.require(noted.applied_index != 0 || previous.empty(), "it does not say how much of the log it has");
  return noted;
}

bool limit_applied_index(const std::filesystem::path& file, uint64_t index) {
  std::optional<off_t> offset;
  try {
    Database database{file};
    database.visit_bucket("meta", [&](std::string_view name, std::string_view value) {
      if (name != "consistent_index" || value.size() != sizeof index) return;
      if (static_cast<uint64_t>(number_in(value)) >= index) offset = static_cast<off_t>(database.offset_of(value));
    });
  } catch (const std::runtime_error&) {
    return false;
  }
  if (!offset) return false;
  const uint64_t big_endian = boost::endian::native_to_big(index);
  const Descriptor writable{::open(file.c_str(), O_WRONLY | O_CLOEXEC)};
  if (::pwrite(writable.get(), &big_endian, sizeof index, *offset) != sizeof index || ::fsync(writable.get()) != 0) {
    throw_system_error("cannot write " + file.string());
  }
  return true;
}

std::string find_damage(const std::filesystem::path& file) try {
  read_database(file, [](const mvccpb::KeyValue&, bool) {});
  return "";
} catch (const std::runtime_error& error) {
  return error.what();
}

}  // namespace baton::store
