// A file is written and synced under a temporary name, and then linked to its own, which only one host can do.
#include "storage/folder/folder.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <array>
#include <future>

#include "base/system_error.h"
#include "storage/folder/mount_rules.h"
#include "storage/folder/shared_files.h"
#include "storage/storage.h"

namespace baton::storage {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLargestFile = 16 << 20;
// Other hosts write here. A symbolic link must not lead this one elsewhere, nor a pipe hold it.
constexpr int kReadFlags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
constexpr int kLookupFlags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
// About that of a claim.
constexpr size_t kRehearsalSize = 200;

// Setting the permissions afterwards would leave, after a crash, a folder in which no other host could write.
class WithoutUmask {
 public:
  ~WithoutUmask() { ::umask(before_); }

 private:
  const mode_t before_ = ::umask(0);
};

std::string random_draft_name() {
  uint64_t number = 0;
  BATON_CHECK(::getrandom(&number, sizeof number, 0) == sizeof number);
  return ".draft-" + std::to_string(number);
}

// A new file with a temporary name.
class Draft {
 public:
  Draft(int folder, mode_t mode, std::string name = random_draft_name())
      : folder_(folder),
        name_(std::move(name)),
        file_(::openat(folder, name_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, mode)) {}
  ~Draft() {
    if (!file_) return;
    // NFS renames a file that is removed while it is open.
    file_ = {};
    ::unlinkat(folder_, name(), 0);
  }

  const Descriptor& file() const { return file_; }
  const char* name() const { return name_.c_str(); }
  void keep() { file_ = {}; }

  bool write(std::string_view bytes) const {
    while (!bytes.empty()) {
      const ssize_t written = ::write(file_.get(), bytes.data(), bytes.size());
      if (written < 0) return false;
      bytes.remove_prefix(written);
    }
    return true;
  }

 private:
  const int folder_;
  const std::string name_;
  Descriptor file_;
};

// Empty if the text is no id.
std::string id_in(const std::string& text) {
  const std::string id = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
  return is_valid_name(id) ? id : "";
}

// A name that is there stays there, or is below a floor, so only an absence can be out of date.
Descriptor open_afresh(const Descriptor& folder, const char* name, int flags) {
  if (Descriptor file{::openat(folder.get(), name, flags)}; file || errno != ENOENT) return file;
  forget_absent_names(folder);
  return Descriptor{::openat(folder.get(), name, flags)};
}

}  // namespace

Folder::Folder(fs::path path)
    : path_(std::move(path)), root_(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  struct stat status = {};
  if (!root_ || ::fstat(root_.get(), &status) != 0) fail("open", "");
  mode_ = status.st_mode & ACCESSPERMS;
}

void Folder::assign_to(const ClusterId& cluster, const std::string& id) const {
  if (read(kClusterIdFile)) require(cluster);
  // This comes first, since an agent that is waiting would otherwise be quicker.
  if (!id.empty() && !create(kStorageIdFile, id + '\n') && storage_id() != id) {
    throw std::runtime_error(path_.string() + " is already storage " + storage_id() + ". If it has replaced " + id +
                             " and no real guest has used it yet, write that to its file " + kStorageIdFile);
  }
  create(kClusterIdFile, cluster.value + '\n');
  require(cluster);
}

void Folder::require(const ClusterId& cluster) const {
  const std::optional<std::string> text = read_constant(kClusterIdFile);
  if (!text) throw std::runtime_error(path_.string() + " holds no cluster's id; mount the guests' storage there");
  const ClusterId found{id_in(*text)};
  if (found.value.empty()) throw std::runtime_error((path_ / kClusterIdFile).string() + " holds no valid id");
  if (found == cluster) return;
  throw std::runtime_error(path_.string() + " is the storage of cluster '" + found.value + "', not of '" +
                           cluster.value + "'; each cluster needs a folder of its own");
}

std::string Folder::storage_id() const {
  return id_in(read_constant(kStorageIdFile).value_or(""));
}

// A mount's flags do not show a server that refuses writes, as GlusterFS does without its quorum.
void Folder::require_writable(const fs::path& folder) const {
  const Descriptor own = open_parent(folder / "1", /*make=*/false);
  const Draft draft(own ? own.get() : root_.get(), mode_ & 0644);
  if (!draft.file() || !draft.write("\n")) fail("write to", own ? folder : "");
}

std::string Folder::mount_refusal() const {
  return refusal_of(mount_of(root_));
}

std::optional<std::string> Folder::read(const fs::path& name) const {
  const Descriptor file = open_to_read(name);
  if (!file) return std::nullopt;
  forget_contents(file);
  return contents(file, name);
}

std::optional<std::string> Folder::read_constant(const fs::path& name) const {
  const Descriptor file = open_to_read(name);
  return file ? std::optional{contents(file, name)} : std::nullopt;
}

Descriptor Folder::open_to_read(const fs::path& name) const {
  const Descriptor parent = open_parent(name, /*make=*/false);
  if (!parent) return {};
  Descriptor file = open_afresh(parent, name.filename().c_str(), kReadFlags);
  if (!file && errno != ENOENT) fail("open", name);
  return file;
}

Folder::Numbered::Numbered(const Folder& root, fs::path folder)
    : root_(root), folder_(std::move(folder)), opened_(root.open_parent(folder_ / "1", /*make=*/false)) {
  if (opened_) forget_absent_names(opened_);
}

