// The lines are as Linux 6.1 writes them.
#include "storage/folder/mount_rules.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <sstream>

namespace baton::storage {
namespace {

using testing::HasSubstr;

std::string refusal_of_mount(const std::string& type, const std::string& options) {
  std::istringstream mountinfo(
      "2 1 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw\n"
      "270 2 0:50 / /mnt/old rw - nfs filer:/old rw,vers=3,soft\n"
      "27 2 0:51 / /mnt/a\\040-\\040b rw,relatime shared:9 master:2 - " +
      type + " filer:/srv/vers=3,soft " + options + "\n");
  return refusal_of(find_mount(mountinfo, 27));
}

std::string nfs(const std::string& options) {
  return "rw," + options +
         ",rsize=1048576,wsize=1048576,namlen=255,proto=tcp,timeo=600,retrans=2,sec=sys,addr=10.0.0.9";
}

TEST(MountRules, PassNfs4WhateverItCaches) {
  for (const std::string more : {"", ",lookupcache=pos", ",nocto", ",local_lock=flock"})
    EXPECT_EQ(refusal_of_mount("nfs4", nfs("vers=4.2,hard" + more)), "") << more;
}

TEST(MountRules, RefuseLocksThatOtherHostsDoNotSee) {
  EXPECT_THAT(refusal_of_mount("nfs", nfs("vers=3,hard,mountvers=3,local_lock=none")),
              HasSubstr("with vers=3, where other"));
  for (const std::string option : {"nolock", "local_lock=all", "local_lock=posix"})
    EXPECT_THAT(refusal_of_mount("nfs4", nfs("vers=4.1,hard," + option)), HasSubstr("with " + option));
  EXPECT_THAT(refusal_of_mount("cifs", "rw,vers=3.1.1,nobrl"), HasSubstr("mount it without nobrl"));
}

TEST(MountRules, RefuseWritesThatTimeOut) {
  for (const std::string option : {"soft", "softerr"})
    EXPECT_THAT(refusal_of_mount("nfs4", nfs("vers=4.2," + option)), HasSubstr("vers=4.2,hard,lookupcache=positive"));
}

TEST(MountRules, RefuseAnswersFromACacheWhileTheServerIsAway) {
  EXPECT_THAT(refusal_of_mount("nfs4", nfs("vers=4.2,hard,softreval")), HasSubstr("with softreval"));
}

TEST(MountRules, DoNotApplyOneFilesystemsOptionsToAnother) {
  EXPECT_EQ(refusal_of_mount("ocfs2", "rw,vers=3,soft"), "");
  EXPECT_EQ(refusal_of_mount("fuse.glusterfs", "rw,user_id=0,group_id=0,allow_other"), "");
}

TEST(MountRules, FindTheMountOfADescriptor) {
  const MountOptions mount = mount_of(Descriptor{::open("/proc", O_RDONLY | O_CLOEXEC)});
  EXPECT_EQ(mount.type, "proc");
  EXPECT_TRUE(mount.options.contains("rw") || mount.options.contains("ro"));
}

}  // namespace
}  // namespace baton::storage
