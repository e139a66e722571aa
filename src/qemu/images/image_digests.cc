// A digest is a sum over the pieces that are not all zeros, so it is the same whether or not a copy has kept the holes.
#include "qemu/images/image_digests.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

#include "base/system_error.h"
#include "qemu/disk/formats.h"
#include "qemu/images/image_users.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kPiece = 1 << 20;

std::string name_of(const FileStamp& stamp) {
  return fmt::format("{}-{}-{}-{}", stamp.inode, stamp.size, stamp.written_ns, stamp.changed_ns);
}

std::string digest_of(const ImageFile& image, uint64_t size) {
  const Descriptor file = image.open_to_read();
  uint64_t sum = size;
  for (uint64_t offset = 0; offset < size; offset += kPiece) {
    const off_t data = ::lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data < 0 && errno == ENXIO) break;
    if (data >= 0) offset = data / kPiece * kPiece;
    std::string piece = image.read(file, offset, kPiece);
    // Guests bypass the page cache, so nothing else would use these pages.
    ::posix_fadvise(file.get(), static_cast<off_t>(offset), kPiece, POSIX_FADV_DONTNEED);
    if (offset == 0 && image.is_qcow2()) erase_backing_file(piece);
    if (piece.find_first_not_of('\0') != std::string::npos)
      sum += XXH3_64bits_withSeed(piece.data(), piece.size(), offset);
  }
  return fmt::format("{:016x}", sum);
}

}  // namespace

ImageDigests::ImageDigests(const fs::path& folder) : index_(folder / kImageIndex) {}

fs::path ImageDigests::link_for(const FileStamp& stamp) const {
  return index_ / ("digest-" + name_of(stamp));
}

std::string ImageDigests::known_digest(const FileStamp& stamp) {
  if (const std::scoped_lock lock(known_mutex_); known_.contains(name_of(stamp))) return known_[name_of(stamp)];
  std::error_code absent;
  return fs::read_symlink(link_for(stamp), absent);
}

// A link that cannot be made costs only time.
void ImageDigests::keep(const ImageContents& contents) {
  std::ignore = ::symlink(contents.digest.c_str(), link_for(contents.stamp).c_str());
  const std::scoped_lock lock(known_mutex_);
  known_[name_of(contents.stamp)] = contents.digest;
}

ImageContents ImageDigests::look_at(const ImageFile& image) {
  const FileStamp stamp = image.stamp();
  return {stamp, known_digest(stamp)};
}

ImageContents ImageDigests::read(const ImageFile& image) {
  const std::scoped_lock lock(reading_);
  ImageContents contents = look_at(image);
  if (!contents.digest.empty()) return contents;
  const std::string digest = digest_of(image, contents.stamp.size);
  if (!image.stamp().shows_no_write_since(contents.stamp)) return contents;
  contents.digest = digest;
  keep(contents);
  return contents;
}

bool ImageDigests::holds(const ImageFile& image, const ImageContents& earlier) {
  const FileStamp stamp = image.stamp();
  if (stamp == earlier.stamp) return true;
  if (stamp.size != earlier.stamp.size) return false;
  const std::string digest = earlier.digest.empty() ? known_digest(earlier.stamp) : earlier.digest;
  if (digest.empty()) return stamp.shows_no_write_since(earlier.stamp);
  ++comparisons_;
  const absl::Cleanup count_down = [this] { --comparisons_; };
  return read(image).digest == digest;
}

}  // namespace baton::qemu
