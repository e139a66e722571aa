// Runs one member of the store. Its disk may be old or empty and still look valid, so etcd never just restarts:
// it either joins the others as a new member, or, holding the best log of all, founds the store anew. The one
// exception is an etcd that the supervisor itself stops for a moment: to apply a revocation, or by its RenameGuard.
//
// An etcd whose database has been compared is guarded, so that it cannot load another. One that is not guarded is
// closed to clients, and its disk is marked as uncompared.
//
//   WAITING --- another member has a leader ----> JOINING ---+
//      |                                                     +-- caught up --> SERVING -- etcd stops --> WAITING
//      +------- all wait, and our log is best --> FOUNDING --+
#pragma once

#include <absl/random/random.h>

#include <functional>
#include <future>

#include "security/certificates.h"
#include "store/member/etcd_admin.h"
#include "store/member/etcd_process.h"
#include "store/member/reports.h"
#include "store/member/supervisor/upkeep.h"

namespace baton::member {

class Supervisor {
 public:
  // Given the Rewriter's reference as a copy has it and as the store has it now: whether the store has all of the
  // copy's writes. Terms cannot say, since a store that is founded from old disks uses the same ones again.
  using Continues = std::function<bool(const Reading& copy, const Reading& store)>;

  // If this member founds the store of a new cluster, it commits `first_write` there.
  Supervisor(Members members, const std::filesystem::path& data_directory, EtcdSettings settings,
             store::Transaction first_write, Rewriter rewriter, Continues continues);

  void run(const std::function<bool()>& stop_requested);

 private:
  void step();
  void enter(Report::State state);

  void begin_waiting();
  void read_disk();
  void read_marks(Report& report) const;
  void wait();
  void announce_ready_without_a_store();
  void store_term(uint64_t term);
  void check_fitness(const Survey& survey);
  void complain(const Survey& survey);
  void finish_founding(const etcdserverpb::ResponseHeader& header);
  void found(const Survey& survey);
  void join(const Address& through, const Report& its_report);
  void on_failure(const std::string& error);

  void start_etcd(const std::vector<std::string>& peer_urls, bool was_open = false);
  void guard_database();
  void watch_etcd();
  void on_status(const etcdserverpb::StatusResponse& status);
  bool has_enough_members();
  bool finish_joining();
  bool compare_with_others();
  bool compare_with_old_copies();
  void keep_quorum_large(const etcdserverpb::StatusResponse& status);
  void on_damage(const std::string& damage);
  void check_database();
  void stop_if_hung();
  std::vector<std::string> all_peer_urls() const;
  void stop_etcd();
  bool follow_revocations();
  void adopt_revocations(const Survey& survey);
  bool drop_lifted_revocations();
  std::vector<std::string> revoked_peer_urls();
  void remove_revoked();
  void stop_if_revoked_are_needed(const etcdserverpb::StatusResponse& status);
  void restart_etcd();
  void on_rename();
  void leave_and_stop_etcd();
  void resume_etcd(bool for_a_copy);
  void follow_certificates();
  void certify_etcd();

  const Members members_;
  const EtcdSettings settings_;
  const store::Transaction first_write_;
  const Rewriter rewriter_;
  const Continues continues_;
  Disk disk_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  Revoked revoked_;
  // What only other members listed when this one last joined or founded, and still do.
  Revoked adopted_;
  // Each other member's newest report since then.
  Survey last_heard_;
  Reports reports_;
  absl::BitGen random_;

  // Nothing until the disk has been read.
  std::optional<Report> report_;
  // Of the copy that the report describes. It has no entry if that copy lacks it, or is damaged.
  Reading own_past_;
  // While waiting, when no other member last had a leader. Otherwise, when any member last had one.
  Time since_;
  Time complain_at_;
  // How long etcd has to start serving. It doubles each time that it runs out, so that a database of any size loads in
  // the end.
  Duration start_patience_ = 20s;
  // As far as is known. A large one earns more time.
  Bytes database_size_;
  bool asking_to_join_ = false;
  bool none_serves_ = false;
  // Some member did not answer as this one began to join.
  bool joins_beside_silence_ = false;
  Time started_at_;
  uint32_t failures_ = 0;
  // A member whose etcd keeps failing is unfit until then, so that the others can go ahead without it.
  Time back_off_until_;
  Time check_disk_at_;
  // What the last check found. Empty: nothing.
  std::string disk_error_;
  // The report lacks what some file of the disk says.
  bool unreadable_ = false;
  bool keys_have_whole_log_ = false;
  bool announced_ = false;
  // A majority has served since its etcd started.
  bool settled_ = false;
  Time check_database_at_;
  Time look_for_hang_at_;
  uint64_t applied_at_last_look_ = 0;
  int looks_at_hang_ = 0;
  // It exists while `etcd_` does.
  std::optional<RenameGuard> guard_;
  std::optional<EtcdProcess> etcd_;
  std::optional<EtcdAdmin> admin_;
  // A check of the live database, while one is under way. It uses `admin_`.
  std::future<std::string> damage_;
  // So does this.
  std::optional<Upkeep> upkeep_;
  bool open_to_clients_ = false;
  // etcd listens at a port that no client knows, and must restart to serve any.
  bool on_spare_port_ = false;
  // It is to stay there until enough members have joined.
  bool awaits_members_ = false;
  security::Edition certificates_edition_;
  Time certify_at_;
  Time read_revoked_at_;
  Time remove_revoked_at_;
  Time ask_about_adopted_at_;
  bool revoked_were_needed_ = false;
  // Set while etcd runs with an older list of revoked certificates.
  std::optional<Time> restart_by_;
  // etcd was restarted with its identity.
  bool resumed_ = false;
  // The last entry that etcd has said is committed, under its present identity.
  uint64_t committed_ = 0;
};

}  // namespace baton::member
