// Admission to the API, and its one stream.
#include "control/server/api_service.h"

#include "control/requests/calls.h"
#include "control/server/outbox.h"

namespace baton::control {
namespace {

using WatchReactor = grpc::ServerBidiReactor<grpc::ByteBuffer, v1::Migration>;

// Like a UnaryCall, it reads its request only once its caller has been let in.
class WatchStream final : public Outbox<WatchReactor, v1::Migration> {
 public:
  WatchStream(CoreThread& core, Api& api, WatchId id, const Admitted& caller, Principal principal,
              grpc::CallbackServerContext& context, Connections::OpenCall open)
      : Outbox(core, caller.account),
        api_(api),
        id_(id),
        principal_(std::move(principal)),
        context_(context),
        connection_(caller.connection),
        open_(std::move(open)) {}

  absl::Status read_request() {
    if (core_.overloaded()) return overloaded("calls waiting");
    auto hold = account_->hold(Resource::kStreams);
    if (!hold.ok()) return hold.status();
    hold_ = *std::move(hold);
    StartRead(&request_);
    return absl::OkStatus();
  }

 private:
  void OnReadDone(bool ok) override {
    Connections::on_message(connection_.get(), Bytes{request_.Length()});
    const absl::Status status = ok ? begin(request_) : absl::InternalError("the call has no request");
    request_.Clear();
    if (!status.ok()) end(to_grpc(status, context_));
  }

  absl::Status begin(const grpc::ByteBuffer& bytes) {
    v1::MigrationFilter filter;
    if (absl::Status status = parse_bounded(bytes, kLargestRead, filter); !status.ok()) return status;
    begun_ = true;
    in_turn([this, filter, self = shared_from_this()] {
      api_.watch_migrations(id_, filter, [self](absl::StatusOr<v1::Migration> migration) {
        migration.ok() ? self->send(*std::move(migration)) : self->end(to_grpc(migration.status()));
      });
    });
    return absl::OkStatus();
  }

  void on_over() override {
    if (begun_) in_turn([&api = api_, id = id_] { api.unwatch(id); });
  }

  void in_turn(std::function<void()> step) {
    core_.run([&api = api_, principal = principal_, step = std::move(step)] { api.run_for(principal, step); });
  }

  Api& api_;
  const WatchId id_;
  const Principal principal_;
  grpc::CallbackServerContext& context_;
  const std::shared_ptr<Connections::Connection> connection_;
  const Connections::OpenCall open_;
  grpc::ByteBuffer request_;
  Account::Hold hold_;
  bool begun_ = false;
};

}  // namespace

ApiService::ApiService(CoreThread& core, Api& api, Doorkeeper& doorkeeper)
    : core_(core), api_(api), doorkeeper_(doorkeeper) {
  add_unary_calls();
  serve_as_stream("WatchMigrations", new grpc::internal::CallbackBidiHandler<grpc::ByteBuffer, v1::Migration>(
                                         [this](grpc::CallbackServerContext* context) { return watch(*context); }));
}

void ApiService::serve_as_stream(const std::string& call, grpc::internal::MethodHandler* handler) {
  const int index = v1::Page::descriptor()->file()->FindServiceByName("Baton")->FindMethodByName(call)->index();
  MarkMethodStreamed(index, nullptr);
  MarkMethodRawCallback(index, handler);
}

std::set<std::string> ApiService::certificates_in_use(const Admitted& caller) {
  if (!caller.certificate) return {};
  const auto callers = revocation_names(*caller.certificate);
  const auto ours = revocation_names(doorkeeper_.trust()->own()->certificate);
  return {callers[0], callers[1], ours[0], ours[1]};
}

WatchReactor* ApiService::watch(grpc::CallbackServerContext& context) {
  Connections::OpenCall open;
  const absl::StatusOr<Admitted> caller =
      doorkeeper_.admit(context, {security::Role::kViewer, security::Role::kOperator}, open);
  const Admitted known = caller.value_or(Admitted{});
  const auto stream = std::make_shared<WatchStream>(core_, api_, WatchId{++watches_}, known,
                                                    doorkeeper_.principal_of(known), context, std::move(open));
  auto* reactor = stream->release();
  const absl::Status status = caller.ok() ? stream->read_request() : caller.status();
  if (!status.ok()) stream->end(to_grpc(status, context));
  return reactor;
}

}  // namespace baton::control
