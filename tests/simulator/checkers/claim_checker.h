// A copy begins to run only if the newest claim names its host. And claims must not hide a bug in the handover:
// while the records are right, they alone must keep promise 2.
#pragma once

#include "baton/claims.pb.h"
#include "tests/simulator/world/world.h"

namespace baton::simulator {

class ClaimChecker : public Witness {
 public:
  explicit ClaimChecker(World& world) : world_(world) { world.witnesses.add(*this); }

 private:
  // By number. The first is number 0, which is empty.
  using Claims = std::map<uint64_t, claims::Claim>;

  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;
  void on_stop(const Place& place, const model::Snapshot& state, AttemptNumber attempt) override;
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;
  void on_claim_refused(const Place& place) override;
  void on_deleting_claims(const std::string& folder) override { catch_up(folder); }
  void on_disks_swapped() override { records_lost_ = true; }

  // Returns every claim that the folder has had, whether or not it has been deleted since.
  const Claims& catch_up(const std::string& folder);
  const claims::Claim& newest_claim(const VmName& vm);

  World& world_;
  bool records_lost_ = false;
  std::map<std::string, Claims> claims_by_folder_;
  std::map<Place, uint64_t> newest_at_last_run_;
};

}  // namespace baton::simulator
