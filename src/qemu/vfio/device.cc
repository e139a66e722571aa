// A device's word is its model and its functions, with commas between.
#include "qemu/vfio/device.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/file.h>

#include "base/system_error.h"
#include "hypervisor/ipc/run_folder.h"

namespace baton::qemu::vfio {
namespace {

// No VM's name starts with a dot.
constexpr const char* kLockFolder = ".vfio";
constexpr size_t kLargestNote = 256;

}  // namespace

std::string to_word(const Device& device) {
  std::string word = device.model;
  for (const std::filesystem::path& function : device.functions) word += "," + function.native();
  return word;
}

Device from_word(const std::string& word) {
  const std::vector<std::string> parts = absl::StrSplit(word, ',');
  if (parts.size() < 2 || parts.size() > 1 + kMostFunctions) throw std::runtime_error(word + " is not a VFIO device");
  return {parts.front(), {parts.begin() + 1, parts.end()}};
}

std::optional<std::string> group_of(const std::filesystem::path& function) {
  std::error_code error;
  const std::filesystem::path group = std::filesystem::read_symlink(function / "iommu_group", error);
  return error ? std::nullopt : std::optional<std::string>(group.filename());
}

Descriptor Kernel::open_group(const std::string& group) const {
  return Descriptor{::open((nodes() / group).c_str(), O_RDWR | O_CLOEXEC)};
}

GroupLock::GroupLock(const std::filesystem::path& run_dir, const std::string& group) {
  hypervisor::make_private_folder(run_dir / kLockFolder);
  const std::filesystem::path path = run_dir / kLockFolder / group;
  file_ = Descriptor{::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  if (!file_) throw_system_error("cannot open " + path.string());
}

bool GroupLock::try_lock() {
  return ::flock(file_.get(), LOCK_EX | LOCK_NB) == 0;
}

std::string GroupLock::read_note() const {
  std::string note(kLargestNote, '\0');
  note.resize(std::max<ssize_t>(::pread(file_.get(), note.data(), note.size(), 0), 0));
  return note;
}

void GroupLock::write_note(const std::string& note) {
  BATON_CHECK(note.size() <= kLargestNote);
  if (::ftruncate(file_.get(), 0) != 0 || ::pwrite(file_.get(), note.data(), note.size(), 0) < 0)
    throw_system_error("cannot write to a VFIO group's lock file");
}

}  // namespace baton::qemu::vfio
