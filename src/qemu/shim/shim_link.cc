// The library is part of this program, so the two are always of one version, however an upgrade replaces files.
#include "qemu/shim/shim_link.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <cstring>

#include "base/system_error.h"
#include "hypervisor/ipc/channel.h"
#include "qemu/shim/frames.h"

asm(".pushsection .rodata\n"
    "baton_shim: .incbin \"" BATON_SHIM_FILE
    "\"\n"
    "baton_shim_end: .balign 8\n"
    "baton_shim_size: .quad baton_shim_end - baton_shim\n"
    ".popsection");
extern "C" const char baton_shim[];
extern "C" const int64_t baton_shim_size;

namespace baton::qemu {
namespace {

// If QEMU could shrink the file, this process would crash as it read the page.
std::shared_ptr<SharedPage> map_page(const Descriptor& file) {
  const bool is_made = file && ::ftruncate(file.get(), sizeof(SharedPage)) == 0 &&
                       ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) == 0;
  void* const mapping =
      is_made ? ::mmap(nullptr, sizeof(SharedPage), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0) : MAP_FAILED;
  if (mapping == MAP_FAILED) throw_system_error("cannot make a page to share with QEMU");
  return {static_cast<SharedPage*>(mapping), [](SharedPage* page) { ::munmap(page, sizeof(SharedPage)); }};
}

}  // namespace

ShimLink::ShimLink()
    : library_(::memfd_create("baton-shim", MFD_CLOEXEC)),
      page_file_(::memfd_create("baton-shim-page", MFD_CLOEXEC | MFD_ALLOW_SEALING)),
      page_(map_page(page_file_)) {
  if (!library_ || ::write(library_.get(), baton_shim, baton_shim_size) != baton_shim_size) {
    throw_system_error("cannot make a file for QEMU's library");
  }
  std::tie(socket_, far_end_) = hypervisor::socket_pair();
  reclaim_ = hypervisor::socket_pair();
}

void ShimLink::add_to(CommandLine& command, int guest_memory, const std::string& block) const {
  const char* others = std::getenv("LD_PRELOAD");
  command.environment["LD_PRELOAD"] =
      fmt::format("/proc/self/fd/{} {}", command.pass(library_.get()), others ? others : "");
  command.environment[kShimVariable] = fmt::format("{} {} {}", command.pass(far_end_.get()), guest_memory, block);
  command.environment[kReclaimVariable] = command.pass(reclaim_.second.get());
  command.environment[kSharedPageVariable] = command.pass(page_file_.get());
}

bool ShimLink::is_loaded() const {
  char greeting = 0;
  return ::recv(socket_.get(), &greeting, 1, MSG_DONTWAIT | MSG_PEEK) == 1;
}

ShimLink::Sockets ShimLink::offer() {
  auto [frames, their_frames] = hypervisor::socket_pair();
  auto [permits, their_permits] = hypervisor::socket_pair();
  const std::array theirs{their_frames.get(), their_permits.get()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof theirs)> control{};
  char byte = 0;
  iovec data{&byte, 1};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* const rights = CMSG_FIRSTHDR(&message);
  *rights = {.cmsg_len = CMSG_LEN(sizeof theirs), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), theirs.data(), sizeof theirs);
  if (::sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) != 1) {
    throw_system_error("cannot give QEMU the sockets of a migration");
  }
  return {std::move(frames), std::move(permits)};
}

// The kernel closes the descriptors that a reader has left no room for.
void ShimLink::withdraw() {
  char byte = 0;
  ::recv(far_end_.get(), &byte, 1, MSG_DONTWAIT);
}

}  // namespace baton::qemu
