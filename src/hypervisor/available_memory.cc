// A cgroup's own figure of its usage includes caches, which fill it to the limit and are given back when asked for.
// So only what cannot be given back is added up, and what cannot be read counts in the new VM's favour.
#include "hypervisor/available_memory.h"

#include <fstream>
#include <limits>
#include <map>
#include <stdexcept>
#include <vector>

namespace baton::hypervisor {
namespace {

namespace fs = std::filesystem;

// Version 1 says "no limit" with a number near 2^63, and version 2 with a word.
constexpr Bytes kNoLimit{uint64_t{1} << 62};

// Of a file whose lines each begin with a name and a number. A name that it lacks is 0.
std::map<std::string, uint64_t> read_figures(const fs::path& path) {
  std::ifstream file(path);
  std::map<std::string, uint64_t> figures;
  std::string name;
  for (uint64_t value = 0; file >> name >> value; file.ignore(std::numeric_limits<int>::max(), '\n')) {
    figures[name] = value;
  }
  return figures;
}

Bytes read_bytes(const fs::path& path, Bytes otherwise) {
  uint64_t value = 0;
  return std::ifstream(path) >> value ? Bytes{value} : otherwise;
}

// Shared memory, which holds the VMs, is counted among the anonymous pages in both versions.
Bytes room_in_v1(const fs::path& cgroup, Bytes free_swap) {
  const Bytes limit = read_bytes(cgroup / "memory.limit_in_bytes", kNoLimit);
  if (limit >= kNoLimit) return kNoLimit;
  auto stat = read_figures(cgroup / "memory.stat");
  const Bytes held{stat["total_active_anon"] + stat["total_inactive_anon"] + stat["total_unevictable"]};
  const Bytes swap = read_bytes(cgroup / "memory.memsw.limit_in_bytes", kNoLimit) - limit - Bytes{stat["total_swap"]};
  return limit + std::min(swap, free_swap) - held;
}

Bytes room_in_v2(const fs::path& cgroup, Bytes free_swap) {
  const Bytes limit = read_bytes(cgroup / "memory.max", kNoLimit);
  if (limit >= kNoLimit) return kNoLimit;
  auto stat = read_figures(cgroup / "memory.stat");
  const Bytes held{stat["active_anon"] + stat["inactive_anon"] + stat["unevictable"] + stat["pagetables"] +
                   stat["kernel_stack"] + stat["slab_unreclaimable"]};
  const Bytes swap =
      read_bytes(cgroup / "memory.swap.max", kNoLimit) - read_bytes(cgroup / "memory.swap.current", Bytes{});
  return limit + std::min(swap, free_swap) - held;
}

// The folders of a cgroup and of all above it. In a container, the mount may be the cgroup itself and hold no others.
std::vector<fs::path> lineage(const fs::path& mount, const fs::path& cgroup) {
  std::vector<fs::path> folders{mount};
  for (const fs::path& name : cgroup.relative_path()) {
    // It is outside what this namespace shows, so the mount's limit is not its own.
    if (name == "..") return {};
    folders.push_back(folders.back() / name);
  }
  return folders;
}

std::optional<Bytes> room_in_cgroups(const fs::path& root, Bytes free_swap) {
  const fs::path mounts = root / "sys/fs/cgroup";
  std::ifstream memberships(root / "proc/self/cgroup");
  Bytes room = kNoLimit;
  for (std::string number, controller, cgroup; std::getline(memberships, number, ':') &&
                                               std::getline(memberships, controller, ':') &&
                                               std::getline(memberships, cgroup);) {
    if (!controller.empty() && controller != "memory") continue;
    const auto room_in = controller.empty() ? room_in_v2 : room_in_v1;
    for (const fs::path& folder : lineage(mounts / controller, cgroup)) {
      room = std::min(room, room_in(folder, free_swap));
    }
  }
  return room < kNoLimit ? std::optional{room} : std::nullopt;
}

void require(Bytes wanted, Bytes promised, std::optional<Bytes> available, const std::string& whose) {
  if (!available || wanted + promised <= *available) return;
  const std::string others = promised.none() ? "" : ", and " + to_string(promised) + " is promised to other VMs";
  throw OutOfMemory("cannot allocate " + to_string(wanted) + " for the VM, since " + whose + " has " +
                    to_string(*available) + " available" + others + "; free some memory or use another host");
}

}  // namespace

void AvailableMemory::require_of_machine(Bytes wanted, Bytes promised) const {
  require(wanted, promised, machine, "the host");
}

void AvailableMemory::require_of_cgroup(Bytes wanted, Bytes promised) const {
  require(wanted, promised, cgroup, "the host's cgroup");
}

AvailableMemory available_memory(const fs::path& root) {
  auto kib = read_figures(root / "proc/meminfo");
  AvailableMemory available{.cgroup = room_in_cgroups(root, 1_KiB * kib["SwapFree:"])};
  if (kib.contains("MemAvailable:")) available.machine = 1_KiB * kib["MemAvailable:"];
  return available;
}

}  // namespace baton::hypervisor
