// Tells whether a file still holds what it once did, though it may have been copied since.
//
// A file whose stamp is the same has not changed. Any other is read in full, once: its digest is then kept in the
// folder of images for every host, as a link .files/digest-STAMP.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "qemu/images/image_file.h"

namespace baton::qemu {

struct ImageContents {
  FileStamp stamp;
  // Empty until the file has been read.
  std::string digest;

  bool operator==(const ImageContents&) const = default;
};

// Any thread may use it. Each method throws if the storage fails.
class ImageDigests {
 public:
  explicit ImageDigests(const std::filesystem::path& folder);

  // With a digest only if that is known already.
  ImageContents look_at(const ImageFile& image);
  // With its digest, unless it changed as it was read.
  ImageContents read(const ImageFile& image);
  bool holds(const ImageFile& image, const ImageContents& earlier);
  // Some call of holds() is reading a file.
  bool is_comparing() const { return comparisons_ > 0; }

 private:
  std::filesystem::path link_for(const FileStamp& stamp) const;
  std::string known_digest(const FileStamp& stamp);
  void keep(const ImageContents& contents);

  const std::filesystem::path index_;
  std::atomic<int> comparisons_ = 0;
  // So that no two threads read the same file.
  std::mutex reading_;
  // For a folder that hosts cannot write. By the name that the link would have.
  std::mutex known_mutex_;
  std::map<std::string, std::string> known_;
};

}  // namespace baton::qemu
