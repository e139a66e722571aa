// Serves proto/baton/v1/api.proto: checks the caller's role and limits, and passes the call to the core thread.
#pragma once

#include "baton/v1/api.grpc.pb.h"
#include "control/requests/api.h"
#include "control/server/access/doorkeeper.h"
#include "control/server/core_thread.h"
#include "control/server/unary_call.h"

namespace baton::control {

// Requests are taken as bytes, so that the caller and the size are checked before anything is parsed.
class ApiService final : public v1::Baton::Service {
 public:
  ApiService(CoreThread& core, Api& api, Doorkeeper& doorkeeper);

 private:
  void serve_as_stream(const std::string& call, grpc::internal::MethodHandler* handler);
  template <typename Request, typename Item>
  void add_watch(const std::string& name, void (Api::*method)(WatchId, Request, Reply<Item>));
  // The revocations that would cover the caller's certificate or this controller's.
  std::set<std::string> certificates_in_use(const Admitted& caller);

  // A call that takes a Caller changes something, and so is for operators. A viewer may make the others.
  template <typename Request, typename Response, typename Method>
  void serve(Method method, UnaryCall& call, const grpc::ByteBuffer& bytes) {
    constexpr bool kReads = std::is_invocable_v<Method, Api&, Request, Reply<Response>>;
    Request request;
    if (!call.parse(core_, kReads, bytes, request)) return;
    const Caller caller = caller_of(call.caller().identity);
    auto step = [this, method, caller, &call, request = std::move(request)]() mutable {
      // Sent from the core thread, so that it does not wait behind a round of heartbeats.
      Reply<Response> reply = [this, &call](const absl::StatusOr<Response>& result) {
        call.offer_token(api_.read_token());
        result.ok() ? call.respond(*result) : call.fail(result.status());
      };
      // With UBSan, GCC 12 miscompiles `.*` here.
      if constexpr (kReads) {
        std::invoke(method, api_, std::move(request), std::move(reply));
      } else if constexpr (std::is_same_v<Request, v1::RevokeCertificateRequest>) {
        std::invoke(method, api_, caller, certificates_in_use(call.caller()), std::move(request), std::move(reply));
      } else {
        std::invoke(method, api_, caller, std::move(request), std::move(reply));
      }
    };
    core_.run([this, principal = call.while_awaited(doorkeeper_.principal_of(call.caller())),
               step = std::move(step)]() mutable { api_.run_for(std::move(principal), std::move(step)); });
  }

  template <typename Request, typename Response, typename Method>
  void add(const std::string& name, Method method) {
    const auto handle = [this, method](grpc::CallbackServerContext* context) {
      using security::Role;
      const auto on_request = [this, method](UnaryCall& call, const grpc::ByteBuffer& bytes) {
        serve<Request, Response>(method, call, bytes);
      };
      return std::is_invocable_v<Method, Api&, Request, Reply<Response>>
                 ? new UnaryCall(*context, doorkeeper_, {Role::kViewer, Role::kOperator}, on_request)
                 : new UnaryCall(*context, doorkeeper_, {Role::kOperator}, on_request);
    };
    serve_as_stream(name, new UnaryCall::Handler(handle));
  }

