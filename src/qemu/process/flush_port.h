// Has QEMU flush a disk while its guest runs. Only QEMU knows whether it needs that, and has its changed qcow2 tables.
//
// The monitor's flush would hold up the guest, and that of QEMU's NBD server does not. So each writable disk is
// exported, read-only, on a socket that loses its name once this process has connected to it.
#pragma once

#include <mutex>
#include <string>

#include "base/descriptor.h"

namespace baton::qemu {

class FlushPort {
 public:
  FlushPort(Descriptor connection, std::string export_name);

  // It waits for the storage, and any thread may call it. False once QEMU has closed the connection.
  bool flush();

 private:
  void exchange(std::string_view request, size_t answer_size);

  std::mutex mutex_;
  Descriptor connection_;
  const std::string export_name_;
  bool has_negotiated_ = false;
};

}  // namespace baton::qemu
