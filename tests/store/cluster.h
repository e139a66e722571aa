// Real baton-store processes on loopback, and the things that can happen to them.
#pragma once

#include <grpcpp/channel.h>
#include <sys/types.h>

#include <optional>

#include "store/etcd_store.h"
#include "store/member/members.h"
#include "tests/support/scratch.h"

namespace baton::store {

class Cluster {
 public:
  // Starts them all.
  explicit Cluster(size_t size, Duration history = 30s);
  ~Cluster();

  size_t size() const { return members_.size(); }
  const member::Address& address(size_t member) const { return members_[member]; }
  std::filesystem::path certificates() const { return scratch_.path() / "certs"; }
  std::filesystem::path disk(size_t member) const { return scratch_.path() / members_[member].name; }
  EtcdStore::Options options() const;
  // For members that start from now on.
  void set_history(Duration history) { history_ = history; }

  void start(size_t member, const char* flag = nullptr) { start(member, members_, flag); }
  // With a `--members` of its own.
  void start(size_t member, const std::vector<member::Address>& members, const char* flag = nullptr);
  // For a flag that makes baton-store exit. True if it succeeded.
  bool run_once(size_t member, const char* flag);
  void start_all();
  // These reach both the supervisor and its etcd.
  void signal(size_t member, int signal) const;
  void kill(size_t member);
  void kill_all();
  void kill_supervisor_only(size_t member);
  // Their etcds get no signal.
  void signal_supervisors(int signal) const;
  // Puts a stopped member with a new name, ports and disk in the list that members are given from now on.
  void replace(size_t member);

  // Works on a running member, as a snapshot of its volume would.
  void copy_disk(size_t member);
  void restore_disk(size_t member);
  void empty_disk(size_t member);

  // Nothing if it does not answer clients.
  std::optional<bool> leads(size_t member) const;
  // How many members its etcd lists. 0 if it does not answer.
  size_t count_listed(size_t member) const;
  bool all_serve() const;
  std::optional<size_t> leader() const;
  bool has_compacted(Revision revision) const;
  std::shared_ptr<grpc::Channel> connect(size_t member) const;

 private:
  Duration history_;
  testing::Scratch scratch_;
  std::vector<member::Address> members_;
  // Each is also a process group. 0: stopped.
  std::vector<pid_t> pids_;
  mutable std::vector<std::shared_ptr<grpc::Channel>> probes_;
};

}  // namespace baton::store