  void add_unary_calls() {
#define BATON_SERVE(Call, method, Request, Response) add<v1::Request, v1::Response>(#Call, &Api::method);
    BATON_SERVE(CreateCluster, create_cluster, ChangeRequest, Cluster)
    BATON_SERVE(GetCluster, get_cluster, GetRequest, Cluster)
    BATON_SERVE(GetHost, get_host, GetRequest, Host)
    BATON_SERVE(ListHosts, list_hosts, ListHostsRequest, ListHostsResponse)
    BATON_SERVE(FenceHost, fence_host, FenceHostRequest, Host)
    BATON_SERVE(FenceHosts, fence_hosts, FenceHostsRequest, FenceHostsResponse)
    BATON_SERVE(SetPowerDevices, set_power_devices, SetPowerDevicesRequest, SetPowerDevicesResponse)
    BATON_SERVE(GetFencing, get_fencing, GetRequest, Fencing)
    BATON_SERVE(SetFencing, set_fencing, SetFencingRequest, Fencing)
    BATON_SERVE(RemoveHost, remove_host, ChangeRequest, Host)
    BATON_SERVE(CordonHosts, cordon_hosts, CordonHostsRequest, Cordon)
    BATON_SERVE(UncordonHosts, uncordon_hosts, UncordonHostsRequest, UncordonHostsResponse)
    BATON_SERVE(UndrainHosts, undrain_hosts, UncordonHostsRequest, UncordonHostsResponse)
    BATON_SERVE(SetHostLabels, set_host_labels, SetHostLabelsRequest, SetHostLabelsResponse)
    BATON_SERVE(SetHostBandwidth, set_host_bandwidth, SetHostBandwidthRequest, SetBandwidthResponse)
    BATON_SERVE(SetRackBandwidth, set_rack_bandwidth, SetRackBandwidthRequest, SetBandwidthResponse)
    BATON_SERVE(ListRacks, list_racks, ListRacksRequest, ListRacksResponse)
    BATON_SERVE(CreateVm, create_vm, CreateVmRequest, Vm)
    BATON_SERVE(CreateVms, create_vms, CreateVmsRequest, CreateVmsResponse)
    BATON_SERVE(GetVm, get_vm, GetRequest, Vm)
    BATON_SERVE(ListVms, list_vms, ListVmsRequest, ListVmsResponse)
    BATON_SERVE(SetVmPolicy, set_vm_policy, SetVmPolicyRequest, Vm)
    BATON_SERVE(DeleteVm, delete_vm, ChangeRequest, Vm)
    BATON_SERVE(StopVm, stop_vm, PowerRequest, Vm)
    BATON_SERVE(SetVmSpec, set_vm_spec, SetVmSpecRequest, Vm)
    BATON_SERVE(StartVm, start_vm, PowerRequest, Vm)
    BATON_SERVE(OpenConsole, open_console, ChangeRequest, ConsoleSession)
    BATON_SERVE(UseConsole, use_console, UseConsoleRequest, UseConsoleResponse)
    BATON_SERVE(RestartVm, restart_vm, RestartVmRequest, Vm)
    BATON_SERVE(AdoptVm, adopt_vm, UnrecordedVmRequest, Vm)
    BATON_SERVE(EndUnrecordedVm, end_unrecorded_vm, UnrecordedVmRequest, Vm)
    BATON_SERVE(RecoverVms, recover_vms, RecoverVmsRequest, ListVmsResponse)
    BATON_SERVE(StartMigration, start_migration, StartMigrationRequest, Migration)
    BATON_SERVE(GetMigration, get_migration, GetRequest, Migration)
    BATON_SERVE(ListMigrations, list_migrations, ListMigrationsRequest, ListMigrationsResponse)
    BATON_SERVE(CancelMigration, cancel_migration, ChangeRequest, Migration)
    BATON_SERVE(UpdateMigration, update_migration, UpdateMigrationRequest, Migration)
    BATON_SERVE(StartDrain, start_drain, StartDrainRequest, Drain)
    BATON_SERVE(GetDrain, get_drain, GetRequest, Drain)
    BATON_SERVE(ListDrains, list_drains, ListDrainsRequest, ListDrainsResponse)
    BATON_SERVE(UpdateDrain, update_drain, UpdateDrainRequest, Drain)
    BATON_SERVE(PauseDrain, pause_drain, ChangeRequest, Drain)
    BATON_SERVE(ResumeDrain, resume_drain, ChangeRequest, Drain)
    BATON_SERVE(CancelDrain, cancel_drain, ChangeRequest, Drain)
    BATON_SERVE(StartRollout, start_rollout, StartRolloutRequest, Rollout)
    BATON_SERVE(GetRollout, get_rollout, GetRequest, Rollout)
    BATON_SERVE(ListRollouts, list_rollouts, Page, ListRolloutsResponse)
    BATON_SERVE(ListRolloutHosts, list_rollout_hosts, ListRolloutHostsRequest, ListRolloutHostsResponse)
    BATON_SERVE(UpdateRollout, update_rollout, UpdateRolloutRequest, Rollout)
    BATON_SERVE(PauseRollout, pause_rollout, ChangeRequest, Rollout)
    BATON_SERVE(ResumeRollout, resume_rollout, ChangeRequest, Rollout)
    BATON_SERVE(CancelRollout, cancel_rollout, ChangeRequest, Rollout)
    BATON_SERVE(TakeRolloutHost, take_rollout_host, TakeRolloutHostRequest, TakeRolloutHostResponse)
    BATON_SERVE(RenewRolloutLease, renew_rollout_lease, RenewRolloutLeaseRequest, RolloutHost)
    BATON_SERVE(ReportRolloutHost, report_rollout_host, ReportRolloutHostRequest, RolloutHost)
    BATON_SERVE(RevokeCertificate, revoke_certificate, RevokeCertificateRequest, Revocation)
    BATON_SERVE(LiftRevocation, lift_revocation, ChangeRequest, Revocation)
    BATON_SERVE(ListRevocations, list_revocations, Page, ListRevocationsResponse)
    BATON_SERVE(ListAudit, list_audit, Page, ListAuditResponse)
    BATON_SERVE(ListEvents, list_events, ListEventsRequest, ListEventsResponse)
#undef BATON_SERVE
  }

  CoreThread& core_;
  Api& api_;
  Doorkeeper& doorkeeper_;
  std::atomic<uint64_t> watches_ = 0;
};

}  // namespace baton::control
