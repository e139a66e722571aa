// QEMU's command line has the paths that it opened. Each counts only if it still leads to the same file.
#include "qemu/machine/old_process.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "hypervisor/ipc/spawn.h"
#include "qemu/machine/image_file.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> words_of(const fs::path& process) {
  std::vector<std::string> words;
  std::ifstream file(process / "cmdline");
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

// It is in the process group that its baton-qemu leads.
std::optional<fs::path> qemu_of(pid_t leader) {
  for (const fs::path& process : fs::directory_iterator("/proc")) {
    const auto id = static_cast<pid_t>(std::strtol(process.filename().c_str(), nullptr, 10));
    if (id > 0 && ::getpgid(id) == leader && std::ranges::count(words_of(process), "-nodefaults") > 0) return process;
  }
  return std::nullopt;
}

bool has_open(const fs::path& process, const vm::FileIdentity& file) {
  return std::ranges::any_of(
      std::vector<fs::path>(fs::directory_iterator(process / "fd"), {}), [&](const fs::path& descriptor) {
        std::error_code error;
        const auto open = fs::is_regular_file(descriptor, error) ? identity_at(descriptor) : std::nullopt;
        return open && is_same_file(*open, file);
      });
}

int64_t to_ns(const timespec& time) {
  return time.tv_sec * std::nano::den + time.tv_nsec;
}

// A rename changes the status of what is renamed, however old that is.
bool has_kept_its_name(fs::path path, const fs::path& images, int64_t since_ns) {
  for (; path.has_relative_path() && !fs::equivalent(path, images); path = path.parent_path()) {
    if (struct stat status{}; ::lstat(path.c_str(), &status) != 0 || to_ns(status.st_ctim) > since_ns) return false;
  }
  return true;
}

// QEMU keeps a Linux kernel and its initrd whole, for the guest's next boot.
bool has_in_memory(const fs::path& qemu, const fs::path& path, uint64_t guests_memory) {
  std::ifstream file(path);
  const std::string wanted{std::istreambuf_iterator(file), {}};
  const Descriptor memory{::open((qemu / "mem").c_str(), O_RDONLY | O_CLOEXEC)};
  std::ifstream mappings(qemu / "maps");
  for (std::string line, bytes; !wanted.empty() && std::getline(mappings, line);) {
    uint64_t start = 0;
    uint64_t end = 0;
    char dash = 0;
    std::string access;
    std::istringstream(line) >> std::hex >> start >> dash >> end >> access;
    if ((access != "rw-p" && access != "r--p") || end - start < wanted.size() || end - start == guests_memory) continue;
    bytes.resize(end - start);
    const ssize_t length = ::pread(memory.get(), bytes.data(), bytes.size(), static_cast<off_t>(start));
    if (length > 0 && ::memmem(bytes.data(), length, wanted.data(), wanted.size()) != nullptr) return true;
  }
  return false;
}

std::string value_of(const std::vector<std::string>& words, const char* flag) {
  return words.at(std::ranges::find(words, flag) - words.begin() + 1);
}

}  // namespace

std::string images_of_old_process(pid_t process) try {
  const fs::path leader = fs::path("/proc") / std::to_string(process);
  const auto qemu = std::ranges::count(words_of(leader), "--image-dir") > 0 ? qemu_of(process) : std::nullopt;
  // It wrote its pid to this file as it started.
  struct stat lock {};
  if (!qemu || ::stat((leader / "fd" / std::to_string(hypervisor::kLockFd)).c_str(), &lock) != 0) return "";
  const fs::path images = value_of(words_of(leader), "--image-dir");

  vm::QemuHandover handover;
  const std::vector<std::string> words = words_of(*qemu);
  // QEMU closes a kernel or an initrd once it has read it.
  const auto has_loaded = [&](const fs::path& path, const vm::FileIdentity& file) {
    if (file.inode() == 0 || file.born_ns() > to_ns(lock.st_mtim)) return false;
    return has_kept_its_name(path, images, to_ns(lock.st_mtim)) ||
           has_in_memory(*qemu, path, std::stoull(value_of(words, "-m")));
  };
  for (size_t at = 1; at + 1 < words.size(); ++at) {
    const std::string& flag = words[at];
    if (flag == "-append") ++at;
    const bool is_disk = flag == "-blockdev";
    if (!is_disk && flag != "-kernel" && flag != "-initrd") continue;
    const std::string& value = words[++at];
    const std::string path =
        is_disk ? nlohmann::json::parse(value).at("file").at("filename").get<std::string>() : value;
    if (path.starts_with("/proc/")) return "";
    const vm::FileIdentity file = identity_at(path).value_or(vm::FileIdentity{});
    const bool is_its = is_disk ? has_open(*qemu, file) : has_loaded(path, file);
    *handover.add_images() = is_its ? file : vm::FileIdentity{};
  }
  return handover.SerializeAsString();
} catch (const std::exception&) {
  return "";
}

}  // namespace baton::qemu
