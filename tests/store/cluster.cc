// Starts, stops and damages the members of a store.
#include "tests/store/cluster.h"

#include <absl/strings/str_cat.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "security/authority.h"
#include "security/grpc.h"
#include "store/member/disk.h"

namespace baton::store {

namespace fs = std::filesystem;
using security::Role;

Cluster::Cluster(size_t size, Duration history) : history_(history), pids_(size), probes_(size) {
  // A loopback address of this process's own, so that tests can run side by side.
  const pid_t pid = ::getpid();
  const std::string ip = absl::StrCat("127.", 128 + (pid >> 16), ".", pid >> 8 & 255, ".", pid & 255);
  for (size_t i = 0; i < size; ++i) {
    const auto port = static_cast<uint16_t>(12300 + 3 * i);
    members_.push_back({absl::StrCat("s", i), ip, port, static_cast<uint16_t>(port + 1)});
    security::issue_certificates(certificates(), Role::kStore, {members_.back().name});
  }
  security::issue_certificates(certificates(), Role::kStoreClient, {"test"});
  BATON_CHECK(run_once(0, "--create"));
  start_all();
}

Cluster::~Cluster() {
  kill_all();
}

EtcdStore::Options Cluster::options() const {
  EtcdStore::Options options{.certificates = certificates() / "store-client-test"};
  for (const member::Address& member : members_) options.members.push_back(member.for_clients());
  return options;
}

bool Cluster::run_once(size_t member, const char* flag) {
  start(member, members_, flag);
  int status = 0;
  ::waitpid(std::exchange(pids_[member], 0), &status, 0);
  return status == 0;
}

void Cluster::start(size_t member, const std::vector<member::Address>& members, const char* flag) {
  std::string all;
  for (const member::Address& each : members) {
    absl::StrAppend(&all, all.empty() ? "" : ",", each.name, "=", each.for_clients(), ":", each.peer_port);
  }
  const std::string& name = members_[member].name;
  const fs::path directory = disk(member);
  const fs::path certs = security::directory_of(certificates(), {Role::kStore, name});
  const std::string history = absl::StrCat("--history=", to_ms(history_), "ms");
  const pid_t pid = ::fork();
  BATON_CHECK(pid >= 0);
  ::setpgid(pid, 0);
  pids_[member] = pid;
  if (pid != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::execl(BATON_STORE_PROGRAM, "baton-store", "--name", name.c_str(), "--members", all.c_str(), "--data-dir",
          directory.c_str(), "--certs", certs.c_str(), history.c_str(), flag, nullptr);
  ::_exit(127);
}

void Cluster::start_all() {
  for (size_t member = 0; member < size(); ++member) {
    if (pids_[member] == 0) start(member);
  }
}

void Cluster::signal(size_t member, int signal) const {
  if (pids_[member] != 0) ::kill(-pids_[member], signal);
}

void Cluster::signal_supervisors(int signal) const {
  for (const pid_t pid : pids_) {
    if (pid != 0) ::kill(pid, signal);
  }
}

void Cluster::kill(size_t member) {
  if (pids_[member] == 0) return;
  signal(member, SIGKILL);
  kill_supervisor_only(member);
  // etcd holds the disk's lock until it is gone.
  const member::Disk wait_for_lock{disk(member)};
}

void Cluster::kill_all() {
  for (size_t member = 0; member < size(); ++member) signal(member, SIGKILL);
  for (size_t member = 0; member < size(); ++member) kill(member);
}

void Cluster::kill_supervisor_only(size_t member) {
  const pid_t pid = std::exchange(pids_[member], 0);
  BATON_CHECK(pid != 0);
  ::kill(pid, SIGKILL);
  ::waitpid(pid, nullptr, 0);
}

void Cluster::replace(size_t member) {
  BATON_CHECK(pids_[member] == 0);
  member::Address& address = members_[member];
  probes_[member] = nullptr;
  address.name += "-new";
  address.client_port += 100;
  address.peer_port += 100;
  security::issue_certificates(certificates(), Role::kStore, {address.name});
}

void Cluster::copy_disk(size_t member) {
  const fs::path copy = disk(member) += ".old";
  fs::remove_all(copy);
  signal(member, SIGSTOP);
  // Lets system calls that had already begun finish.
  std::this_thread::sleep_for(100ms);
  fs::copy(disk(member), copy, fs::copy_options::recursive);
  signal(member, SIGCONT);
}

void Cluster::restore_disk(size_t member) {
  empty_disk(member);
  fs::rename(disk(member) += ".old", disk(member));
}

void Cluster::empty_disk(size_t member) {
  BATON_CHECK(pids_[member] == 0);
  fs::remove_all(disk(member));
}

std::optional<bool> Cluster::leads(size_t member) const {
  // A starved member takes seconds over a handshake, so one that is only slow keeps its connection for the next probe.
  std::shared_ptr<grpc::Channel>& probe = probes_[member];
  if (!probe) probe = connect(member);
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + 1s);
  etcdserverpb::StatusResponse status;
  if (const grpc::Status result = etcdserverpb::Maintenance::Stub{probe}.Status(&context, {}, &status); !result.ok()) {
    if (result.error_code() != grpc::StatusCode::DEADLINE_EXCEEDED) probe = nullptr;
    return std::nullopt;
  }
  return status.leader() == status.header().member_id();
}

size_t Cluster::count_listed(size_t member) const {
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + 10s);
  etcdserverpb::MemberListResponse list;
  etcdserverpb::Cluster::Stub{connect(member)}.MemberList(&context, {}, &list);
  return list.members_size();
}

bool Cluster::all_serve() const {
  for (size_t member = 0; member < size(); ++member) {
    if (!leads(member).has_value()) return false;
  }
  return true;
}

std::optional<size_t> Cluster::leader() const {
  for (size_t member = 0; member < size(); ++member) {
    if (leads(member).value_or(false)) return member;
  }
  return std::nullopt;
}

bool Cluster::has_compacted(Revision revision) const {
  etcdserverpb::RangeRequest request;
  request.set_key("any");
  request.set_revision(static_cast<int64_t>(revision));
  grpc::ClientContext context;
  etcdserverpb::RangeResponse response;
  etcdserverpb::KV::Stub etcd{connect(0)};
  return etcd.Range(&context, request, &response).error_code() == grpc::StatusCode::OUT_OF_RANGE;
}

std::shared_ptr<grpc::Channel> Cluster::connect(size_t member) const {
  return security::connect(members_[member].for_clients(), security::kStoreName,
                           security::static_client_credentials(options().certificates));
}

}  // namespace baton::store
