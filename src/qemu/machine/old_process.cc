// QEMU's command line has the paths that it opened. Each counts only if it still leads to the same file.
#include "qemu/machine/old_process.h"

#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>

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

}  // namespace

std::string images_of_old_process(pid_t process) try {
  const fs::path leader = fs::path("/proc") / std::to_string(process);
  const auto qemu = std::ranges::count(words_of(leader), "--image-dir") > 0 ? qemu_of(process) : std::nullopt;
  // It wrote its pid to this file as it started.
  struct stat lock {};
  if (!qemu || ::stat((leader / "fd" / std::to_string(hypervisor::kLockFd)).c_str(), &lock) != 0) return "";
  const int64_t started_ns = lock.st_mtim.tv_sec * std::nano::den + lock.st_mtim.tv_nsec;

  vm::QemuHandover handover;
  const std::vector<std::string> words = words_of(*qemu);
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
    // QEMU closes a kernel once it has read it. All that can be known is that it has read none that was made later.
    const bool is_its = is_disk ? has_open(*qemu, file) : file.born_ns() <= started_ns;
    *handover.add_images() = is_its ? file : vm::FileIdentity{};
  }
  return handover.SerializeAsString();
} catch (const std::exception&) {
  return "";
}

}  // namespace baton::qemu
