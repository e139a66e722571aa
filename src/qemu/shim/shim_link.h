// baton-qemu's side of the shim (shim.cc): it has QEMU load that library, and offers it the sockets of a migration.
#pragma once

#include <memory>

#include "base/descriptor.h"
#include "qemu/process/launch.h"
#include "qemu/shim/shared_page.h"

namespace baton::qemu {

class ShimLink {
 public:
  struct Sockets {
    // The shim writes frames to it, and QEMU reads its return path from it.
    Descriptor frames;
    // Each byte lets QEMU go on after one FrameKind::kMainAfterSync. Once this is closed, it needs none.
    Descriptor permits;
  };

  // Throws std::system_error, as does offer().
  ShimLink();

  void add_to(CommandLine& command, int guest_memory, const std::string& block) const;
  // False for a QEMU that ignores LD_PRELOAD. Ask only once QEMU has answered something.
  bool is_loaded() const;
  // For the next migration.
  Sockets offer();
  // Closes the far ends of those, unless QEMU has taken them.
  void withdraw();
  // Other threads may keep it.
  const std::shared_ptr<SharedPage>& page() const { return page_; }
  // For a ZeroReclaimer.
  int reclaim_socket() const { return reclaim_.first.get(); }

 private:
  Descriptor library_;
  Descriptor socket_;
  Descriptor far_end_;
  std::pair<Descriptor, Descriptor> reclaim_;
  Descriptor page_file_;
  std::shared_ptr<SharedPage> page_;
};

}  // namespace baton::qemu
