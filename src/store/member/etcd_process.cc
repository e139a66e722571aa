// etcd's command line, and starting and stopping it.
#include "store/member/etcd_process.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/system_error.h"
#include "security/authority.h"

namespace baton::member {
namespace {

constexpr unsigned kMostThreads = 4;
constexpr int kVersionPatienceMs = 5000;

using Flags = std::vector<std::string>;

void append(Flags& flags, const Flags& more) {
  flags.insert(flags.end(), more.begin(), more.end());
}

Flags tuning_flags(const EtcdSettings& settings) {
  return {
      absl::StrCat("--election-timeout=", settings.election_timeout_ms),
      absl::StrCat("--heartbeat-interval=", settings.election_timeout_ms / 10),
      // A member that was cut off must not depose the leader when it returns.
      "--pre-vote",
      // etcd's own check refuses any change of members for 5 s after a connection is made. The supervisors take turns.
      "--strict-reconfig-check=false",
      // Entries are large batches, and those since the last snapshot are held in memory and replayed at a start.
      "--snapshot-count=5000",
      "--max-wals=2",
      "--max-snapshots=2",
      "--max-txn-ops=65536",
      absl::StrCat("--max-request-bytes=", (8_MiB).count()),
      absl::StrCat("--quota-backend-bytes=", settings.quota_bytes),
      "--enable-grpc-gateway=false",
      "--logger=zap",
      settings.verbose ? "--log-level=info" : "--log-level=error",
  };
}

Flags tls_flags(const std::string& own, const std::string& authority) {
  return {
      "--cert-file=" + own,
      "--key-file=" + own,
      "--client-cert-auth",
      "--trusted-ca-file=" + authority,
      "--peer-cert-file=" + own,
      "--peer-key-file=" + own,
      "--peer-client-cert-auth",
      "--peer-trusted-ca-file=" + authority,
      // A client of the store may not speak Raft. A member may, from whichever of its addresses it calls.
      absl::StrCat("--peer-cert-allowed-cn=", security::kEtcdCommonName),
      "--experimental-peer-skip-client-san-verification",
  };
}

Flags cluster_flags(const std::string& name, const std::string& own_url, const Disk& disk, const Flags& peer_urls) {
  std::string cluster = absl::StrCat("--initial-cluster=", name, "=", own_url);
  // etcd matches members by their URLs, and learns their names from them.
  for (size_t i = 0; i < peer_urls.size(); ++i) absl::StrAppend(&cluster, ",#", i, "=", peer_urls[i]);
  if (!peer_urls.empty()) return {cluster, "--initial-cluster-state=existing"};
  if (std::filesystem::exists(disk.live())) return {cluster, "--force-new-cluster"};
  return {cluster};
}

}  // namespace

Flags etcd_command(const EtcdSettings& settings, const Address& self, const Disk& disk, const Flags& peer_urls) {
  const std::string client_url = settings.url(self.for_clients());
  const std::string peer_url = settings.url(self.for_peers());
  Flags command = {
      settings.program,
      "--name=" + self.name,
      "--data-dir=" + disk.live().string(),
      "--listen-client-urls=" + client_url,
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
  };
  append(command, cluster_flags(self.name, peer_url, disk, peer_urls));
  append(command, tuning_flags(settings));
  if (!settings.metrics.empty()) command.push_back("--listen-metrics-urls=http://" + settings.metrics);
  if (!settings.certificates.empty()) {
    append(command, tls_flags(disk.etcd_certificate(), settings.certificates / security::kAuthorityFile));
  }
  return command;
}

std::string etcd_version(const std::filesystem::path& program) {
  int ends[2] = {};
  if (::pipe2(ends, O_CLOEXEC) != 0) throw_system_error("cannot ask etcd for its version");
  const Descriptor reading{ends[0]};
  const EtcdProcess etcd{{program, "--version"}, /*inherited_descriptor=*/-1, Descriptor{ends[1]}.get()};
  pollfd readable{.fd = reading.get(), .events = POLLIN};
  char text[256] = {};
  if (::poll(&readable, 1, kVersionPatienceMs) != 1 || ::read(reading.get(), text, sizeof text - 1) <= 0) return "";
  absl::string_view line = text;
  return absl::ConsumePrefix(&line, "etcd Version: ") ? std::string{line.substr(0, line.find('\n'))} : "";
}

EtcdProcess::EtcdProcess(std::vector<std::string> command, int inherited_descriptor, int output,
                         const RenameGuard* guard) {
  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  // etcd would take settings, and proxies, from an environment.
  // Raft's work is serial, and Go would keep a thread for each core spinning in search of more.
  std::string threads = absl::StrCat("GOMAXPROCS=", std::clamp(std::thread::hardware_concurrency(), 1U, kMostThreads));
  char* environment[] = {threads.data(), nullptr};
  const pid_t parent = ::getpid();
  pid_ = ::fork();
  if (pid_ < 0) throw_system_error("cannot start etcd");
  if (pid_ > 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::fcntl(inherited_descriptor, F_SETFD, 0);
  ::dup2(output, STDOUT_FILENO);
  if (guard != nullptr && !guard->aim_at_this_process()) ::_exit(127);
  if (::getppid() == parent) ::execve(arguments[0], arguments.data(), environment);
  ::_exit(127);
}

EtcdProcess::~EtcdProcess() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

bool EtcdProcess::running() {
  if (pid_ != 0 && ::waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

void EtcdProcess::shut_down() {
  if (running()) ::kill(pid_, SIGTERM);
  for (int waits = 0; waits < 50 && running(); ++waits) std::this_thread::sleep_for(10ms);
}

}  // namespace baton::member
