// A file is replaced by renaming a draft over it.
#include "security/files.h"

#include <fcntl.h>

#include <fstream>
#include <iterator>

#include "base/descriptor.h"
#include "base/system_error.h"

namespace baton::security {

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file{path};
  if (!file) throw_system_error("cannot read " + path.string());
  return {std::istreambuf_iterator<char>{file}, {}};
}

void replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  const std::string draft = path.string() + ".new";
  ::unlink(draft.c_str());
  const Descriptor file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode)};
  if (!file || ::write(file.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      ::rename(draft.c_str(), path.c_str()) != 0) {
    throw_system_error("cannot write " + path.string());
  }
}

}  // namespace baton::security
