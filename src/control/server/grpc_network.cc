// Lets a host act only as itself, and holds back one that sends faster than the core can listen.
#include "control/server/grpc_network.h"

#include "control/server/outbox.h"
#include "control/validation.h"
#include "security/grpc.h"

namespace baton::control {
namespace {

constexpr size_t kMostQueued = 20'000;
constexpr int kMostUnheard = 64;
constexpr Duration kHelloWithin = 10s;
constexpr int kMostGossipInFlight = 32;
constexpr Duration kGossipGoesStale = 1s;

using HostReactor = grpc::ServerBidiReactor<cluster::HostMessage, cluster::ControllerMessage>;

}  // namespace

class GrpcNetwork::HostStream final : public Outbox<HostReactor, cluster::ControllerMessage> {
 public:
  // `host` is empty without TLS.
  HostStream(GrpcNetwork& network, std::string host)
      : Outbox(network.core_, kMostQueued), network_(network), id_(++network.sessions_), host_(std::move(host)) {}

  void begin() {
    core_.run([self = self()] { self->enrol(); });
    StartRead(&incoming_);
  }

 private:
  std::shared_ptr<HostStream> self() { return std::static_pointer_cast<HostStream>(shared_from_this()); }

  void enrol() {
    network_.streams_[id_] = self();
    hello_timer_.emplace(core_.io(), kHelloWithin);
    hello_timer_->async_wait([self = self()](const boost::system::error_code& cancelled) {
      if (!cancelled) self->end({grpc::StatusCode::DEADLINE_EXCEEDED, "no Hello came"});
    });
  }

  void OnReadDone(bool ok) override {
    if (!ok) return end(grpc::Status::OK);
    if (const absl::Status status = check(incoming_); !status.ok()) return end(to_grpc(status));
    greeted_ = true;
    const bool hold = ++unheard_ >= kMostUnheard;
    core_.run([self = self(), message = std::move(incoming_), hold] { self->deliver(message, hold); });
    if (!hold) read_next();
  }

  // The core would only hang up, and the host would not learn why.
  absl::Status check(const cluster::HostMessage& message) const {
    if (!message.has_hello()) return greeted_ ? absl::OkStatus() : absl::InvalidArgumentError("begin with a Hello");
    if (!host_.empty() && message.hello().spec().name() != host_) {
      return absl::PermissionDeniedError("this certificate is host " + host_ + "'s, and no other's");
    }
    return validate(message.hello().spec());
  }

  void deliver(const cluster::HostMessage& message, bool held) {
    --unheard_;
    hello_timer_.reset();
    if (network_.streams_.contains(id_)) network_.controller_->on_host_message(id_, message);
    if (held) read_next();
  }

  void read_next() {
    unless_ending([this] { StartRead(&incoming_); });
  }

  void on_over() override {
    core_.run([self = self()] {
      self->hello_timer_.reset();
      if (self->network_.streams_.erase(self->id_) > 0) self->network_.controller_->on_host_lost(self->id_);
    });
  }

  GrpcNetwork& network_;
  const SessionId id_;
  const std::string host_;
  cluster::HostMessage incoming_;
  bool greeted_ = false;
  std::atomic<int> unheard_ = 0;
  std::optional<boost::asio::steady_timer> hello_timer_;
};

GrpcNetwork::GrpcNetwork(CoreThread& core, store::Calls& calls, Doorkeeper doorkeeper,
                         std::shared_ptr<grpc::ChannelCredentials> credentials)
    : core_(core), calls_(calls), doorkeeper_(doorkeeper), credentials_(std::move(credentials)) {}

HostReactor* GrpcNetwork::Attach(grpc::CallbackServerContext* context) {
  const auto identity = doorkeeper_.admit(*context, {security::Role::kHost});
  const auto stream = std::make_shared<HostStream>(*this, identity.ok() ? identity->name : "");
  HostReactor* reactor = stream->release();
  identity.ok() ? stream->begin() : stream->end(to_grpc(identity.status()));
  return reactor;
}

void GrpcNetwork::send(SessionId session, cluster::ControllerMessage message) {
  if (const auto stream = streams_.find(session); stream != streams_.end()) stream->second->send(std::move(message));
}

void GrpcNetwork::hang_up(SessionId session) {
  if (const auto stream = streams_.extract(session)) stream.mapped()->end(grpc::Status::OK);
}

void GrpcNetwork::gossip(const std::string& address, const cluster::Gossip& gossip) {
  Route& route = routes_[address];
  if (!route.stub) {
    grpc::ChannelArguments arguments;
    arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 200);
    arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
    // TCP's own backoff would keep a connection silent long after a partition has healed.
    arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 2000);
    arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 2000);
    route.stub =
        cluster::Colleague::NewStub(security::connect(address, security::kControllerName, credentials_, arguments));
  }
  if (route.in_flight >= kMostGossipInFlight) return;
  ++route.in_flight;

  struct Call {
    store::Calls::Handle context = std::make_shared<grpc::ClientContext>();
    std::unique_ptr<grpc::ClientAsyncResponseReader<cluster::Told>> reader;
    cluster::Told told;
    grpc::Status status;
  };
  const auto call = std::make_shared<Call>();
  call->context->set_deadline(std::chrono::system_clock::now() + kGossipGoesStale);
  // gRPC drives a reconnection promptly only while a call is waiting for it.
  call->context->set_wait_for_ready(true);
  void* done = calls_.tag(call->context, [&route, call](bool) { --route.in_flight; });
  core_.hand_off([&stub = *route.stub, &queue = calls_.queue(), call, gossip, done] {
    call->reader = stub.AsyncTell(call->context.get(), gossip, &queue);
    call->reader->Finish(&call->told, &call->status, done);
  });
}

grpc::ServerUnaryReactor* ColleagueService::Tell(grpc::CallbackServerContext* context, const cluster::Gossip* gossip,
                                                 cluster::Told* /*told*/) {
  const auto identity = doorkeeper_.admit(*context, {security::Role::kController});
  if (identity.ok() && !core_.overloaded()) core_.run([this, gossip = *gossip] { controller_.on_gossip(gossip); });
  grpc::ServerUnaryReactor* reactor = context->DefaultReactor();
  reactor->Finish(to_grpc(identity.status()));
  return reactor;
}

}  // namespace baton::control
