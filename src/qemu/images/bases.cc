// A record is JSON, and is replaced in one step.
#include "qemu/images/bases.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/scheduling.h"
#include "base/system_error.h"
#include "qemu/disk/formats.h"
#include "storage/folder/shared_files.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecordsEnding = ".bases";
constexpr size_t kLargestRecord = 16 << 10;
constexpr Duration kTryAgainAfter = 10s;

// The first of these, and its bases.
std::span<const ImageFile> chain_at(std::span<const ImageFile> files) {
  size_t length = 1;
  while (length < files.size() && files[length].use == ImageUse::kBase) ++length;
  return files.first(length);
}

bool is_empty(const ImageFile& overlay) {
  const Descriptor file = overlay.open_to_read();
  const std::optional<ByteRange> table = only_cluster_table_in(overlay.read(file, 0, kImageHeaderSize));
  return table && overlay.read(file, table->offset, table->size).find_first_not_of('\0') == std::string::npos;
}

uint64_t hash_of_backing_name(const ImageFile& overlay) {
  const std::string header = overlay.read(overlay.open_to_read(), 0, kImageHeaderSize);
  const std::string name = backing_file_in(header).value_or(BackingFile{}).name;
  return XXH3_64bits(name.data(), name.size());
}

// An overlay that is new has no data to lose, and one that names another backing file has been rebased.
size_t count_comparable(const auto& earlier, const auto& present) {
  if (present.empty_since_ns != 0 && present.empty_since_ns != earlier.empty_since_ns) return 0;
  size_t count = 0;
  while (count < std::min(present.bases.size(), earlier.bases.size()) &&
         present.bases[count].first == earlier.bases[count].first) {
    ++count;
  }
  return count;
}

// Returns what it holds now. That may take a read of all of it.
ImageContents require_same(ImageDigests& digests, const ImageFile& base, const ImageContents& earlier,
                           const ImageFile& overlay, const fs::path& record) {
  ImageContents found = digests.look_at(base);
  if (digests.holds(base, earlier)) {
    if (!earlier.digest.empty()) found.digest = earlier.digest;
    return found;
  }
  if (earlier.digest.empty() && found.stamp.size == earlier.stamp.size) {
    throw std::runtime_error(
        fmt::format("image {} has been written or copied since {} was run over it, and had no digest yet; put it back "
                    "with its time, as cp -a does, or, only if it holds the same, remove {}",
                    base.name, overlay.name, record.string()));
  }
  throw std::runtime_error(
      fmt::format("image {} is not the base that {} was run over, so the guest would read wrong data; put that base "
                  "back or, only if the overlay was made for this one, remove {}",
                  base.name, overlay.name, record.string()));
}

// Nothing else of Baton's needs a storage to rename files. On one that cannot, the name is absent for a moment.
bool move_onto(const fs::path& draft, const fs::path& name) {
  if (::rename(draft.c_str(), name.c_str()) == 0) return true;
  if (errno != ENOSYS && errno != EOPNOTSUPP) return false;
  ::unlink(name.c_str());
  if (::link(draft.c_str(), name.c_str()) != 0) return false;
  ::unlink(draft.c_str());
  return true;
}

}  // namespace

std::optional<Bases::StoredRecord> Bases::read_record(const fs::path& overlay) {
  StoredRecord stored{.path = overlay.string() + kRecordsEnding};
  storage::forget_absent_names_beside(stored.path);
  const Descriptor file{::open(stored.path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (!file && errno == ENOENT) return std::nullopt;
  std::string text(kLargestRecord, '\0');
  const ssize_t length = file ? ::read(file.get(), text.data(), text.size()) : -1;
  if (length < 0) throw_system_error("cannot read " + stored.path.string());
  try {
    const auto json = nlohmann::json::parse(text.substr(0, length));
    stored.record.empty_since_ns = json.at("empty_since_ns");
    for (const nlohmann::json& base : json.at("bases")) {
      const FileStamp stamp{base.at("inode"), base.at("size"), base.at("written_ns"), base.at("changed_ns")};
      stored.record.bases.emplace_back(base.at("name_hash"), ImageContents{stamp, base.at("digest")});
    }
  } catch (const nlohmann::json::exception&) {
    throw std::runtime_error(
        fmt::format("{} is damaged; if the bases of that image are as they were, remove it", stored.path.string()));
  }
  return stored;
}

// False, with errno set, if it fails.
bool Bases::write_record(const fs::path& overlay, const Record& record) {
  nlohmann::json json{{"empty_since_ns", record.empty_since_ns}};
  for (const auto& [name_hash, contents] : record.bases) {
    json["bases"].push_back({{"name_hash", name_hash},
                             {"inode", contents.stamp.inode},
                             {"size", contents.stamp.size},
                             {"written_ns", contents.stamp.written_ns},
                             {"changed_ns", contents.stamp.changed_ns},
                             {"digest", contents.digest}});
  }
  const std::string text = json.dump() + '\n';
  const fs::path draft = overlay.parent_path() / fmt::format("{}-{:08x}", kRecordsEnding, std::random_device()());
  const Descriptor file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)};
  if (!file) return false;
  // Agents' user ids may differ between hosts.
  ::fchmod(file.get(), 0644);
  // That is what a short write means.
  errno = ENOSPC;
  if (::write(file.get(), text.data(), text.size()) != std::ssize(text) || ::fsync(file.get()) != 0 ||
      !move_onto(draft, overlay.string() + kRecordsEnding)) {
    const int error = errno;
    ::unlink(draft.c_str());
    errno = error;
    return false;
  }
  ::fsync(Descriptor{::open(overlay.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)}.get());
  return true;
}

