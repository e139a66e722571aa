// Has QEMU flush a qcow2 disk while its guest runs. QEMU keeps changed tables in its own memory until then.
//
// The monitor's flush would hold up the guest, and that of QEMU's NBD server does not. So each such disk is exported,
// read-only, on a socket that loses its name once this process has connected to it.
#pragma once

#include <mutex>
#include <string>

#include "base/descriptor.h"

namespace baton::qemu {

class FlushPort {
 public:
  FlushPort(Descriptor connection, std::string export_name);

  // It waits for the storage, and any thread may call it. Does nothing once QEMU has closed the connection.
  void flush();

 private:
  void exchange(std::string_view request, size_t answer_size);

  std::mutex mutex_;
  Descriptor connection_;
  const std::string export_name_;
  bool has_negotiated_ = false;
};

}  // namespace baton::qemu
