// Lets a host act only as itself, and holds back one that sends faster than the core can listen or than its
// account allows.
#include "control/server/grpc_network.h"

#include <fmt/format.h>

#include "base/log.h"
#include "base/version.h"
#include "control/hosts/gossiper.h"
#include "control/requests/agent_version.h"
#include "control/requests/bounds.h"
#include "control/requests/validation.h"
#include "control/server/outbox.h"
#include "security/grpc.h"
#include "security/grpc_clock.h"

namespace baton::control {
namespace {

constexpr int kMostUnheard = 64;
constexpr Duration kHelloWithin = 10s;
// Of a refused agent's address, as it is shown.
constexpr size_t kLongestAddress = 300;
constexpr int kMostGossipInFlight = 32;
constexpr Duration kGossipGoesStale = 1s;
// About a millisecond of the core thread.
constexpr int kReportsAtOnce = 40;
constexpr Duration kLongestWaitOfReports = 500ms;

// How often a controller whose certificate was refused is called again, to see whether it has a new one.
constexpr Duration kRedialEvery = 2s;

// A heartbeat with news of 10,000 VMs fits.
constexpr Bytes kLargestHostMessage = 4_MiB;
// What a message costs a host's account beyond its size. At 4 MiB/s, these allow 8 registrations, 2,000 changes or
// 16,000 other messages a second.
constexpr Bytes kHelloCost = 512_KiB;
constexpr Bytes kChangeCost = 2_KiB;
constexpr Bytes kMessageCost{256};

Bytes cost_of(const cluster::HostMessage& message) {
  if (message.has_hello()) return kHelloCost;
  return message.has_change() ? kChangeCost : kMessageCost;
}

// Returns true if what is left is a heartbeat within its bounds.
bool drop_bad_reports(cluster::HostMessage& message) {
  if (!message.has_heartbeat()) return false;
  auto& reports = *message.mutable_heartbeat()->mutable_vms();
  google::protobuf::RepeatedPtrField<cluster::HostHeartbeat::VmReport> good;
  for (auto& report : reports) {
    if (enforce_bounds(report).ok()) good.Add(std::move(report));
  }
  reports.Swap(&good);
  return enforce_bounds(message).ok();
}

}  // namespace

class GrpcNetwork::HostStream final : public Outbox<HostReactor, cluster::ControllerMessage> {
 public:
  HostStream(GrpcNetwork& network, const Admitted& host, Connections::OpenCall open)
      : Outbox(network.core_, host.account),
        network_(network),
        id_(++network.sessions_),
        host_(host.identity.name),
        certificate_(host.certificate),
        connection_(host.connection),
        open_(std::move(open)) {}

  void begin() {
    auto hold = account_->hold(Resource::kStreams);
    if (!hold.ok()) return end(to_grpc(hold.status()));
    hold_ = *std::move(hold);
    core_.run([self = self()] { self->enrol(); });
    const Duration debt = account_->charge({}, core_.now());
    debt == Duration::zero() ? read_next() : core_.run([self = self(), debt] { self->read_after(debt); });
  }

  // On the core thread.
  void relay(cluster::ControllerMessage message) {
    // A small change can have a whole record written to the store, and a journal read from it.
    if (message.has_change()) account_->charge(Bytes{message.ByteSizeLong()}, core_.now());
    // Before its Welcome, this controller's mirror may be behind what the host already knows.
    if (message.has_welcome() || (revoked_ && revoked_ != network_.revoked_)) {
      revoked_ = network_.revoked_;
      *message.mutable_revoked() = *revoked_;
    }
    if (network_.doorkeeper_.trust()) sign_position(message);
    send(std::move(message));
  }

 private:
  std::shared_ptr<HostStream> self() { return std::static_pointer_cast<HostStream>(shared_from_this()); }

  void sign_position(cluster::ControllerMessage& message) {
    // The old certificate may be revoked, or lose its authority. So a new one signs even if the store has not moved.
    if (message.has_heartbeat() && !message.has_position() && signer_.own && signer_ != network_.present_signer()) {
      *message.mutable_position() = network_.signed_;
    }
    if (!message.has_position()) return;
    network_.sign(*message.mutable_position());
    if (std::exchange(signer_, network_.signer_) == network_.signer_) return;
    message.mutable_position()->set_signer(signer_.own->files.certificate);
    message.mutable_position()->set_revocations(*signer_.revocations);
  }

