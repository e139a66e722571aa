// A file is replaced by renaming a draft over it.
#include "security/files.h"

#include <fcntl.h>

#include <fstream>
#include <iterator>

#include "base/descriptor.h"
#include "base/system_error.h"

namespace baton::security {
namespace {

void replace(const std::filesystem::path& path, std::string_view contents, mode_t mode, bool sync) {
  const std::string draft = path.string() + ".new";
  ::unlink(draft.c_str());
  const Descriptor file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode)};
  if (!file || ::write(file.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      (sync && ::fsync(file.get()) != 0) || ::rename(draft.c_str(), path.c_str()) != 0) {
    throw_system_error("cannot write " + path.string());
  }
}

}  // namespace

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file{path};
  if (!file) throw_system_error("cannot read " + path.string());
  return {std::istreambuf_iterator<char>{file}, {}};
}

void replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  replace(path, contents, mode, /*sync=*/false);
}

void replace_file_durably(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  replace(path, contents, mode, /*sync=*/true);
  for (std::filesystem::path folder = canonical(path); folder.has_relative_path();) {
    folder = folder.parent_path();
    // One that cannot be read, or whose filesystem is read-only, is not new.
    const Descriptor open{::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
    if (open && ::fsync(open.get()) != 0 && errno != EINVAL && errno != EROFS) {
      throw_system_error("cannot sync " + folder.string());
    }
  }
}

}  // namespace baton::security
