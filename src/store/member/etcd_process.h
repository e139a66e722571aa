// etcd as a child process that dies with its parent, and the settings that it runs with.
#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/units.h"
#include "store/member/disk.h"
#include "store/member/kernel/rename_guard.h"
#include "store/member/members.h"

namespace baton::member {

struct EtcdSettings {
  std::filesystem::path program = "/usr/bin/etcd";
  // As in a Report.
  uint32_t release = 0;
  // A store member's directory. Empty: no TLS.
  std::filesystem::path certificates;
  // A leader is replaced after one to two times this.
  uint32_t election_timeout_ms = 500;
  // Clients stop writing once the database is this large. etcd advises no more than the default.
  uint64_t quota_bytes = (8_GiB).count();
  // At least this much is kept. A client that falls further behind may need a new listing.
  Duration history = 30s;
  // IP:PORT for etcd's Prometheus metrics, without TLS. Empty: none.
  std::string metrics;
  bool verbose = false;

  std::string url(const std::string& address) const {
    return (certificates.empty() ? "http://" : "https://") + address;
  }
};

// Such as "3.4.23". Empty if the program does not say within a few seconds.
std::string etcd_version(const std::filesystem::path& program);

// With no `peer_urls`, etcd makes a cluster of itself alone, from whatever data is live.
std::vector<std::string> etcd_command(const EtcdSettings& settings, const Address& self, const Disk& disk,
                                      const std::vector<std::string>& peer_urls);

class EtcdProcess {
 public:
  // Call on the main thread: the child is killed when the thread that started it ends. Throws std::system_error.
  EtcdProcess(std::vector<std::string> command, int inherited_descriptor, int output = STDOUT_FILENO,
              const RenameGuard* guard = nullptr);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess();

  bool running();
  // Gives a leader a moment to hand over.
  void shut_down();

 private:
  // 0 once it has been reaped.
  pid_t pid_ = 0;
};

}  // namespace baton::member
