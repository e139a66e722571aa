// Serves proto/baton/v1/api.proto: checks the caller's role, and passes the call to the core thread.
#pragma once

#include "baton/v1/api.grpc.pb.h"
#include "control/api.h"
#include "control/server/core_thread.h"
#include "control/server/doorkeeper.h"

namespace baton::control {

class ApiService final : public v1::Baton::CallbackService {
 public:
  ApiService(CoreThread& core, Api& api, Doorkeeper doorkeeper) : core_(core), api_(api), doorkeeper_(doorkeeper) {}

#define BATON_SERVE(Call, method, Request, Response)                                               \
  grpc::ServerUnaryReactor* Call(grpc::CallbackServerContext* context, const v1::Request* request, \
                                 v1::Response* response) override {                                \
    return serve(&Api::method, *context, *request, *response);                                     \
  }
  BATON_SERVE(GetHost, get_host, GetRequest, Host)
  BATON_SERVE(ListHosts, list_hosts, ListHostsRequest, ListHostsResponse)
  BATON_SERVE(FenceHost, fence_host, FenceHostRequest, Host)
  BATON_SERVE(UndrainHosts, undrain_hosts, UndrainHostsRequest, UndrainHostsResponse)
  BATON_SERVE(CreateVm, create_vm, CreateVmRequest, Vm)
  BATON_SERVE(CreateVms, create_vms, CreateVmsRequest, CreateVmsResponse)
  BATON_SERVE(GetVm, get_vm, GetRequest, Vm)
  BATON_SERVE(ListVms, list_vms, ListVmsRequest, ListVmsResponse)
  BATON_SERVE(DeleteVm, delete_vm, ChangeRequest, Vm)
  BATON_SERVE(StartMigration, start_migration, StartMigrationRequest, Migration)
  BATON_SERVE(GetMigration, get_migration, GetRequest, Migration)
  BATON_SERVE(ListMigrations, list_migrations, ListMigrationsRequest, ListMigrationsResponse)
  BATON_SERVE(CancelMigration, cancel_migration, ChangeRequest, Migration)
  BATON_SERVE(UpdateMigration, update_migration, UpdateMigrationRequest, Migration)
  BATON_SERVE(StartDrain, start_drain, StartDrainRequest, Drain)
  BATON_SERVE(GetDrain, get_drain, GetRequest, Drain)
  BATON_SERVE(ListDrains, list_drains, ListDrainsRequest, ListDrainsResponse)
  BATON_SERVE(PauseDrain, pause_drain, ChangeRequest, Drain)
  BATON_SERVE(ResumeDrain, resume_drain, ChangeRequest, Drain)
  BATON_SERVE(CancelDrain, cancel_drain, ChangeRequest, Drain)
  BATON_SERVE(ListAudit, list_audit, Page, ListAuditResponse)
#undef BATON_SERVE

  grpc::ServerWriteReactor<v1::Migration>* WatchMigrations(grpc::CallbackServerContext* context,
                                                           const v1::MigrationFilter* filter) override;

 private:
  // A call that takes a Caller changes something, and so is for operators. A viewer may make the others.
  template <typename Method, typename Request, typename Response>
  grpc::ServerUnaryReactor* serve(Method method, grpc::CallbackServerContext& context, const Request& request,
                                  Response& response) {
    constexpr bool kReads = std::is_invocable_v<Method, Api&, Request, Reply<Response>>;
    grpc::ServerUnaryReactor* reactor = context.DefaultReactor();
    const absl::StatusOr<Caller> caller = admit(context, kReads);
    if (!caller.ok()) {
      reactor->Finish(to_grpc(caller.status(), context));
      return reactor;
    }
    // Sent from the core thread, so that it does not wait behind a round of heartbeats.
    Reply<Response> reply = [reactor, &context, &response](absl::StatusOr<Response> result) {
      if (result.ok()) response = std::move(*result);
      reactor->Finish(to_grpc(result.status(), context));
    };
    core_.run([this, method, caller = *caller, request, reply = std::move(reply)]() mutable {
      // With UBSan, GCC 12 miscompiles `.*` here.
      if constexpr (kReads) {
        std::invoke(method, api_, std::move(request), std::move(reply));
      } else {
        std::invoke(method, api_, caller, std::move(request), std::move(reply));
      }
    });
    return reactor;
  }

  absl::StatusOr<Caller> admit(const grpc::CallbackServerContext& context, bool reads) const;

  CoreThread& core_;
  Api& api_;
  const Doorkeeper doorkeeper_;
  std::atomic<uint64_t> watches_ = 0;
};

}  // namespace baton::control
