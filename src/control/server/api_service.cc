// Admission to the API, and its streams.
#include "control/server/api_service.h"

#include "control/requests/calls.h"
#include "control/server/outbox.h"

namespace baton::control {
namespace {

// Like a UnaryCall, it reads its request only once its caller has been let in.
template <typename Request, typename Item>
class WatchStream final : public Outbox<grpc::ServerBidiReactor<grpc::ByteBuffer, Item>, Item> {
 public:
  using Method = void (Api::*)(WatchId, Request, Reply<Item>);

  WatchStream(CoreThread& core, Api& api, Method method, WatchId id, const Admitted& caller, Principal principal,
              grpc::CallbackServerContext& context, Connections::OpenCall open)
      : WatchStream::Outbox(core, caller.account),
        api_(api),
        method_(method),
        id_(id),
        principal_(std::move(principal)),
        context_(context),
        connection_(caller.connection),
        open_(std::move(open)) {}

  absl::Status read_request() {
    if (this->core_.overloaded()) return overloaded("calls waiting");
    auto hold = this->account_->hold(Resource::kStreams);
    if (!hold.ok()) return hold.status();
    hold_ = *std::move(hold);
    this->StartRead(&request_);
    return absl::OkStatus();
  }

 private:
  void OnReadDone(bool ok) override {
    Connections::on_message(connection_.get(), Bytes{request_.Length()});
    const absl::Status status = ok ? begin(request_) : absl::InternalError("the call has no request");
    request_.Clear();
    if (!status.ok()) this->end(to_grpc(status, context_));
  }

  absl::Status begin(const grpc::ByteBuffer& bytes) {
    Request request;
    if (absl::Status status = parse_bounded(bytes, kLargestRead, request); !status.ok()) return status;
    begun_ = true;
    in_turn([this, request, self = this->shared_from_this()] {
      std::invoke(method_, api_, id_, request, [self](absl::StatusOr<Item> item) {
        item.ok() ? self->send(*std::move(item)) : self->end(to_grpc(item.status()));
      });
    });
    return absl::OkStatus();
  }

  void on_over() override {
    if (begun_) in_turn([&api = api_, id = id_] { api.unwatch(id); });
  }

  void in_turn(std::function<void()> step) {
    this->core_.run([&api = api_, principal = principal_, step = std::move(step)] { api.run_for(principal, step); });
  }

  Api& api_;
  const Method method_;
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
  add_watch("WatchMigrations", &Api::watch_migrations);
  add_watch("WatchEvents", &Api::watch_events);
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

template <typename Request, typename Item>
void ApiService::add_watch(const std::string& name, void (Api::*method)(WatchId, Request, Reply<Item>)) {
  const auto handle = [this, method](grpc::CallbackServerContext* context) {
    Connections::OpenCall open;
    const absl::StatusOr<Admitted> caller =
        doorkeeper_.admit(*context, {security::Role::kViewer, security::Role::kOperator}, open);
    const Admitted known = caller.value_or(Admitted{});
    const auto stream = std::make_shared<WatchStream<Request, Item>>(
        core_, api_, method, WatchId{++watches_}, known, doorkeeper_.principal_of(known), *context, std::move(open));
    auto* reactor = stream->release();
    const absl::Status status = caller.ok() ? stream->read_request() : caller.status();
    if (!status.ok()) stream->end(to_grpc(status, *context));
    return reactor;
  };
  serve_as_stream(name, new grpc::internal::CallbackBidiHandler<grpc::ByteBuffer, Item>(handle));
}

}  // namespace baton::control
