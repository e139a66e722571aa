// A file is written and synced under a temporary name, and then linked to its own, which only one host can do.
#include "storage/folder/folder.h"

#include <fcntl.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <array>

#include "base/system_error.h"
#include "storage/storage.h"

namespace baton::storage {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLargestFile = 16 << 20;
// Other hosts write here. A symbolic link must not lead this one elsewhere, nor a pipe hold it.
constexpr int kReadFlags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;

// Setting the permissions afterwards would leave, after a crash, a folder in which no other host could write.
class WithoutUmask {
 public:
  ~WithoutUmask() { ::umask(before_); }

 private:
  const mode_t before_ = ::umask(0);
};

// A new file with a temporary name.
class Draft {
 public:
  Draft(int folder, mode_t mode)
      : folder_(folder), file_(::openat(folder, name(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode)) {}
  ~Draft() {
    if (!file_) return;
    // NFS renames a file that is removed while it is open.
    file_ = {};
    ::unlinkat(folder_, name(), 0);
  }

  const Descriptor& file() const { return file_; }
  const char* name() const { return name_.c_str(); }

  bool write(std::string_view bytes) const {
    while (!bytes.empty()) {
      const ssize_t written = ::write(file_.get(), bytes.data(), bytes.size());
      if (written < 0) return false;
      bytes.remove_prefix(written);
    }
    return true;
  }

 private:
  static std::string random_name() {
    uint64_t number = 0;
    BATON_CHECK(::getrandom(&number, sizeof number, 0) == sizeof number);
    return ".draft-" + std::to_string(number);
  }

  const int folder_;
  const std::string name_ = random_name();
  Descriptor file_;
};

// Empty if the text is no id.
ClusterId cluster_id_in(const std::string& text) {
  const std::string id = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
  return ClusterId{is_valid_name(id) ? id : ""};
}

}  // namespace

Folder::Folder(fs::path path)
    : path_(std::move(path)), root_(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  struct stat status = {};
  if (!root_ || ::fstat(root_.get(), &status) != 0) fail("open", "");
  mode_ = status.st_mode & ACCESSPERMS;
}

void Folder::assign_to(const ClusterId& cluster) const {
  create(kClusterIdFile, cluster.value + '\n');
  require(cluster);
}

void Folder::require(const ClusterId& cluster) const {
  const std::optional<std::string> text = read(kClusterIdFile);
  if (!text) throw std::runtime_error(path_.string() + " holds no cluster's id; mount the guests' storage there");
  const ClusterId found = cluster_id_in(*text);
  if (found.value.empty()) throw std::runtime_error((path_ / kClusterIdFile).string() + " holds no valid id");
  if (found == cluster) return;
  throw std::runtime_error(path_.string() + " is the storage of cluster '" + found.value + "', not of '" +
                           cluster.value + "'; each cluster needs a folder of its own");
}

// A mount's flags do not show a server that refuses writes, as GlusterFS does without its quorum.
void Folder::require_writable() const {
  const Draft draft(root_.get(), mode_ & 0644);
  if (!draft.file() || !draft.write("\n")) fail("write to", "");
}

std::optional<std::string> Folder::read(const fs::path& name) const {
  const Descriptor parent = open_parent(name, /*make=*/false);
  if (!parent) return std::nullopt;
  const Descriptor file{::openat(parent.get(), name.filename().c_str(), kReadFlags)};
  if (file) return contents(file, name);
  if (errno != ENOENT) fail("open", name);
  return std::nullopt;
}

uint64_t Folder::newest(const fs::path& folder, uint64_t known) const {
  const Descriptor parent = open_parent(folder / "1", /*make=*/false);
  if (!parent) return known;
  // A listing would cost more as the folder grows, and network filesystems cache listings.
  const auto exists = [&](uint64_t number) {
    const std::string name = std::to_string(number);
    if (struct stat status = {}; ::fstatat(parent.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0) return true;
    if (errno != ENOENT) fail("look for", folder / name);
    return false;
  };
  uint64_t step = 1;
  for (; step != 0 && exists(known + step); step *= 2) known += step;
  while ((step /= 2) > 0) known += exists(known + step) ? step : 0;
  return known;
}

bool Folder::create(const fs::path& name, std::string_view bytes) const {
  const WithoutUmask without_umask;
  const Descriptor parent = open_parent(name, /*make=*/true);
  const Draft draft(parent.get(), mode_ & 0644);
  if (!draft.file() || !draft.write(bytes)) fail("write", name);
  sync(draft.file(), name);

  const fs::path leaf = name.filename();
  if (::linkat(parent.get(), draft.name(), parent.get(), leaf.c_str(), 0) == 0) {
    // GlusterFS does not pass a folder's sync to its disk, but the file's takes the new link along.
    sync(draft.file(), name);
    sync(parent, name);
    return true;
  }
  // Whatever the error, the link may have been made, and only its answer lost.
  const int error = errno;
  const Descriptor winner{::openat(parent.get(), leaf.c_str(), kReadFlags)};
  if (!winner) fail("create", name, error);
  sync(winner, name);
  sync(parent, name);
  return false;
}

// In place, since a network filesystem checks a file afresh when it is opened, but may cache a name that was replaced.
void Folder::overwrite(const fs::path& name, std::string_view bytes) const {
  const WithoutUmask without_umask;
  const Descriptor parent = open_parent(name, /*make=*/true);
  const int flags = O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  const Descriptor file{::openat(parent.get(), name.filename().c_str(), flags, mode_ & 0666)};
  if (!file || ::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) fail("write", name);
}

// By writing the last byte, since ftruncate() would shorten a file that another host has just made longer.
uint64_t Folder::extend(const fs::path& name, uint64_t size) const {
  const WithoutUmask without_umask;
  const Descriptor parent = open_parent(name, /*make=*/true);
  const int flags = O_WRONLY | (size == 0 ? 0 : O_CREAT) | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  const Descriptor file{::openat(parent.get(), name.filename().c_str(), flags, mode_ & 0666)};
  if (!file && size == 0 && errno == ENOENT) return 0;
  struct stat status = {};
  if (!file || ::fstat(file.get(), &status) != 0) fail("open", name);
  // First, so that a file which has any bytes has a durable name.
  if (status.st_size == 0) sync(parent, name);
  size = std::max<uint64_t>(size, status.st_size);
  if (size > 0 && ::pwrite(file.get(), "\n", 1, static_cast<off_t>(size - 1)) != 1) fail("write", name);
  if (::fdatasync(file.get()) != 0) fail("sync", name);
  return size;
}

Descriptor Folder::open_parent(const fs::path& name, bool make) const {
  Descriptor folder{::fcntl(root_.get(), F_DUPFD_CLOEXEC, 0)};
  if (!folder) fail("open", name);
  for (const fs::path& part : name.parent_path()) {
    if (part == ".." || part == "/") fail("open", name, EINVAL);
    const auto open = [&] { return Descriptor{::openat(folder.get(), part.c_str(), kReadFlags | O_DIRECTORY)}; };
    Descriptor next = open();
    if (!next && errno == ENOENT) {
      if (!make) return {};
      if (::mkdirat(folder.get(), part.c_str(), mode_) != 0 && errno != EEXIST) fail("make the folder of", name);
      sync(folder, name);
      next = open();
    }
    if (!next) fail("open the folder of", name);
    folder = std::move(next);
  }
  return folder;
}

std::string Folder::contents(const Descriptor& file, const fs::path& name) const {
  std::string bytes;
  std::array<char, 4096> buffer{};
  while (bytes.size() <= kLargestFile) {
    const ssize_t count = ::read(file.get(), buffer.data(), buffer.size());
    if (count < 0) fail("read", name);
    if (count == 0) return bytes;
    bytes.append(buffer.data(), count);
  }
  fail("read", name, EFBIG);
}

void Folder::sync(const Descriptor& file, const fs::path& name) const {
  if (::fsync(file.get()) != 0) fail("sync", name);
}

void Folder::fail(std::string_view verb, const fs::path& name, int error) const {
  throw_system_error("cannot " + std::string(verb) + " " + (path_ / name).string(), error);
}

}  // namespace baton::storage