  void enrol() {
    network_.streams_[id_] = self();
    hello_timer_.emplace(core_.io(), kHelloWithin);
    hello_timer_->async_wait([self = self()](const boost::system::error_code& cancelled) {
      if (!cancelled) self->end({grpc::StatusCode::DEADLINE_EXCEEDED, "no Hello came"});
    });
  }

  void OnReadDone(bool ok) override {
    if (!ok) return end(grpc::Status::OK);
    const Bytes size{incoming_.Length()};
    Connections::on_message(connection_.get(), size);
    cluster::HostMessage message;
    absl::Status status = parse_bounded(incoming_, kLargestHostMessage, message);
    incoming_.Clear();
    if (status.ok()) status = check(message);
    // A refusal costs as much as a Hello, so that a host cannot fill the log with them.
    const Duration debt = account_->charge(size + (status.ok() ? cost_of(message) : kHelloCost), core_.now());
    if (!status.ok()) {
      log::warning("refused a host's message", {{"host", host_}, {"why", std::string{status.message()}}});
      if (!greeted_ || message.has_hello()) return turn_away(message, status);
      if (!absl::IsInvalidArgument(status) || !drop_bad_reports(message)) message.Clear();
    }
    greeted_ |= message.has_hello();
    const bool hold = ++unheard_ >= kMostUnheard || debt > Duration::zero();
    core_.run([self = self(), message = std::move(message), status, hold, debt] {
      if (!status.ok()) self->explain_refusal(status);
      self->deliver(message);
      if (hold) self->read_after(debt);
    });
    if (!hold) read_next();
  }

  // The core would only hang up, and the host would not learn why.
  absl::Status check(const cluster::HostMessage& message) const {
    if (!message.has_hello() && !message.has_standby()) {
      return greeted_ ? absl::OkStatus() : absl::InvalidArgumentError("begin with a Hello");
    }
    const std::string& name = message.has_hello() ? message.hello().spec().name() : message.standby().host();
    if (!host_.empty() && name != host_) {
      return absl::PermissionDeniedError("this certificate is host " + host_ + "'s, and no other's");
    }
    if (message.has_standby()) return absl::OkStatus();
    const absl::Status valid = validate(message.hello().spec());
    return valid.ok() ? check_agent_version(message.hello(), version()) : valid;
  }

  void turn_away(const cluster::HostMessage& message, const absl::Status& status) {
    // An agent of any version logs this message, but not always the status with which a call ends.
    if (absl::IsFailedPrecondition(status)) explain_refusal(status);
    if (host_.empty() || message.hello().spec().name() == host_) {
      cluster::Hello hello;
      hello.mutable_spec()->set_name(message.hello().spec().name());
      hello.mutable_spec()->set_peer_address(message.hello().spec().peer_address().substr(0, kLongestAddress));
      hello.set_processes(message.hello().processes());
      core_.run([self = self(), hello, status] {
        if (self->network_.streams_.contains(self->id_))
          self->network_.controller_->on_hello_refused(hello, std::string{status.message()});
      });
    }
    end(to_grpc(status));
  }

  // The stream goes on, since it carries the writes of the host's other VMs.
  void explain_refusal(const absl::Status& status) {
    cluster::ControllerMessage message;
    message.set_refused(std::string{status.message()});
    send(std::move(message));
  }

  void deliver(const cluster::HostMessage& message) {
    --unheard_;
    hello_timer_.reset();
    // A controller that has only just read the store did not know of any revocation when it took the stream.
    if (certificate_ && !message.has_heartbeat()) {
      const std::string why = network_.doorkeeper_.trust()->objection_to(*certificate_);
      if (!why.empty()) return end({grpc::StatusCode::UNAUTHENTICATED, why});
    }
    if (network_.streams_.contains(id_)) network_.controller_->on_host_message(id_, message);
  }

