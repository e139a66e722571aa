// The hosts' runs, as the shared storage lists them: registers this one, and finds proof that a process has ended.
//
// A run is listed before any claim names it. It stays listed until a later run of its host has shown that each of its
// processes has ended or is adopted, or until it is fenced. No record of the store is needed to read that list.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/lifetime.h"
#include "baton/claims.pb.h"
#include "storage/call_queue.h"
#include "storage/former_name.h"
#include "storage/mount.h"
#include "storage/pause_timer.h"
#include "storage/series.h"

namespace baton::storage {

class Registry {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Whether every process of that run of this host has ended, or has been adopted by this agent.
    virtual bool has_taken_over(RunNumber run, const cluster::Machine& machine) = 0;
    // The answer goes to on_fence_answer.
    virtual void ask_if_fenced(const cluster::HostRun& run) = 0;
    // A call has finished, so advance() is due: the registry's and every claimant's, or that of one VM's, which may be
    // gone.
    virtual void on_registry_news() = 0;
    virtual void on_claim_news(const VmName& vm) = 0;
  };

  // Called with nothing if there is proof.
  using Verdict = std::function<void(std::optional<cluster::ClaimObstacle>)>;

  // `seed` must differ for each run.
  Registry(Storage& storage, Listener& listener, HostName host, uint64_t seed,
           uint64_t claims_per_deletion = kClaimsPerDeletion);

  // Call once, when the agent has been given its run.
  void begin(const ClusterId& cluster, claims::Runs::Run run);
  // Call at the time that it returns.
  Time advance(Time now);
  bool has_begun() const { return run_.run() != 0; }
  bool registered() const { return registered_; }
  // The number of the file that first listed this run, or 0.
  uint64_t registration() const { return registered_ ? run_.registration() : 0; }
  // Another host does not see what this one does. The run is listed again, in a file that no earlier copy of the
  // storage has, and `last_listing` is then that file's number.
  void list_again() { out_of_date_ = true; }
  uint64_t last_listing() const { return last_listing_; }
  // An adopted process has ended that a claim may name by an earlier run's token.
  void drop_adopted(const VmName& vm);
  // The controllers take this machine to have had that name before.
  void set_former_name(std::string name) { former_name_.set(std::move(name)); }
  // The storage has all that this run has to say of the host's runs.
  bool is_up_to_date() const { return registered_ && !out_of_date_ && !updating_; }
  // Why the mount is not usable, or the last try to write that failed. Otherwise empty.
  const std::string& error() const { return mount_.error().empty() ? error_ : mount_.error(); }

  void set_terms(const cluster::StorageTerms& terms) { terms_ = terms; }
  const cluster::StorageTerms& terms() const { return terms_; }
  uint64_t claims_per_deletion() const { return claims_per_deletion_; }

  uint64_t new_token();
  // Fills in this host and run. It must be registered.
  void sign(claims::Holder& holder) const;
  // Whether only this run could have that process. If it does not have it, the process has ended.
  bool answers_for(const VmName& vm, const claims::Holder& holder) const;
  // Never calls `verdict` before it returns.
  void prove_ended(const VmName& vm, const claims::Holder& holder, Verdict verdict);

  void on_fence_answer(const cluster::FenceAnswer& answer);
  // A question or its answer may be lost.
  void repeat_questions();

  Storage& storage() const { return storage_; }
  Mount& mount() { return mount_; }
  PauseTimer& pause_timer() { return pause_timer_; }
  CallQueue& call_queue() { return call_queue_; }
  Listener& listener() const { return listener_; }
  const HostName& host() const { return host_; }

 private:
  using RunKey = std::pair<std::string, uint64_t>;

  struct Inquiry {
    VmName vm;
    claims::Holder holder;
    Verdict verdict;
  };

  void read_own_runs();
  void on_own_runs(const Result& result);
  bool has_taken_over(const claims::Runs::Run& earlier) const;
  void ask_about_earlier_runs();
  bool had_this_machine(const cluster::Machine& machine) const;
  void inherit_locks(const claims::Runs::Run& earlier);
  void finish_update(std::string error);
  Time watch_earlier_runs(Time now);

  void read_runs(const Inquiry& inquiry);
  void on_runs(const Inquiry& inquiry, const Result& result);
  void ask_if_fenced(const std::string& host, uint64_t run, std::function<void(bool fenced)> on_answer);
  void record_fence(const Inquiry& inquiry, uint64_t number, const claims::Runs& without);

  Storage& storage_;
  Listener& listener_;
  HostName host_;
  uint64_t last_token_;
  const uint64_t claims_per_deletion_;
  cluster::StorageTerms terms_;
  Mount mount_;
  PauseTimer pause_timer_;
  CallQueue call_queue_;
  claims::Runs::Run run_;
  std::set<std::string> dropped_;
  // Earlier runs of this host.
  std::set<uint64_t> fenced_;
  // Any list of the host's since this run was registered.
  claims::Runs own_runs_;
  uint64_t last_listing_ = 0;
  bool out_of_date_ = false;
  bool updating_ = false;
  bool registered_ = false;
  std::string error_;
  Retry retry_;
  Time next_look_ = Time::min();
  std::map<RunKey, std::vector<std::function<void(bool fenced)>>> questions_;
  FormerName former_name_{storage_, host_,
                          [this](const cluster::Machine& machine) { return had_this_machine(machine); },
                          [this] { listener_.on_registry_news(); }};
  Lifetime lifetime_;
};

// In the words that operators see.
cluster::ClaimObstacle storage_obstacle(std::string_view error);

}  // namespace baton::storage
