// One host's mount of a folder, through a model of a file server: each request to the server takes a fixed delay, and all
// mounts that share a CONTROL file share a limit on requests a second. Nothing is cached.
//
//   cc -O2 slow_mount.c -o slow_mount $(pkg-config --cflags --libs fuse3)
//   slow_mount FOLDER MOUNT CONTROL INDEX
//
// CONTROL is a file of 64-bit words: 0 the delay in microseconds; 1 requests a second, or 0; 2 the server's next free time;
// 3 a mask of the kinds that cost nothing; from 16 + 16 * INDEX, this mount's count of each kind.
#define _GNU_SOURCE
#define FUSE_USE_VERSION 312
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

// kFolder is the lookup or stat of a folder, and kRestat that of an open file or of a draft. A client may answer both itself.
enum { kFolder, kLookup, kRestat, kOpen, kCreate, kRead, kWrite, kSync, kLink, kUnlink, kMkdir, kClose, kOpenFolder, kSyncFolder, kList };
static _Atomic long *control, *counts;
static int root;

static void serve(int kind) {
  ++counts[kind];
  if (control[3] >> kind & 1 || (!control[0] && !control[1])) return;
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  long begin = t.tv_sec * 1000000000 + t.tv_nsec;
  const long rate = control[1], now = begin;
  for (long free_at = control[2]; rate;) {
    begin = free_at > now ? free_at : now;
    if (atomic_compare_exchange_weak(&control[2], &free_at, begin + 1000000000 / rate)) break;
  }
  const long end = begin + 1000 * control[0];
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){end / 1000000000, end % 1000000000}, NULL);
}

static const char* in(const char* path) { return path[1] ? path + 1 : "."; }
static int result(long value) { return value < 0 ? -errno : value; }
typedef struct fuse_file_info Info;

static void* on_init(struct fuse_conn_info*, struct fuse_config* config) {
  config->entry_timeout = config->attr_timeout = config->negative_timeout = 0;
  config->use_ino = config->hard_remove = config->nullpath_ok = config->direct_io = 1;
  return NULL;
}
static int on_getattr(const char* path, struct stat* status, Info* info) {
  if (info) return serve(kRestat), result(fstat(info->fh, status));
  const int is_folder = fstatat(root, in(path), status, AT_SYMLINK_NOFOLLOW) == 0 && S_ISDIR(status->st_mode);
  serve(is_folder ? kFolder : strstr(path, "/.draft-") ? kRestat : kLookup);
  return result(fstatat(root, in(path), status, AT_SYMLINK_NOFOLLOW));
}
static int opened(int file, Info* info) { return info->fh = file, file < 0 ? -errno : 0; }
static int on_open(const char* path, Info* info) { return serve(kOpen), opened(openat(root, in(path), info->flags & ~O_DIRECT), info); }
static int on_create(const char* path, mode_t mode, Info* info) { return serve(kCreate), opened(openat(root, in(path), info->flags, mode), info); }
static int on_read(const char*, char* to, size_t size, off_t at, Info* info) { return serve(kRead), result(pread(info->fh, to, size, at)); }
static int on_write(const char*, const char* from, size_t size, off_t at, Info* info) { return serve(kWrite), result(pwrite(info->fh, from, size, at)); }
static int on_fsync(const char*, int, Info*) { return serve(kSync), 0; }
static int on_link(const char* from, const char* to) { return serve(kLink), result(linkat(root, in(from), root, in(to), 0)); }
static int on_symlink(const char* target, const char* path) { return serve(kLink), result(symlinkat(target, root, in(path))); }
static int on_unlink(const char* path) { return serve(kUnlink), result(unlinkat(root, in(path), 0)); }
static int on_mkdir(const char* path, mode_t mode) { return serve(kMkdir), result(mkdirat(root, in(path), mode)); }
static int on_release(const char*, Info* info) { return serve(kClose), close(info->fh), 0; }
static int on_opendir(const char* path, Info* info) { return serve(kOpenFolder), opened(openat(root, in(path), O_RDONLY | O_DIRECTORY), info); }
static int on_releasedir(const char*, Info* info) { return close(info->fh), 0; }
static int on_fsyncdir(const char*, int, Info*) { return serve(kSyncFolder), 0; }
static int on_readlink(const char* path, char* to, size_t size) {
  const ssize_t count = readlinkat(root, in(path), to, size - 1);
  return count < 0 ? -errno : (to[count] = 0);
}
static int on_readdir(const char*, void* to, fuse_fill_dir_t fill, off_t, Info* info, enum fuse_readdir_flags) {
  serve(kList);
  DIR* folder = fdopendir(openat(info->fh, ".", O_RDONLY));
  for (struct dirent* entry; (entry = readdir(folder));) fill(to, entry->d_name, NULL, 0, 0);
  return closedir(folder);
}

int main(int, char** argv) {
  root = open(argv[1], O_RDONLY | O_DIRECTORY);
  const int index = atoi(argv[4]);
  control = mmap(NULL, 16 * (index + 2) * sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[3], O_RDWR), 0);
  counts = control + 16 + 16 * index;
  prctl(PR_SET_TIMERSLACK, 1000);
  umask(0);
  const struct fuse_operations operations = {
      .init = on_init, .getattr = on_getattr, .open = on_open, .create = on_create, .read = on_read, .write = on_write,
      .fsync = on_fsync, .link = on_link, .symlink = on_symlink, .unlink = on_unlink, .mkdir = on_mkdir, .release = on_release, .opendir = on_opendir,
      .releasedir = on_releasedir, .fsyncdir = on_fsyncdir, .readlink = on_readlink, .readdir = on_readdir};
  return fuse_main(5, ((char*[]){argv[0], "-f", "-o", "allow_other,max_threads=64,max_idle_threads=64", argv[2], NULL}), &operations, NULL);
}
