// A VM first writes its records and then looks for others', so of two that race at least one sees the other.
#include "qemu/images/image_users.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "base/system_error.h"
#include "storage/folder/shared_files.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOwner = ".owner";
constexpr const char* kReaders = ".readers";
// No VM's name has a plus.
constexpr std::string_view kAsBase = "+base";
// Where files have no time of creation, a new one may have a deleted one's identity. Only the old one has this
// attribute, with the name that the index has for it.
constexpr const char* kLastName = "user.baton.last-name";

// Empty if there is no such link.
std::string target_of(const fs::path& link) {
  return fs::is_symlink(link) ? fs::read_symlink(link) : "";
}

bool has_last_name(const ImageFile& image, const std::string& name) {
  std::string found(name.size(), '\0');
  return ::getxattr(image.lasting_path().c_str(), kLastName, found.data(), found.size()) >= 0 && found == name;
}

bool can_have_last_name(const ImageFile& image) {
  return ::getxattr(image.lasting_path().c_str(), kLastName, nullptr, 0) >= 0 || errno == ENODATA;
}

// It has its parent's permissions from the start, since agents' user ids may differ between hosts.
bool make_folder(const fs::path& folder) {
  const auto mode = static_cast<mode_t>(fs::status(folder.parent_path()).permissions());
  const mode_t mask = ::umask(0);
  const bool exists = ::mkdir(folder.c_str(), mode) == 0 || errno == EEXIST;
  ::umask(mask);
  return exists;
}

// The names that have records, and that lead to this file. Nothing but a search can find a file's hard links.
void add_recorded_names(const fs::path& folder, const vm::FileIdentity& file, std::set<fs::path>& names) {
  fs::recursive_directory_iterator entry(folder, fs::directory_options::skip_permission_denied);
  for (; entry != end(entry); ++entry) {
    fs::path name = entry->path();
    if (name.filename() == kImageIndex || name.extension() == kReaders) entry.disable_recursion_pending();
    if (name.extension() != kOwner && name.extension() != kReaders) continue;
    const std::optional<vm::FileIdentity> found = identity_at(name.replace_extension());
    if (found && is_same_file(*found, file)) names.insert(name);
  }
}

}  // namespace

// Where hosts cannot write, no VM can become an owner, so a reader needs no record.
bool means_read_only(int error) {
  return error == EROFS || error == EACCES || error == EPERM;
}

bool means_full(int error) {
  return error == ENOSPC || error == EDQUOT;
}

fs::path ImageUsers::record_of(const ImageFile& image) const {
  if (image.is_written()) return image.path.string() + kOwner;
  return fmt::format("{}{}/{}{}", image.path.string(), kReaders, vm_.value,
                     image.use == ImageUse::kBase ? kAsBase : "");
}

fs::path ImageUsers::index_of(const ImageFile& image) const {
  const vm::FileIdentity file = image.identity();
  return folder_ / kImageIndex / fmt::format("{}-{}", file.inode(), file.born_ns());
}

std::optional<ImageUsers::LastUse> ImageUsers::last_use_of(const ImageFile& image) const {
  const std::string target = target_of(index_of(image));
  if (target.empty()) return std::nullopt;
  return LastUse{target.starts_with("qcow2:"), folder_ / target.substr(target.find(':') + 1)};
}

bool ImageUsers::is_recorded(const ImageFile& image) const {
  return image.is_written() ? target_of(record_of(image)) == vm_.value : fs::exists(record_of(image));
}

bool ImageUsers::is_written_as_raw(const ImageFile& image) const {
  if (!fs::is_symlink(image.path.string() + kOwner) || image.path.extension() == ".qcow2") return false;
  const std::optional<LastUse> last = last_use_of(image);
  return !last || !last->as_qcow2;
}