Bases::Bases(Files files, const ImageUsers& users, std::shared_ptr<ImageDigests> digests)
    : files_(std::move(files)), digests_(std::move(digests)) {
  for (size_t number = 0; number < files_->size(); ++number) {
    const std::span<const ImageFile> chain = chain_at(std::span(*files_).subspan(number));
    if (chain.size() == 1) continue;
    const ImageFile& overlay = chain.front();
    std::optional<StoredRecord> stored = read_record(overlay.path);
    const bool is_topmost = overlay.use != ImageUse::kBase;
    if (stored && is_topmost) written_[number] = stored->record;
    for (const fs::path& name : stored ? std::set<fs::path>{} : users.names_of(overlay)) {
      if (!stored && name != overlay.path) stored = read_record(name);
    }
    // A base has a record only if it was a guest's disk once.
    if (!stored && !is_topmost) continue;
    Record present = describe(chain);
    if (stored) compare(chain, *stored, present);
    const size_t compared = stored ? count_comparable(stored->record, present) : 0;
    if (is_topmost) present_[number] = std::move(present);
    // The bases' own records would say no more.
    if (compared == chain.size() - 1) number += compared;
  }
}

Bases::Record Bases::describe(std::span<const ImageFile> chain) const {
  Record record{.empty_since_ns = is_empty(chain.front()) ? chain.front().stamp().written_ns : 0};
  for (size_t depth = 1; depth < chain.size(); ++depth) {
    record.bases.emplace_back(hash_of_backing_name(chain[depth - 1]), digests_->look_at(chain[depth]));
  }
  return record;
}

// Gives `present` the digests that still hold. A destination must answer its agent soon, so a base that would have to
// be read keeps what the record says of it. A boot compares that in record(), and a source before each attempt.
void Bases::compare(std::span<const ImageFile> chain, const StoredRecord& stored, Record& present) const {
  const ImageFile& overlay = chain.front();
  const bool is_own_record = overlay.use != ImageUse::kBase && stored.path == overlay.path.string() + kRecordsEnding;
  for (size_t base = 0; base < count_comparable(stored.record, present); ++base) {
    const ImageContents& earlier = stored.record.bases[base].second;
    ImageContents& found = present.bases[base].second;
    const bool needs_read = found.digest.empty() && found.stamp.size == earlier.stamp.size;
    found =
        is_own_record && needs_read ? earlier : require_same(*digests_, chain[base + 1], earlier, overlay, stored.path);
  }
}

std::map<size_t, Bases::Record> Bases::present() const {
  const std::scoped_lock lock(mutex_);
  return present_;
}

bool Bases::is_same(size_t number, const ImageFile& found) const {
  const std::map<size_t, Record> records = present();
  const auto& [topmost, record] = *std::prev(records.lower_bound(number));
  return digests_->holds(found, record.bases.at(number - topmost - 1).second);
}

void Bases::record() {
  for (auto& [number, record] : present()) {
    const ImageFile& overlay = files_->at(number);
    for (size_t below = number + 1; auto& base : record.bases) {
      base.second =
          require_same(*digests_, files_->at(below++), base.second, overlay, overlay.path.string() + kRecordsEnding);
    }
    const std::scoped_lock lock(mutex_);
    present_[number] = record;
  }
  if (!write_records() && !means_full(errno)) throw_system_error("cannot record which bases the guest has");
}

// False, with errno set, if one has yet to be written.
bool Bases::write_records() {
  int error = 0;
  for (const auto& [number, record] : present()) {
    if (written_[number] == record) continue;
    if (write_record(files_->at(number).path, record) || means_read_only(errno)) {
      written_[number] = record;
    } else {
      error = errno;
    }
  }
  errno = error;
  return error == 0;
}

// False if the storage failed. A base that has been written since it was opened gets no digest.
bool Bases::read_bases() try {
  for (const auto& [number, record] : present()) {
    for (size_t base = 0; base < record.bases.size(); ++base) {
      const ImageContents& opened = record.bases[base].second;
      if (!opened.digest.empty()) continue;
      const ImageContents found = digests_->read(files_->at(number + base + 1));
      const std::scoped_lock lock(mutex_);
      if (found.stamp.shows_no_write_since(opened.stamp)) present_[number].bases[base].second = found;
    }
  }
  return true;
} catch (const std::exception&) {
  return false;
}

void Bases::finish_records() try {
  if (present().empty()) return;
  std::thread([self = shared_from_this()] {
    set_haste(Haste::kNone);
    // A record without digests already shows most changes.
    self->write_records();
    for (;; std::this_thread::sleep_for(kTryAgainAfter)) {
      const bool has_read = self->read_bases();
      if (self->write_records() && has_read) return;
    }
  }).detach();
} catch (const std::system_error&) {
  // The machine is out of threads, and the guest's next process does it.
}

}  // namespace baton::qemu
