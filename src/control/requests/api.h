// The calls of proto/baton/v1/api.proto, without gRPC. Whoever calls has already checked the caller's role.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <set>
#include <string>

#include "base/ids.h"
#include "baton/v1/api.pb.h"
#include "control/requests/recency.h"

namespace baton::control {

// Called exactly once, perhaps before the call returns, unless the controller is destroyed first.
template <typename Response>
using Reply = std::function<void(absl::StatusOr<Response>)>;

// ROLE:NAME, for the audit trail.
using Caller = Id<struct CallerTag, std::string>;
// On whose behalf a call runs.
struct Principal {
  Caller caller;
  // Asked once the mirror is fresh, since a controller that was behind may only then know of a revocation. By then
  // the caller may also have hung up.
  std::function<absl::Status()> check_again = absl::OkStatus;
  // Only gets and lists heed it.
  Recency recency;
  // Told when the mirror has been found as fresh as the call needs. Only then may its answer carry a token, or a
  // controller that is behind could take the caller back.
  std::function<void()> on_fresh = [] {};
};
using WatchId = Id<struct WatchTag, uint64_t>;

// A status that refuses a call for overload has this payload: the milliseconds to wait before trying again.
inline constexpr char kRetryAfterMs[] = "retry-after-ms";
// One that says that a change is stored, but does not hold yet, has this too: the name of what was made or changed.
inline constexpr char kPending[] = "baton-pending";

struct Parts;

class Api {
 public:
  explicit Api(Parts& parts) : parts_(parts) {}

  // Runs `call` in the caller's turn, and so too the rest of whichever of these calls it makes. See call_queue.h.
  void run_for(Principal principal, std::function<void()> call);
  // Stands for every change that this controller has confirmed or shown.
  ReadToken read_token() const;

  void create_cluster(const Caller& caller, v1::ChangeRequest request, Reply<v1::Cluster> reply);
  void get_cluster(v1::GetRequest request, Reply<v1::Cluster> reply);

  void get_host(v1::GetRequest request, Reply<v1::Host> reply);
  void list_hosts(v1::ListHostsRequest request, Reply<v1::ListHostsResponse> reply);
  void fence_host(const Caller& caller, v1::FenceHostRequest request, Reply<v1::Host> reply);
  void fence_hosts(const Caller& caller, v1::FenceHostsRequest request, Reply<v1::FenceHostsResponse> reply);
  void set_power_devices(const Caller& caller, v1::SetPowerDevicesRequest request,
                         Reply<v1::SetPowerDevicesResponse> reply);
  void get_fencing(v1::GetRequest request, Reply<v1::Fencing> reply);
  void set_fencing(const Caller& caller, v1::SetFencingRequest request, Reply<v1::Fencing> reply);
  void remove_host(const Caller& caller, v1::ChangeRequest request, Reply<v1::Host> reply);

  void cordon_hosts(const Caller& caller, v1::CordonHostsRequest request, Reply<v1::Cordon> reply);
  void uncordon_hosts(const Caller& caller, v1::UncordonHostsRequest request, Reply<v1::UncordonHostsResponse> reply);
  void undrain_hosts(const Caller& caller, v1::UncordonHostsRequest request, Reply<v1::UncordonHostsResponse> reply);

  void set_host_labels(const Caller& caller, v1::SetHostLabelsRequest request, Reply<v1::SetHostLabelsResponse> reply);
  void set_host_bandwidth(const Caller& caller, v1::SetHostBandwidthRequest request,
                          Reply<v1::SetBandwidthResponse> reply);
  void set_rack_bandwidth(const Caller& caller, v1::SetRackBandwidthRequest request,
                          Reply<v1::SetBandwidthResponse> reply);
  void list_racks(v1::ListRacksRequest request, Reply<v1::ListRacksResponse> reply);

  void create_vm(const Caller& caller, v1::CreateVmRequest request, Reply<v1::Vm> reply);
  void create_vms(const Caller& caller, v1::CreateVmsRequest request, Reply<v1::CreateVmsResponse> reply);
  void get_vm(v1::GetRequest request, Reply<v1::Vm> reply);
  void list_vms(v1::ListVmsRequest request, Reply<v1::ListVmsResponse> reply);
  void set_vm_policy(const Caller& caller, v1::SetVmPolicyRequest request, Reply<v1::Vm> reply);
  void delete_vm(const Caller& caller, v1::ChangeRequest request, Reply<v1::Vm> reply);
  void stop_vm(const Caller& caller, v1::PowerRequest request, Reply<v1::Vm> reply);
  void set_vm_spec(const Caller& caller, v1::SetVmSpecRequest request, Reply<v1::Vm> reply);
  void start_vm(const Caller& caller, v1::PowerRequest request, Reply<v1::Vm> reply);
  void open_console(const Caller& caller, v1::ChangeRequest request, Reply<v1::ConsoleSession> reply);
  void use_console(const Caller& caller, v1::UseConsoleRequest request, Reply<v1::UseConsoleResponse> reply);
  void restart_vm(const Caller& caller, v1::RestartVmRequest request, Reply<v1::Vm> reply);
  void adopt_vm(const Caller& caller, v1::UnrecordedVmRequest request, Reply<v1::Vm> reply);
  void end_unrecorded_vm(const Caller& caller, v1::UnrecordedVmRequest request, Reply<v1::Vm> reply);
  void recover_vms(const Caller& caller, v1::RecoverVmsRequest request, Reply<v1::ListVmsResponse> reply);

