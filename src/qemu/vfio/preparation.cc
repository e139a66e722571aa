// Each step compares the kernel's files with the settings, so it can be repeated at any time.
#include "qemu/vfio/preparation.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <set>

#include "base/system_error.h"
#include "qemu/vfio/inventory.h"

namespace baton::qemu::vfio {
namespace {

namespace fs = std::filesystem;
using Problems = std::vector<std::string>;

constexpr uid_t kRoot = 0;

bool write_to(const fs::path& path, const std::string& text) {
  const Descriptor file{::open(path.c_str(), O_WRONLY | O_CLOEXEC)};
  return file && ::write(file.get(), text.data(), text.size()) >= 0;
}

void note_failure(Problems& problems, const std::string& what, int code = errno) {
  problems.push_back(what + ": " + std::generic_category().message(code));
}

// None if there is no such folder.
std::vector<fs::path> files_in(const fs::path& folder) {
  std::error_code absent;
  return {fs::directory_iterator(folder, absent), {}};
}

void remove_unwanted(const std::set<std::string>& wanted, const Kernel& kernel, Problems& problems) {
  for (const fs::path& device : files_in(kernel.mediated_devices())) {
    if (!is_batons_uuid(device.filename()) || wanted.contains(device.filename())) continue;
    // The kernel would have QEMU unplug one that is in use. Holding the group keeps any from starting to use it.
    const std::optional<std::string> number = group_of(device);
    const Descriptor group = number ? kernel.open_group(*number) : Descriptor{};
    if (number && !group) continue;
    if (!write_to(device / "remove", "1")) note_failure(problems, "cannot remove " + device.string());
  }
}

void make_missing(const Mediated& kind, const Kernel& kernel, Problems& problems) {
  const fs::path type = kernel.mediated_type(kind.parent, kind.type);
  for (const std::string& uuid : kind.uuids()) {
    if (fs::exists(kernel.mediated_devices() / uuid) || write_to(type / "create", uuid)) continue;
    return note_failure(problems, "cannot make a device of " + type.string());
  }
}

}  // namespace

Problems prepare(const HostSettings& settings, const Kernel& kernel, uid_t user) {
  Problems problems;
  std::vector<Mediated> kinds;
  std::set<std::string> uuids;
  for (const auto& [name, model] : settings.models())
    kinds.insert(kinds.end(), model.mediated.begin(), model.mediated.end());
  for (const Mediated& kind : kinds) std::ranges::copy(kind.uuids(), std::inserter(uuids, uuids.end()));
  remove_unwanted(uuids, kernel, problems);
  for (const Mediated& kind : kinds) make_missing(kind, kernel, problems);

  std::set<fs::path> given{kernel.container()};
  const auto give = [&](const Device&, const std::string& group) {
    const fs::path& node = *given.insert(kernel.nodes() / group).first;
    if (::chown(node.c_str(), user, -1) != 0) throw_system_error("cannot give the agent " + node.string());
    return v1::VfioMigration{};
  };
  for (const v1::VfioModel& model : take_inventory(settings, kernel, give).models)
    problems.insert(problems.end(), model.problems().begin(), model.problems().end());

  for (const fs::path& node : files_in(kernel.nodes())) {
    struct stat status = {};
    if (given.contains(node) || ::lstat(node.c_str(), &status) != 0 || status.st_uid != user) continue;
    if (::lchown(node.c_str(), kRoot, -1) != 0) note_failure(problems, "cannot take back " + node.string());
  }
  return problems;
}

}  // namespace baton::qemu::vfio
