// The kernel lists a mount's options as they are in effect, so defaults and what was negotiated count too.
#include "storage/folder/mount_rules.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

namespace baton::storage {
namespace {

struct Rule {
  std::string_view type;
  std::string_view option;
  std::string_view why;
};

constexpr std::string_view kHidesLocks =
    "other hosts do not see a guest's locks, so nothing would keep a second QEMU off its disk after a false fence";
constexpr std::string_view kWritesLate =
    "a write that has timed out may still reach the server, even after the guest has moved and written there again";
constexpr std::string_view kAnswersFromCache =
    "a question that the server does not answer in time is answered from this host's cache, so a claim that is out of "
    "date could pass";

// A type stands for all that begin with it.
constexpr std::array kRules{
    Rule{"nfs", "vers=2", kHidesLocks},           Rule{"nfs", "vers=3", kHidesLocks},
    Rule{"nfs", "nolock", kHidesLocks},           Rule{"nfs", "local_lock=all", kHidesLocks},
    Rule{"nfs", "local_lock=posix", kHidesLocks}, Rule{"nfs", "soft", kWritesLate},
    Rule{"nfs", "softerr", kWritesLate},          Rule{"cifs", "nobrl", kHidesLocks},
    Rule{"smb3", "nobrl", kHidesLocks},           Rule{"gfs2", "localflocks", kHidesLocks},
    Rule{"ocfs2", "localflocks", kHidesLocks},    Rule{"nfs", "softreval", kAnswersFromCache},
};

}  // namespace

MountOptions find_mount(std::istream& mountinfo, uint64_t mount_id) {
  // A line begins with the id, and ends with " - TYPE SOURCE OPTIONS". A space within a field is escaped.
  const std::string beginning = std::to_string(mount_id) + ' ';
  for (std::string line; std::getline(mountinfo, line);) {
    const size_t dash = line.find(" - ");
    if (!line.starts_with(beginning) || dash == std::string::npos) continue;
    MountOptions mount;
    std::istringstream(line.substr(dash + 3)) >> mount.type;
    std::istringstream options(line.substr(line.rfind(' ') + 1));
    for (std::string option; std::getline(options, option, ',');) mount.options.insert(option);
    return mount;
  }
  return {};
}

MountOptions mount_of(const Descriptor& file) {
  struct statx status {};
  const bool is_known = ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) == 0 &&
                        (status.stx_mask & STATX_MNT_ID) != 0;
  std::ifstream mountinfo("/proc/self/mountinfo");
  return is_known ? find_mount(mountinfo, status.stx_mnt_id) : MountOptions{};
}

std::string refusal_of(const MountOptions& mount) {
  const auto* const rule = std::ranges::find_if(kRules, [&](const Rule& each) {
    return mount.type.starts_with(each.type) && mount.options.contains(std::string(each.option));
  });
  if (rule == kRules.end()) return "";
  const std::string option(rule->option);
  return "the storage is mounted as " + mount.type + " with " + option + ", where " + std::string(rule->why) +
         (rule->type == "nfs" ? "; mount it with vers=4.2,hard,lookupcache=positive" : "; mount it without " + option);
}

}  // namespace baton::storage