  void read_after(Duration debt) {
    if (debt == Duration::zero()) return read_next();
    const auto timer = std::make_shared<boost::asio::steady_timer>(core_.io(), debt);
    timer->async_wait([self = self(), timer](const boost::system::error_code&) { self->read_next(); });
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
  // Empty without TLS.
  const std::string host_;
  const std::shared_ptr<const security::PeerCertificate> certificate_;
  const std::shared_ptr<Connections::Connection> connection_;
  const Connections::OpenCall open_;
  Account::Hold hold_;
  grpc::ByteBuffer incoming_;
  // As the host was last told; null until its Welcome.
  std::shared_ptr<const cluster::Revoked> revoked_;
  Signer signer_;
  bool greeted_ = false;
  std::atomic<int> unheard_ = 0;
  std::optional<boost::asio::steady_timer> hello_timer_;
};

GrpcNetwork::GrpcNetwork(CoreThread& core, store::Calls& calls, Doorkeeper& doorkeeper, ClusterId cluster)
    : core_(core), calls_(calls), doorkeeper_(doorkeeper), cluster_(std::move(cluster)) {
  constexpr int kAttach = 0;
  MarkMethodRawCallback(kAttach, new grpc::internal::CallbackBidiHandler<grpc::ByteBuffer, cluster::ControllerMessage>(
                                     [this](grpc::CallbackServerContext* context) { return attach(*context); }));
}

GrpcNetwork::HostReactor* GrpcNetwork::attach(const grpc::CallbackServerContext& context) {
  Connections::OpenCall open;
  const absl::StatusOr<Admitted> host = doorkeeper_.admit(context, {security::Role::kHost}, open);
  const auto stream = std::make_shared<HostStream>(*this, host.value_or(Admitted{}), std::move(open));
  HostReactor* reactor = stream->release();
  host.ok() ? stream->begin() : stream->end(to_grpc(host.status()));
  return reactor;
}

void GrpcNetwork::set_revoked(const std::set<std::string>& names, const std::string& list) {
  if (list != *revocation_list_) revocation_list_ = std::make_shared<std::string>(list);
  if (doorkeeper_.trust()) doorkeeper_.trust()->set_revoked(names);
  auto revoked = std::make_shared<cluster::Revoked>();
  for (const std::string& name : names) {
    if (name.starts_with("host:") || name.starts_with("controller:")) revoked->add_names(name);
  }
  if (!std::ranges::equal(revoked->names(), revoked_->names())) revoked_ = std::move(revoked);
}

void GrpcNetwork::set_seal(const std::string& key, const std::set<std::string>& once_revoked) {
  seal_key_ = key;
  once_revoked_ = once_revoked;
}

std::set<std::string> GrpcNetwork::own_revocation_names() const {
  if (!doorkeeper_.trust()) return {};
  const auto names = security::revocation_names(doorkeeper_.trust()->own()->certificate);
  return {names.begin(), names.end()};
}

void GrpcNetwork::send(SessionId session, cluster::ControllerMessage message) {
  if (const auto stream = streams_.find(session); stream != streams_.end()) stream->second->relay(std::move(message));
}

std::string GrpcNetwork::statement_of(const cluster::StorePosition& position, const std::string& revocations) const {
  return fmt::format("Baton's store of {} reached {} {} {} after [{}]{}", cluster_.value, position.generation(),
                     position.timeline(), position.revision(), fmt::join(position.earlier_generations(), " "),
                     revocations);
}

void GrpcNetwork::sign(cluster::StorePosition& position) {
  if (position.revision() != signed_.revision() || signer_ != present_signer()) {
    signer_ = present_signer();
    signed_ = position;
    const std::string statement = statement_of(position, *signer_.revocations);
    // In one field, which agents of every version keep.
    signed_.set_signature(security::sign(signer_.own->key, statement) + security::seal(seal_key_, statement));
  }
  // That is the one field which differs between hosts.
  position.has_rollout_hold() ? signed_.set_rollout_hold(position.rollout_hold()) : signed_.clear_rollout_hold();
  position = signed_;
}

bool GrpcNetwork::is_signed(const cluster::StorePosition& position) const {
  const security::Trust* trust = doorkeeper_.trust();
  if (!trust) return true;
  const std::string statement = statement_of(position, position.revocations());
  const std::string_view both = position.signature();
  const size_t cut = both.size() - std::min(both.size(), security::kSealBytes);
  auto signer = trust->signer_of(statement, both.substr(0, cut), position.signer());
  // A controller of an older version added no seal.
  if (!signer) signer = trust->signer_of(statement, both, position.signer());
  if (!signer || signer->identity.role != security::Role::kController) return false;
  if (signer->expires_at >= std::chrono::system_clock::now()) return true;
  const auto was_revoked = [this](const std::string& name) { return once_revoked_.contains(name); };
  return !seal_key_.empty() && security::is_sealed(seal_key_, statement, both.substr(cut)) &&
         std::ranges::none_of(security::revocation_names(*signer), was_revoked);
}

void GrpcNetwork::hang_up(SessionId session) {
  if (const auto stream = streams_.extract(session)) stream.mapped()->end(grpc::Status::OK);
}

void GrpcNetwork::dial(Route& route, const std::string& address) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 200);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  // TCP's own backoff would keep a connection silent long after a partition has healed.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 2000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 2000);
  if (doorkeeper_.trust()) route.own = doorkeeper_.trust()->own();
  const auto credentials = route.own
                               ? security::credentials_for_controller(route.own->files, doorkeeper_.shared_trust())
                               : grpc::InsecureChannelCredentials();
  route.stub =
      cluster::Colleague::NewStub(security::connect(address, security::kControllerName, credentials, arguments));
  route.dialled_at = core_.now();
}