std::set<fs::path> ImageUsers::names_of(const ImageFile& image) const {
  const vm::FileIdentity file = image.identity();
  std::set<fs::path> names{image.path};
  // A file that is not in the index may have been moved, and a link left in its place.
  if (!is_recorded(image)) names.insert(folder_ / image.name);
  if (const std::optional<LastUse> last = last_use_of(image)) {
    // If another file has taken its last name, the records there are that file's now.
    const std::optional<vm::FileIdentity> there = identity_at(last->path);
    // If nothing tells a renamed file from a new one with a deleted one's inode, a refusal is the lesser harm.
    const bool was_renamed = !there && (file.born_ns() != 0 || !can_have_last_name(image) ||
                                        has_last_name(image, last->path.lexically_relative(folder_)));
    if (was_renamed || (there && is_same_file(*there, file))) names.insert(last->path);
  }
  if (image.has_hard_links()) add_recorded_names(folder_, file, names);
  return names;
}

std::string ImageUsers::conflict_over(const ImageFile& image) const {
  // This host may have looked before, and found no record.
  storage::forget_absent_names_beside(index_of(image));
  for (const fs::path& name : names_of(image)) {
    storage::forget_absent_names_beside(name);
    const std::string link = name.string() + kOwner;
    if (const std::string owner = target_of(link); !owner.empty() && owner != vm_.value) {
      return fmt::format("image {} belongs to VM {}; use a copy or, if that VM is deleted, remove {}", image.name,
                         owner, link);
    }
    const fs::path readers = name.string() + kReaders;
    if (!image.is_written() || !fs::is_directory(readers)) continue;
    storage::forget_absent_names_beside(readers / vm_.value);
    for (const fs::directory_entry& reader : fs::directory_iterator(readers)) {
      const std::string user = reader.path().filename();
      if (user == vm_.value) continue;
      if (user.ends_with(kAsBase)) {
        return fmt::format(
            "image {} is the base of a disk of VM {}, so no VM may write it; use an overlay or a copy or, if that disk "
            "is "
            "deleted, remove {}",
            image.name, user.substr(0, user.size() - kAsBase.size()), reader.path().string());
      }
      return fmt::format(
          "image {} is read by VM {}, so no other may write it; add ,readonly, use a copy or, if that VM is deleted, "
          "remove {}",
          image.name, user, reader.path().string());
    }
  }
  return "";
}

// Returns whether it has made a new one.
bool ImageUsers::add_record(const ImageFile& image) const {
  const fs::path record = record_of(image);
  const bool made = image.is_written()
                        ? ::symlink(vm_.value.c_str(), record.c_str()) == 0
                        : make_folder(record.parent_path()) &&
                              Descriptor{::open(record.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)};
  if (made) {
    ::fsync(Descriptor{::open(record.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)}.get());
    return true;
  }
  const int error = errno;
  if (image.is_written() ? error == EEXIST && fs::is_symlink(record) : error == EEXIST || means_read_only(error)) {
    return false;
  }
  throw_system_error("cannot create " + record.string(), error);
}

void ImageUsers::add_to_index(const ImageFile& image) const {
  const fs::path link = index_of(image);
  const std::string name = image.path.lexically_relative(folder_);
  if (image.identity().born_ns() == 0 && !has_last_name(image, name)) {
    ::setxattr(image.lasting_path().c_str(), kLastName, name.data(), name.size(), 0);
  }
  const std::string target = (image.is_qcow2() ? "qcow2:" : "raw:") + name;
  if (target_of(link) == target) return;
  ::unlink(link.c_str());
  if (make_folder(link.parent_path()) && ::symlink(target.c_str(), link.c_str()) == 0) return;
  // Storage that is full must not keep a guest from the disk that it already has.
  if (errno != EEXIST && !means_full(errno) && !means_read_only(errno))
    throw_system_error("cannot create " + link.string());
}

void ImageUsers::record(std::span<const ImageFile> images) const {
  std::vector<fs::path> added;
  try {
    for (const ImageFile& image : images) {
      if (add_record(image)) added.push_back(record_of(image));
      if (const std::string conflict = conflict_over(image); !conflict.empty()) throw std::runtime_error(conflict);
    }
    for (const ImageFile& image : images) add_to_index(image);
  } catch (const std::exception&) {
    for (const fs::path& record : added) ::unlink(record.c_str());
    throw;
  }
}

}  // namespace baton::qemu