  void start_migration(const Caller& caller, v1::StartMigrationRequest request, Reply<v1::Migration> reply);
  void get_migration(v1::GetRequest request, Reply<v1::Migration> reply);
  void list_migrations(v1::ListMigrationsRequest request, Reply<v1::ListMigrationsResponse> reply);
  // For the web page: the finished migrations of one drain or, with no name, of the fleet, the last to end first.
  void list_last_to_end(std::string drain, size_t count, Reply<v1::ListMigrationsResponse> reply);
  void cancel_migration(const Caller& caller, v1::ChangeRequest request, Reply<v1::Migration> reply);
  void update_migration(const Caller& caller, v1::UpdateMigrationRequest request, Reply<v1::Migration> reply);
  // `each` hears every match until unwatch(), or until it is given an error. The caller chooses an unused id.
  void watch_migrations(WatchId id, v1::MigrationFilter filter, Reply<v1::Migration> each);
  void unwatch(WatchId id);

  void start_drain(const Caller& caller, v1::StartDrainRequest request, Reply<v1::Drain> reply);
  void get_drain(v1::GetRequest request, Reply<v1::Drain> reply);
  void list_drains(v1::ListDrainsRequest request, Reply<v1::ListDrainsResponse> reply);
  void update_drain(const Caller& caller, v1::UpdateDrainRequest request, Reply<v1::Drain> reply);
  void pause_drain(const Caller& caller, v1::ChangeRequest request, Reply<v1::Drain> reply);
  void resume_drain(const Caller& caller, v1::ChangeRequest request, Reply<v1::Drain> reply);
  void cancel_drain(const Caller& caller, v1::ChangeRequest request, Reply<v1::Drain> reply);

  void start_rollout(const Caller& caller, v1::StartRolloutRequest request, Reply<v1::Rollout> reply);
  void get_rollout(v1::GetRequest request, Reply<v1::Rollout> reply);
  void list_rollouts(v1::Page page, Reply<v1::ListRolloutsResponse> reply);
  void list_rollout_hosts(v1::ListRolloutHostsRequest request, Reply<v1::ListRolloutHostsResponse> reply);
  void update_rollout(const Caller& caller, v1::UpdateRolloutRequest request, Reply<v1::Rollout> reply);
  void pause_rollout(const Caller& caller, v1::ChangeRequest request, Reply<v1::Rollout> reply);
  void resume_rollout(const Caller& caller, v1::ChangeRequest request, Reply<v1::Rollout> reply);
  void cancel_rollout(const Caller& caller, v1::ChangeRequest request, Reply<v1::Rollout> reply);
  void take_rollout_host(const Caller& caller, v1::TakeRolloutHostRequest request,
                         Reply<v1::TakeRolloutHostResponse> reply);
  void renew_rollout_lease(const Caller& caller, v1::RenewRolloutLeaseRequest request, Reply<v1::RolloutHost> reply);
  void report_rollout_host(const Caller& caller, v1::ReportRolloutHostRequest request, Reply<v1::RolloutHost> reply);

  // `in_use` has the revocations that would cover the caller's certificate or this controller's.
  void revoke_certificate(const Caller& caller, const std::set<std::string>& in_use,
                          v1::RevokeCertificateRequest request, Reply<v1::Revocation> reply);
  void lift_revocation(const Caller& caller, v1::ChangeRequest request, Reply<v1::Revocation> reply);
  void list_revocations(v1::Page page, Reply<v1::ListRevocationsResponse> reply);

  void list_audit(v1::Page page, Reply<v1::ListAuditResponse> reply);
  void list_events(v1::ListEventsRequest request, Reply<v1::ListEventsResponse> reply);
  // As watch_migrations.
  void watch_events(WatchId id, v1::WatchEventsRequest request, Reply<v1::FleetEvent> each);

 private:
  Parts& parts_;
};

}  // namespace baton::control
