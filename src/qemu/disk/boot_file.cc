// The copy is a sealed memfd.
#include "qemu/disk/boot_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

constexpr size_t kPiece = 1 << 20;
// A guest's firmware loads it below 4 GiB, and a disk that was named by mistake must not fill the host's memory.
constexpr off_t kLargest = off_t{2} << 30;

struct stat status_of(const Descriptor& file, const std::string& name) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) throw_system_error("cannot examine image " + name);
  return status;
}

std::string stamp_of(const struct stat& status) {
  return fmt::format("{} {}.{} {}.{}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                     status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

// Empty at the end of the file.
std::string read_at(const Descriptor& file, size_t offset, size_t size, const std::string& name) {
  std::string bytes(size, '\0');
  const ssize_t length = ::pread(file.get(), bytes.data(), size, static_cast<off_t>(offset));
  if (length < 0) throw_system_error("cannot read image " + name);
  bytes.resize(length);
  return bytes;
}

}  // namespace

BootFile::BootFile(const Descriptor& file, std::string name)
    : name_(std::move(name)), copy_(::memfd_create("boot-file", MFD_CLOEXEC | MFD_ALLOW_SEALING)) {
  const struct stat status = status_of(file, name_);
  if (status.st_size > kLargest) {
    throw std::runtime_error(fmt::format("image {} has over 2 GiB, which is too much for a kernel or initrd", name_));
  }
  stamp_ = stamp_of(status);
  const std::string failure = "cannot copy image " + name_ + " into memory";
  if (!copy_) throw_system_error(failure);
  std::string piece;
  for (size_t offset = 0; !(piece = read_at(file, offset, kPiece, name_)).empty(); offset += piece.size()) {
    if (::write(copy_.get(), piece.data(), piece.size()) != std::ssize(piece)) throw_system_error(failure);
  }
  if (::fcntl(copy_.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE) != 0) throw_system_error(failure);
}

bool BootFile::is_same_as(const Descriptor& file) const {
  if (stamp_of(status_of(file, name_)) == stamp_) return true;
  for (size_t offset = 0;;) {
    const std::string piece = read_at(file, offset, kPiece, name_);
    if (piece != read_at(copy_, offset, std::max<size_t>(piece.size(), 1), name_)) return false;
    if (piece.empty()) return true;
    offset += piece.size();
  }
}

}  // namespace baton::qemu
