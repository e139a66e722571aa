// Opens first, and then checks what it has opened.
#include "qemu/images/image_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kWanted =
    STATX_TYPE | STATX_INO | STATX_BTIME | STATX_NLINK | STATX_SIZE | STATX_MTIME | STATX_CTIME;

int64_t to_ns(const statx_timestamp& time) {
  return time.tv_sec * std::nano::den + time.tv_nsec;
}

vm::FileIdentity identity_in(const struct statx& status) {
  vm::FileIdentity identity;
  identity.set_inode(status.stx_ino);
  if ((status.stx_mask & STATX_BTIME) != 0) identity.set_born_ns(to_ns(status.stx_btime));
  return identity;
}

bool examine(const ImageFile& image, struct statx& status) {
  return ::statx(image.descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, kWanted, &status) == 0;
}

struct statx status_of(const ImageFile& image) {
  struct statx status {};
  if (!examine(image, status)) throw_system_error("cannot examine image " + image.name);
  return status;
}

}  // namespace

// One host's kernel may know when a file was created where another's does not.
bool is_same_file(const vm::FileIdentity& left, const vm::FileIdentity& right) {
  return left.inode() == right.inode() &&
         (left.born_ns() == right.born_ns() || left.born_ns() == 0 || right.born_ns() == 0);
}

std::optional<vm::FileIdentity> identity_at(const fs::path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, kWanted, &status) == 0) return identity_in(status);
  if (errno == ENOENT || errno == ENOTDIR || errno == ELOOP) return std::nullopt;
  throw_system_error("cannot examine " + path.string());
}

ImageFile ImageFile::open(const fs::path& folder, const std::string& name, Use use) {
  const fs::path named = folder / name;
  ImageFile image{.name = name, .use = use, .descriptor = Descriptor{::open(named.c_str(), O_PATH | O_CLOEXEC)}};
  if (!image.descriptor && errno != ENOENT) throw_system_error("cannot open image " + name);
  if (!image.descriptor || !S_ISREG(status_of(image).stx_mode)) {
    throw std::runtime_error(fmt::format("there is no image {} in {}; copy it there", name, folder.string()));
  }
  const struct statx status = status_of(image);
  image.first_identity = identity_in(status);
  image.first_size = status.stx_size;
  image.path = fs::canonical(named);
  if (!fs::equivalent(image.path, image.lasting_path())) {
    throw std::runtime_error(fmt::format("image {} was replaced as it was opened", name));
  }
  if (!image.path.native().starts_with((folder / "").native())) {
    throw std::runtime_error(
        fmt::format("image {} is a link that leads out of {}; copy it there", name, folder.string()));
  }
  return image;
}

vm::FileIdentity ImageFile::identity() const {
  if (struct statx status{}; examine(*this, status)) return identity_in(status);
  // NFS says ESTALE of a file that another host has deleted. Otherwise its mount has died, and a new one may have it.
  return errno == ESTALE ? vm::FileIdentity{} : first_identity;
}

bool ImageFile::has_hard_links() const {
  return status_of(*this).stx_nlink > 1;
}

FileStamp ImageFile::stamp() const {
  const struct statx status = status_of(*this);
  return {status.stx_ino, status.stx_size, to_ns(status.stx_mtime), to_ns(status.stx_ctime)};
}

std::string ImageFile::read(const Descriptor& file, uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  size_t done = 0;
  for (ssize_t length = 1; length > 0 && done < size; done += length) {
    length = ::pread(file.get(), &bytes[done], size - done, static_cast<off_t>(offset + done));
    if (length < 0) throw_system_error("cannot read image " + name);
  }
  bytes.resize(done);
  return bytes;
}

Descriptor ImageFile::open_to_read() const {
  Descriptor file{::open(lasting_path().c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file) throw_system_error("cannot read image " + name);
  return file;
}

}  // namespace baton::qemu
