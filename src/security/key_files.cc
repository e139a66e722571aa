// One thread follows all the files. A copy is replaced by putting another in the place of its descriptor.
#include "security/key_files.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <csignal>
#include <map>
#include <mutex>
#include <thread>

#include "base/descriptor.h"
#include "base/units.h"
#include "security/files.h"

namespace baton::security {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookEvery = 100ms;

struct Copy {
  Descriptor descriptor;
  std::string contents;
};

void refresh(const fs::path& file, Copy& copy) try {
  std::string contents = read_file(file);
  if (contents.empty() || contents == copy.contents) return;
  Descriptor fresh{::memfd_create("certificate", MFD_CLOEXEC)};
  if (!fresh || ::write(fresh.get(), contents.data(), contents.size()) != std::ssize(contents)) return;
  if (!copy.descriptor) {
    copy.descriptor = std::move(fresh);
  } else if (::dup3(fresh.get(), copy.descriptor.get(), O_CLOEXEC) < 0) {
    return;
  }
  copy.contents = std::move(contents);
} catch (const std::runtime_error&) {
  // It is being replaced, or the process is short of descriptors.
}

class Copies {
 public:
  Copies() {
    std::thread([this] { follow(); }).detach();
  }

  fs::path add(const fs::path& file) {
    const std::lock_guard lock{mutex_};
    Copy& copy = copies_[file];
    refresh(file, copy);
    const fs::path path = "/proc/self/fd/" + std::to_string(copy.descriptor.get());
    return copy.descriptor && ::access(path.c_str(), F_OK) == 0 ? path : file;
  }

 private:
  [[noreturn]] void follow() {
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
    while (true) {
      std::this_thread::sleep_for(kLookEvery);
      const std::lock_guard lock{mutex_};
      for (auto& [file, copy] : copies_) refresh(file, copy);
    }
  }

  std::mutex mutex_;
  std::map<fs::path, Copy> copies_;
};

}  // namespace

fs::path never_empty(const fs::path& file) {
  // Never destroyed, since its thread runs until the process ends.
  static auto* const copies = new Copies;
  return file.empty() ? file : copies->add(file);
}

}  // namespace baton::security