bool Folder::Numbered::exists(uint64_t number) const {
  if (!opened_) return false;
  const std::string name = std::to_string(number);
  if (Descriptor{::openat(opened_.get(), name.c_str(), kLookupFlags)}) return true;
  if (errno != ENOENT) root_.fail("look for", folder_ / name);
  return false;
}

std::optional<std::string> Folder::Numbered::read(uint64_t number) const {
  return root_.read_constant(folder_ / std::to_string(number));
}

void Folder::Numbered::remove(uint64_t number) const {
  const std::string name = std::to_string(number);
  if (::unlinkat(opened_.get(), name.c_str(), 0) != 0 && errno != ENOENT) root_.fail("remove", folder_ / name);
}

uint64_t Folder::size_of(const fs::path& name) const {
  const Descriptor parent = open_parent(name, /*make=*/false);
  if (!parent) return 0;
  const std::optional<uint64_t> size = fresh_size(parent, name.filename(), AT_SYMLINK_NOFOLLOW);
  if (!size && errno != ENOENT) fail("look for", name);
  return size.value_or(0);
}

bool Folder::create(const fs::path& name, std::string_view bytes) const {
  const WithoutUmask without_umask;
  const Descriptor parent = open_parent(name, /*make=*/true);
  const Draft draft(parent.get(), mode_ & 0644);
  if (!draft.file() || !draft.write(bytes)) fail("write", name);
  sync(draft.file(), name);
  return link(parent, draft.file(), draft.name(), name);
}

Folder::Claimed Folder::create_claim(const fs::path& name, std::string_view bytes) const {
  const bool is_new = create(name, bytes);
  return {is_new, size_of(name.parent_path() / kFloorName)};
}

void Folder::write_draft(const fs::path& draft, std::string_view bytes) const {
  const WithoutUmask without_umask;
  const Descriptor parent = open_parent(draft, /*make=*/true);
  Draft file(parent.get(), mode_ & 0644, draft.filename());
  if (!file.file() || !file.write(bytes)) fail("write", draft);
  sync(file.file(), draft);
  file.keep();
}

// A real guest is paused meanwhile, so the floor is read while the link is synced.
Folder::Claimed Folder::publish(const fs::path& draft, const fs::path& name) const {
  const Descriptor folder = open_parent(draft, /*make=*/false);
  if (!folder) fail("open the folder of", draft, ENOENT);
  const Descriptor parent{::openat(folder.get(), ".", kReadFlags | O_DIRECTORY)};
  if (!parent) fail("open the folder of", draft);
  const Descriptor file{::openat(parent.get(), draft.filename().c_str(), kReadFlags)};
  if (!file) fail("open", draft);
  std::future<uint64_t> floor;
  const bool is_new = link(parent, file, draft.filename().c_str(), name,
                           [&] { floor = std::async(&Folder::size_of, this, name.parent_path() / kFloorName); });
  return {is_new, floor.get()};
}

void Folder::discard(const fs::path& draft) const {
  if (const Descriptor parent = open_parent(draft, /*make=*/false))
    ::unlinkat(parent.get(), draft.filename().c_str(), 0);
}

Folder::Rehearsal Folder::rehearse(const fs::path& folder) const {
  const fs::path draft = folder / random_draft_name();
  const fs::path name = folder / ("timing" + random_draft_name());
  const absl::Cleanup remove_both = [&] {
    for (const fs::path& each : {draft, name}) ::unlinkat(root_.get(), each.c_str(), 0);
  };
  write_draft(draft, std::string(kRehearsalSize, ' '));
  const Time began = Time::clock::now();
  publish(draft, name);
  const Duration publishing = Time::clock::now() - began;

  const Descriptor file{::openat(root_.get(), draft.c_str(), kReadFlags)};
  const Time locking_began = Time::clock::now();
  if (!file || !lock_as_qemu_does(file) || !is_locked_by_a_writer(file).has_value() || !unlock(file))
    fail("lock", draft);
  return {.publishing = publishing, .one_lock = (Time::clock::now() - locking_began) / 3};
}

bool Folder::link(const Descriptor& parent, const Descriptor& file, const char* draft, const fs::path& name,
                  const std::function<void()>& on_linked) const {
  const fs::path leaf = name.filename();
  if (::linkat(parent.get(), draft, parent.get(), leaf.c_str(), 0) == 0) {
    on_linked();
    // GlusterFS does not pass a folder's sync to its disk, but the file's takes the new link along.
    sync(file, name);
    sync(parent, name);
    return true;
  }
  // Whatever the error, the link may have been made, and only its answer lost.
  const int error = errno;
  const Descriptor winner = open_afresh(parent, leaf.c_str(), kReadFlags);
  if (!winner) fail("create", name, error);
  on_linked();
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
  if (size == 0) forget_absent_names(parent);
  const int flags = O_WRONLY | (size == 0 ? 0 : O_CREAT) | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  const Descriptor file{::openat(parent.get(), name.filename().c_str(), flags, mode_ & 0666)};
  if (!file && size == 0 && errno == ENOENT) return 0;
  if (!file) fail("open", name);
  forget_contents(file);
  struct stat status = {};
  if (::fstat(file.get(), &status) != 0) fail("open", name);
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
    // NFS asks its server about each folder that is really opened.
    const auto open = [&] {
      return open_afresh(folder, part.c_str(), (make ? kReadFlags : kLookupFlags) | O_DIRECTORY);
    };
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
    bytes.append(buffer.data(), count);
    if (count < std::ssize(buffer)) return bytes;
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
