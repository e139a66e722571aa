// Admission to the API, and its one stream.
#include "control/server/api_service.h"

#include "control/calls.h"
#include "control/server/outbox.h"

namespace baton::control {
namespace {

// A read names a few things at most; this allows a list of some thousands of hosts. A change may create 1,000 VMs.
constexpr Bytes kLargestRead = 256_KiB;
constexpr Bytes kLargestChange = 8_MiB;

absl::StatusOr<Admitted> admit_request(Doorkeeper& doorkeeper, const CoreThread& core,
                                       const grpc::CallbackServerContext& context, bool reads,
                                       const grpc::ByteBuffer& bytes) {
  using security::Role;
  const Bytes size{bytes.Length()};
  auto caller = reads ? doorkeeper.admit(context, {Role::kViewer, Role::kOperator}, size)
                      : doorkeeper.admit(context, {Role::kOperator}, size);
  if (caller.ok() && core.overloaded()) return overloaded("calls waiting");
  return caller;
}

class WatchStream final : public Outbox<grpc::ServerWriteReactor<v1::Migration>, v1::Migration> {
 public:
  WatchStream(CoreThread& core, Api& api, WatchId id, std::shared_ptr<Account> account, Principal principal)
      : Outbox(core, std::move(account)), api_(api), id_(id), principal_(std::move(principal)) {}

  absl::Status begin(const grpc::ByteBuffer& bytes) {
    v1::MigrationFilter filter;
    if (absl::Status status = parse_bounded(bytes, kLargestRead, filter); !status.ok()) return status;
    auto hold = account_->hold(Resource::kStreams);
    if (!hold.ok()) return hold.status();
    hold_ = *std::move(hold);
    begun_ = true;
    in_turn([this, filter, self = shared_from_this()] {
      api_.watch_migrations(id_, filter, [self](absl::StatusOr<v1::Migration> migration) {
        migration.ok() ? self->send(*std::move(migration)) : self->end(to_grpc(migration.status()));
      });
    });
    return absl::OkStatus();
  }

 private:
  void on_over() override {
    if (begun_) in_turn([&api = api_, id = id_] { api.unwatch(id); });
  }

  void in_turn(std::function<void()> step) {
    core_.run([&api = api_, principal = principal_, step = std::move(step)] { api.run_for(principal, step); });
  }

  Api& api_;
  const WatchId id_;
  const Principal principal_;
  Account::Hold hold_;
  bool begun_ = false;
};

}  // namespace

bool UnaryCall::admit(Doorkeeper& doorkeeper, const CoreThread& core, bool reads, const grpc::ByteBuffer& bytes,
                      google::protobuf::Message& request) {
  reads_ = reads;
  absl::StatusOr<Admitted> caller = admit_request(doorkeeper, core, context_, reads, bytes);
  absl::Status status = caller.status();
  if (status.ok()) caller_ = *std::move(caller);
  if (status.ok()) status = hold(Resource::kCalls, 1);
  if (status.ok()) status = parse_bounded(bytes, reads ? kLargestRead : kLargestChange, request);
  if (status.ok()) status = hold(Resource::kBytes, bytes.Length() + request.SpaceUsedLong());
  if (!status.ok()) fail(status);
  return status.ok();
}

Principal UnaryCall::while_awaited(Principal principal) const {
  return {principal.caller, [abandoned = abandoned_, check = std::move(principal.check_again)] {
            return *abandoned ? absl::CancelledError("the caller has hung up") : check();
          }};
}

absl::Status UnaryCall::hold(Resource resource, size_t amount) {
  absl::StatusOr<Account::Hold> hold = caller_.account->hold(resource, amount);
  if (!hold.ok()) return hold.status();
  holds_.push_back(*std::move(hold));
  return absl::OkStatus();
}

void UnaryCall::respond(const google::protobuf::Message& response) {
  // A change has been made by now, and a refusal would say that it had not.
  if (const absl::Status status = hold(Resource::kBytes, response.ByteSizeLong()); !status.ok() && reads_) {
    return fail(status);
  }
  bool own_buffer = false;
  Finish(grpc::SerializationTraits<google::protobuf::Message>::Serialize(response, &response_, &own_buffer));
}

ApiService::ApiService(CoreThread& core, Api& api, Doorkeeper& doorkeeper)
    : core_(core), api_(api), doorkeeper_(doorkeeper) {
  add_unary_calls();
  MarkMethodRawCallback(index_of("WatchMigrations"),
                        new grpc::internal::CallbackServerStreamingHandler<grpc::ByteBuffer, v1::Migration>(
                            [this](grpc::CallbackServerContext* context, const grpc::ByteBuffer* bytes) {
                              return watch(*context, *bytes);
                            }));
}

int ApiService::index_of(const std::string& call) {
  return v1::Page::descriptor()->file()->FindServiceByName("Baton")->FindMethodByName(call)->index();
}

std::set<std::string> ApiService::certificates_in_use(const Admitted& caller) {
  if (!caller.certificate) return {};
  const auto callers = revocation_names(*caller.certificate);
  const auto ours = revocation_names(doorkeeper_.trust()->own()->certificate);
  return {callers[0], callers[1], ours[0], ours[1]};
}

grpc::ServerWriteReactor<v1::Migration>* ApiService::watch(grpc::CallbackServerContext& context,
                                                           const grpc::ByteBuffer& bytes) {
  const absl::StatusOr<Admitted> caller = admit_request(doorkeeper_, core_, context, /*reads=*/true, bytes);
  const Admitted known = caller.value_or(Admitted{});
  const auto stream =
      std::make_shared<WatchStream>(core_, api_, WatchId{++watches_}, known.account, doorkeeper_.principal_of(known));
  auto* reactor = stream->release();
  const absl::Status status = caller.ok() ? stream->begin(bytes) : caller.status();
  if (!status.ok()) stream->end(to_grpc(status, context));
  return reactor;
}

}  // namespace baton::control
