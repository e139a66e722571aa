// What a guest's bases held when its overlays were run over them. Over anything else it would read wrong data, and
// qcow2 records nothing that could tell.
//
// So each overlay has a record OVERLAY.bases beside it, with which every boot and every destination compares. That no
// longer applies once the overlay has been made anew and is empty, or has been rebased onto another name.
#pragma once

#include <memory>

#include "qemu/images/image_digests.h"
#include "qemu/images/image_users.h"

namespace baton::qemu {

// Any thread may use it.
class Bases : public std::enable_shared_from_this<Bases> {
 public:
  using Files = std::shared_ptr<const std::vector<ImageFile>>;

  // Throws, and says what to do, if one is not what its overlay was run over. Their headers must have been checked.
  Bases(Files files, const ImageUsers& users, std::shared_ptr<ImageDigests> digests);

  // Before the guest first runs. Storage that is full or read-only does not keep it from that.
  void record();
  // A base that is new to this storage may take minutes to read, so a thread does that while the guest runs. It also
  // writes any record that is still missing.
  void finish_records();

  // Whether `found` holds what the base of that number, among the files, did when the guest opened it.
  bool is_same(size_t number, const ImageFile& found) const;

 private:
  struct Record {
    // When the overlay was last written, if it was empty. Otherwise 0.
    int64_t empty_since_ns = 0;
    // For each base, nearest first: a hash of its name in the header above it, and what it held.
    std::vector<std::pair<uint64_t, ImageContents>> bases;

    bool operator==(const Record&) const = default;
  };
  struct StoredRecord {
    std::filesystem::path path;
    Record record;
  };

  static std::optional<StoredRecord> read_record(const std::filesystem::path& overlay);
  static bool write_record(const std::filesystem::path& overlay, const Record& record);
  Record describe(std::span<const ImageFile> chain) const;
  void compare(std::span<const ImageFile> chain, const StoredRecord& stored, Record& present) const;
  std::map<size_t, Record> present() const;
  bool read_bases();
  bool write_records();

  const Files files_;
  const std::shared_ptr<ImageDigests> digests_;
  // By the number of each disk's topmost file. Nobody waits for the storage with the mutex.
  mutable std::mutex mutex_;
  std::map<size_t, Record> present_;
  // One thread at a time has this.
  std::map<size_t, Record> written_;
};

}  // namespace baton::qemu
