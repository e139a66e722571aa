// The mirror of the hosts' power devices and of the fencing policy, and the rule on which devices may be used.
#pragma once

#include <unordered_map>

#include "baton/fencing.pb.h"
#include "control/power/machines.h"
#include "control/state/context.h"

namespace baton::control {

inline constexpr Duration kCheckEvery = 24h;
// The stored `problem` of a method that an operator has given again. It stays in use until its new check, but is shown
// as unchecked.
inline constexpr const char* kToCheckAgain = "it is about to be checked again";

inline bool has_failed_check(const v1::PowerMethod& method) {
  return !method.problem().empty() && method.problem() != kToCheckAgain;
}
inline constexpr Duration kLongestBeatInterval = 10s;

class PowerTable : private Fleet::Listener {
 public:
  struct Row {
    cluster::PowerRecord record;
    Revision revision = 0;
  };

  // `on_change` hears of each host whose row has changed, and of each new record of a host that has one.
  PowerTable(Context& context, std::function<void(const Host&)> on_change);

  // An empty one, of revision 0, if the host never had a device.
  const Row& of(const Host& host) const;
  bool has_devices(const Host& host) const { return !of(host).record.methods().empty(); }
  // Whether the machine that now has the host's name is the one to which its devices were given.
  bool is_same_machine(const Host& host) const;
  // Its devices are from a backup, and may have been corrected since that was made.
  bool predates_restore(const Host& host) const { return predates_restore(of(host)); }
  // A trusted device's check holds for one run, since a machine may be cabled anew between two. Any other device
  // names its machine at every call.
  bool is_checked(const v1::PowerMethod& method, const Host& host) const;
  // An earlier version has checked a trusted device of it, and not said in which run.
  bool has_undated_check(const Host& host) const;
  // Why the method cannot be shown to belong to the host, whatever its devices say. Usually empty.
  std::string doubt_about(const v1::PowerMethod& method, const Host& host) const;
  std::vector<v1::PowerMethod> usable_methods(const Host& host) const;
  const Machines& machines() const { return machines_; }

  // With its generation, even if the store has none.
  cluster::FencingRecord fencing() const;
  Revision fencing_revision() const { return fencing_revision_; }
  // With every field set.
  const v1::FencingPolicy& policy() const { return policy_; }
  // The limit on cuts may have been lowered since the backup, so none is allowed until it is set again.
  bool cut_limit_predates_restore() const;
  Duration wait() const { return from_ms(policy_.wait_ms()); }
  Duration beat_interval() const;
  // The cluster times of those that count toward the limit now.
  std::vector<uint64_t> recent_cuts() const;

  v1::HostPower view_of(const Host& host) const;
  v1::Fencing summary() const;

 private:
  void on_other_record(const std::string& key, const std::string* value, Revision revision) override;
  void on_host(const Host& host) override;
  void index(const std::string& name, const Row& row, bool present);
  uint64_t generation_of(uint64_t stored, Revision revision) const;
  bool predates_restore(const Row& row) const;
  std::string first_problem(const Row& row) const;

  Context& context_;
  std::function<void(const Host&)> on_change_;
  std::unordered_map<std::string, Row> rows_;
  cluster::FencingRecord fencing_;
  Revision fencing_revision_ = 0;
  v1::FencingPolicy policy_;

  // None of these has a host that was removed.
  Names with_devices_;
  Names unchecked_;
  Names failing_;
  Index held_by_reason_;
  Index hosts_by_address_;
  Machines machines_;
};

// Any other device speaks for the machine itself.
bool is_outlet(const v1::PowerDevice& device);
// Only an operator's word says that some device of it is the host's.
bool is_trusted(const v1::PowerMethod& method);
// Such as "fence_ipmilan ip=192.0.2.7".
std::string describe(const v1::PowerDevice& device);
std::string describe(const v1::PowerMethod& method);

}  // namespace baton::control