void GrpcNetwork::gossip(const std::string& address, const cluster::Gossip& gossip) {
  Route& route = routes_[address];
  const security::Trust* trust = doorkeeper_.trust();
  const bool refused = route.peer && !trust->objection_to(*route.peer).empty();
  if (refused && core_.now() < route.dialled_at + kRedialEvery) return;
  if (!route.stub || refused || (trust && trust->own() != route.own)) dial(route, address);
  if (route.in_flight >= kMostGossipInFlight) return;
  ++route.in_flight;

  struct Call {
    store::Calls::Handle context = std::make_shared<grpc::ClientContext>();
    std::unique_ptr<grpc::ClientAsyncResponseReader<cluster::Told>> reader;
    cluster::Told told;
    grpc::Status status;
  };
  const auto call = std::make_shared<Call>();
  call->context->set_deadline(security::deadline_in(kGossipGoesStale));
  // gRPC drives a reconnection promptly only while a call is waiting for it.
  call->context->set_wait_for_ready(true);
  void* done = calls_.tag(call->context, [&route, call, trust](bool) {
    --route.in_flight;
    if (!trust || !call->status.ok()) return;
    const auto other_end = call->context->auth_context();
    const std::string_view pem = security::certificate_of(other_end.get());
    if (!route.peer || route.peer->pem != pem) route.peer = trust->track(std::string{pem});
  });
  // One that was refused is told nothing until it has shown a good certificate.
  core_.hand_off(
      [stub = route.stub, &queue = calls_.queue(), call, gossip = refused ? cluster::Gossip{} : gossip, done] {
        call->reader = stub->AsyncTell(call->context.get(), gossip, &queue);
        call->reader->Finish(&call->told, &call->status, done);
      });
}

ColleagueService::ColleagueService(CoreThread& core, Controller& controller, Doorkeeper& doorkeeper)
    : core_(core), controller_(controller) {
  constexpr int kTell = 0;
  MarkMethodStreamed(kTell, nullptr);
  MarkMethodRawCallback(kTell, new UnaryCall::Handler([this, &doorkeeper](grpc::CallbackServerContext* context) {
                          return new UnaryCall(*context, doorkeeper, {security::Role::kController},
                                               std::bind_front(&ColleagueService::on_gossip, this));
                        }));
}

// Controllers are trusted, so no bounds apply.
void ColleagueService::on_gossip(UnaryCall& call, const grpc::ByteBuffer& bytes) {
  cluster::Gossip gossip;
  grpc::ByteBuffer copy{bytes};
  if (!grpc::SerializationTraits<cluster::Gossip>::Deserialize(&copy, &gossip).ok()) {
    return call.fail(absl::InternalError("the bytes that came are not gossip"));
  }
  if (core_.overloaded() || reports_.longest_wait() > kLongestWaitOfReports) drop_progress(gossip);
  google::protobuf::RepeatedPtrField<cluster::Gossip::Report> reports;
  reports.Swap(gossip.mutable_reports());
  // The rest includes the only sign of life of the hosts that its sender serves for us.
  if (!core_.full()) core_.run([this, gossip = std::move(gossip)] { controller_.on_gossip(gossip); });
  for (auto next = reports.begin(); next != reports.end();) {
    cluster::Gossip part;
    while (next != reports.end() && part.reports_size() < kReportsAtOnce) *part.add_reports() = std::move(*next++);
    reports_.add([this, part = std::move(part)] { controller_.on_gossip(part); });
  }
  call.respond(cluster::Told{});
}

}  // namespace baton::control
