// Calls the API: retries on the next controller, gathers pages, and turns statuses into exit codes.
#include "cli/client.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <future>
#include <optional>
#include <random>
#include <thread>

#include "cli/lost_tokens.h"
#include "cli/refusal.h"
#include "control/requests/recency.h"
#include "security/grpc.h"
#include "security/grpc_clock.h"

namespace baton::cli {
namespace {

constexpr Duration kFirstTry = 2s;
// Several times what a read takes with its handshake, which a hedge must pay again.
constexpr Duration kHedgeAfter = 100ms;
constexpr Duration kBetweenRounds = 200ms;
// One slow answer would otherwise have a command look back to before the last command of its script.
constexpr int kClockReadings = 3;
constexpr size_t kLargestPage = 1000;
constexpr int kPingEveryMs = 5000;
constexpr int kPingTimeoutMs = 5000;

// As the program starts, and so before it has read its flags or its certificate.
const Time kCommandGivenAt = Time::clock::now();

Exit exit_for(grpc::StatusCode code) {
  switch (code) {
    case grpc::INVALID_ARGUMENT:
    case grpc::OUT_OF_RANGE:
      return Exit::kBadInput;
    case grpc::NOT_FOUND:
      return Exit::kNotFound;
    case grpc::ALREADY_EXISTS:
    case grpc::FAILED_PRECONDITION:
    case grpc::RESOURCE_EXHAUSTED:
    case grpc::ABORTED:
      return Exit::kRefused;
    case grpc::UNAVAILABLE:
    case grpc::DEADLINE_EXCEEDED:
    case grpc::CANCELLED:
    // These are what gRPC says of an answer that was damaged or cut short.
    case grpc::UNKNOWN:
    case grpc::INTERNAL:
      return Exit::kUnreachable;
    case grpc::UNAUTHENTICATED:
    case grpc::PERMISSION_DENIED:
      return Exit::kNotAllowed;
    default:
      return Exit::kFailed;
  }
}

std::shared_ptr<grpc::ChannelCredentials> credentials_in(const std::string& certs) {
  try {
    return security::static_client_credentials(std::filesystem::path(certs));
  } catch (const std::runtime_error& error) {
    throw Error(Exit::kBadInput, error.what());
  }
}

std::optional<std::string> trailer(const grpc::ClientContext& context, const char* name) {
  const auto& trailers = context.GetServerTrailingMetadata();
  const auto found = trailers.find(name);
  if (found == trailers.end()) return std::nullopt;
  return std::string{found->second.data(), found->second.size()};
}

// An overloaded controller says when to come back.
std::optional<Duration> pushback(const grpc::ClientContext& context) {
  uint64_t ms = 0;
  if (!absl::SimpleAtoi(trailer(context, "grpc-retry-pushback-ms").value_or(""), &ms)) return std::nullopt;
  return from_ms(ms);
}

// An event's cursor can be out of range too, and any argument can be invalid.
bool refuses_token(const grpc::Status& status) {
  const std::string message = status.error_message();
  return (status.error_code() == grpc::OUT_OF_RANGE && absl::StrContains(message, "token")) ||
         (status.error_code() == grpc::INVALID_ARGUMENT && absl::StrContains(message, control::kAfterHeader));
}

// `fetch` makes the call that `page` is part of.
template <typename Response, typename Item, typename Fetch>
std::vector<Item> gather(v1::Page& page, size_t limit, google::protobuf::RepeatedPtrField<Item>* (Response::*items)(),
                         Fetch fetch) {
  std::vector<Item> all;
  do {
    page.set_size(std::min(kLargestPage, limit - all.size()));
    Response response = fetch();
    for (Item& item : *(response.*items)()) all.push_back(std::move(item));
    page.set_token(response.next_page_token());
  } while (!page.token().empty() && all.size() < limit);
  return all;
}

}  // namespace

std::string new_idempotency_key() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
}

Client::Client(const Access& access, Duration patience)
    : controllers_(access.controllers), certs_(access.certs), patience_(patience) {
  read_certificates();
  dial(0);
}

std::optional<std::string> Client::note_if_pending(const grpc::ClientContext& context, const grpc::Status& status) {
  std::optional<std::string> name = trailer(context, "baton-pending");
  if (name) fmt::print(stderr, "baton: {}\n", status.error_message());
  return name;
}

void Client::read_certificates() {
  security::Edition edition = certs_.empty() ? "" : security::edition_of(certs_);
  credentials_ = credentials_in(certs_);
  certificate_problem_ = security::validity_problem(certs_);
  edition_ = std::move(edition);
}

bool Client::read_replaced_certificates() try {
  if (certs_.empty() || security::edition_of(certs_) == edition_) return false;
  read_certificates();
  return true;
} catch (const std::runtime_error&) {
  // They are replaced one by one.
  return false;
}

void Client::dial(size_t controller) {
  current_ = controller;
  stub_ = stub_for(controller);
}

// Always a new channel. On one that has failed, calls end at once, and so never drive its next handshake.
std::unique_ptr<Client::Stub> Client::stub_for(size_t controller) const {
  // A watch has no deadline, so only a ping tells a frozen controller from one that has no news.
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kPingEveryMs);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kPingTimeoutMs);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return v1::Baton::NewStub(
      security::connect(controllers_.at(controller), security::kControllerName, credentials_, arguments));
}

grpc::Status Client::with_recency(grpc::ClientContext& context, const std::function<grpc::Status()>& call) const {
  const TokenFile::Content before = token_file_ ? token_file_->read() : TokenFile::Content{};
  const std::optional<std::string> quoted = token_to_quote(before);
  if (max_age_ > 0s && (!token_file_ || (quoted && before.token())))
    context.AddMetadata(control::kMaxAgeHeader, std::to_string(to_ms(max_age_)));
  // Every call has it, or its answer would replace a token that a restore has lost, and nobody would be told.
  if (quoted) context.AddMetadata(control::kAfterHeader, *quoted);
  grpc::Status status = call();
  const bool is_answered = exit_for(status.error_code()) != Exit::kUnreachable && !pushback(context);
  if (!token_file_ || !is_answered) return status;
  if (quoted && refuses_token(status)) note_lost_token(*token_file_, before, status.error_message());
  token_file_->update(before, has_lost_token(before) ? std::nullopt : trailer(context, control::kTokenTrailer));
  return status;
}

Client::Attempt Client::hedged(Attempt first, Attempt second, std::function<void()> take_second) {
  if (controllers_.size() < 2) return first;
  return [=, this](Stub& stub, grpc::ClientContext& context) {
    // At random, so that the callers of a frozen controller do not all go to the same.
    const size_t other = (current_ + 1 + std::random_device{}() % (controllers_.size() - 1)) % controllers_.size();
    grpc::ClientContext others_context;
    others_context.set_deadline(context.raw_deadline());
    std::promise<void> ended;
    auto hedge = std::async(std::launch::async, [&, end = ended.get_future()]() -> std::unique_ptr<Stub> {
      if (end.wait_for(kHedgeAfter) == std::future_status::ready) return nullptr;
      std::unique_ptr<Stub> others_stub = stub_for(other);
      if (!second(*others_stub, others_context).ok()) return nullptr;
      context.TryCancel();
      return others_stub;
    });
    grpc::Status status = first(stub, context);
    ended.set_value();
    others_context.TryCancel();
    std::unique_ptr<Stub> answered = hedge.get();
    if (status.ok() || refuses_token(status) || !answered) return status;
    take_second();
    current_ = other;
    stub_ = std::move(answered);
    return grpc::Status::OK;
  };
}

void Client::retry(const Attempt& attempt) {
  const Time give_up = std::chrono::steady_clock::now() + patience_;
  const auto left = [&] { return give_up - std::chrono::steady_clock::now(); };
  // Short at first, so that a frozen controller costs little; then longer, so that a slow call can finish.
  Duration allowed = kFirstTry;
  // The last reason that a controller gave for asking again.
  std::string said;
  bool one_ran_out = false;
  for (size_t tries = 1;; ++tries) {
    if (read_replaced_certificates()) dial(current_);
    const std::string& address = controllers_[current_];
    grpc::ClientContext context;
    context.set_deadline(security::deadline_in(std::min(allowed, std::max(left(), kFirstTry))));
    const grpc::Status status = attempt(*stub_, context);
    if (status.ok()) return;

    const Exit exit = exit_for(status.error_code());
    const std::optional<Duration> hint = pushback(context);
    if (exit != Exit::kUnreachable && !hint) throw Refusal(exit, status.error_message());
    if (exit == Exit::kUnreachable && !certificate_problem_.empty()) throw Error(exit, certificate_problem_);
    dial((current_ + 1) % controllers_.size());
    const bool round_over = tries % controllers_.size() == 0;
    if (hint && exit == Exit::kUnreachable) said = status.error_message();
    if (round_over && left() <= 0s && !said.empty()) {
      throw Error(Exit::kUnreachable, fmt::format("still waiting after {}: {}", to_string(patience_), said));
    }
    if (round_over && left() <= 0s) {
      throw Error(
          Exit::kUnreachable,
          fmt::format("no controller answered {}; the last try, of {}, ended with: {}. Check that "
                      "they run, and that --controllers and --certs are this cluster's",
                      patience_ > 0s ? "within " + to_string(patience_) : "at once", address, status.error_message()));
    }
    one_ran_out |= status.error_code() == grpc::DEADLINE_EXCEEDED;
    if (round_over && std::exchange(one_ran_out, false)) allowed *= 2;
    if (round_over || hint) std::this_thread::sleep_for(std::min(hint.value_or(kBetweenRounds), left()));
  }
}

// Nothing shows how a round trip divides. But the controller read its clock before its answer arrived, so the command
// was given no earlier than that reading, less all the time until then.
v1::Instant Client::earliest_time_given() {
  v1::Instant earliest;
  for (int reading = 0; reading < kClockReadings; ++reading) {
    v1::Instant bound = get(&Stub::GetCluster, "").now();
    const int64_t elapsed_ms =
        std::chrono::ceil<std::chrono::milliseconds>(Time::clock::now() - kCommandGivenAt).count();
    // Two clocks differ in pace by a thousandth at most.
    bound.set_ms(bound.ms() - elapsed_ms - elapsed_ms / 1000);
    if (reading == 0 || bound.clock() != earliest.clock() || bound.ms() > earliest.ms()) earliest = bound;
  }
  return earliest;
}

void Client::look_back(const std::string& name,
                       const std::function<grpc::Status(Stub&, grpc::ClientContext&, const v1::GetRequest&)>& look) {
  v1::GetRequest request;
  request.set_name(name);
  const Time give_up = Time::clock::now() + patience_;
  for (size_t tries = 0; tries <= controllers_.size() || Time::clock::now() < give_up; ++tries) {
    if (!given_at_) given_at_ = earliest_time_given();
    *request.mutable_decided_at() = *given_at_;
    retry([&](Stub& stub, grpc::ClientContext& context) {
      grpc::Status status = look(stub, context, request);
      // It has reached another controller than the one whose clock was read.
      if (status.error_code() != grpc::ABORTED) return status;
      given_at_.reset();
      return grpc::Status::OK;
    });
    if (given_at_) return;
  }
  throw Error(Exit::kUnreachable,
              "no controller answered two calls in a row; check that they stay up, and that no proxy spreads the calls "
              "of one connection");
}

std::string Client::first_etag_of_vm(const std::string& name) {
  v1::Vm vm;
  look_back(name, [&](Stub& stub, grpc::ClientContext& context, const v1::GetRequest& request) {
    vm.Clear();
    const grpc::Status status = stub.GetVm(&context, request, &vm);
    return status.error_code() == grpc::NOT_FOUND ? grpc::Status::OK : status;
  });
  return vm.etag();
}

std::string Client::first_etag() {
  v1::Cluster cluster;
  look_back("", [&](Stub& stub, grpc::ClientContext& context, const v1::GetRequest& request) {
    const grpc::Status status = stub.GetCluster(&context, request, &cluster);
    const bool wrong_store =
        cluster.state() == v1::Cluster::NOT_CREATED || cluster.state() == v1::Cluster::OTHER_CLUSTER;
    return status.ok() && wrong_store ? grpc::Status(grpc::UNAVAILABLE, cluster.advice()) : status;
  });
  return cluster.etag();
}

std::vector<v1::Vm> Client::list_with_first_etags(v1::ListVmsRequest request) {
  return gather(*request.mutable_page(), SIZE_MAX, &v1::ListVmsResponse::mutable_vms, [&] {
    v1::ListVmsResponse response;
    look_back("", [&](Stub& stub, grpc::ClientContext& context, const v1::GetRequest& timed) {
      *request.mutable_decided_at() = timed.decided_at();
      response.Clear();
      return stub.ListVms(&context, request, &response);
    });
    return response;
  });
}

std::vector<v1::Host> Client::list(v1::ListHostsRequest request, size_t limit) {
  return gather(*request.mutable_page(), limit, &v1::ListHostsResponse::mutable_hosts,
                [&] { return call(&Stub::ListHosts, request); });
}

std::vector<v1::Rack> Client::list(v1::ListRacksRequest request, size_t limit) {
  return gather(*request.mutable_page(), limit, &v1::ListRacksResponse::mutable_racks,
                [&] { return call(&Stub::ListRacks, request); });
}

std::vector<v1::Vm> Client::list(v1::ListVmsRequest request, size_t limit) {
  return gather(*request.mutable_page(), limit, &v1::ListVmsResponse::mutable_vms,
                [&] { return call(&Stub::ListVms, request); });
}

std::vector<v1::Migration> Client::list(v1::ListMigrationsRequest request, size_t limit) {
  return gather(*request.mutable_page(), limit, &v1::ListMigrationsResponse::mutable_migrations,
                [&] { return call(&Stub::ListMigrations, request); });
}

std::vector<v1::Drain> Client::list(v1::ListDrainsRequest request, size_t limit) {
  return gather(*request.mutable_page(), limit, &v1::ListDrainsResponse::mutable_drains,
                [&] { return call(&Stub::ListDrains, request); });
}

std::vector<v1::Rollout> Client::list_rollouts() {
  v1::Page page;
  return gather(page, SIZE_MAX, &v1::ListRolloutsResponse::mutable_rollouts,
                [&] { return call(&Stub::ListRollouts, page); });
}

std::vector<v1::RolloutHost> Client::list(v1::ListRolloutHostsRequest request, size_t limit) {
  return gather(*request.mutable_page(), limit, &v1::ListRolloutHostsResponse::mutable_hosts,
                [&] { return call(&Stub::ListRolloutHosts, request); });
}

std::vector<v1::AuditEntry> Client::list_audit(size_t limit) {
  v1::Page page;
  return gather(page, limit, &v1::ListAuditResponse::mutable_entries, [&] { return call(&Stub::ListAudit, page); });
}

std::vector<v1::Revocation> Client::list_revocations(size_t limit) {
  v1::Page page;
  return gather(page, limit, &v1::ListRevocationsResponse::mutable_revocations,
                [&] { return call(&Stub::ListRevocations, page); });
}

void Client::watch(const v1::MigrationFilter& filter, const std::function<void(const v1::Migration&)>& on_change) {
  v1::ListMigrationsRequest probe;
  *probe.mutable_filter() = filter;
  probe.set_strict(true);
  // Since a controller last sent anything, or ended the stream for another reason.
  size_t refusals = 0;
  for (Time give_up;; std::this_thread::sleep_for(kBetweenRounds)) {
    // A stream has no deadline, so an ordinary call first finds a controller that answers, or gives up.
    list(probe, 1);
    probe.set_strict(false);
    grpc::ClientContext context;
    const auto stream = stub_->WatchMigrations(&context, filter);
    for (v1::Migration migration; stream->Read(&migration); refusals = 0) {
      // A stream brings no token, and the file's is from before what is about to be shown.
      if (token_file_) token_file_->update({}, std::nullopt);
      on_change(migration);
    }
    const grpc::Status status = stream->Finish();
    if (read_replaced_certificates()) {
      dial(current_);
      continue;
    }
    const Exit exit = exit_for(status.error_code());
    if (!status.ok() && exit != Exit::kUnreachable && exit != Exit::kRefused) throw Error(exit, status.error_message());
    refusals = exit == Exit::kRefused ? refusals + 1 : 0;
    if (refusals == 0) continue;
    if (refusals == 1) give_up = Time::clock::now() + patience_;
    if (refusals > controllers_.size() && Time::clock::now() >= give_up) {
      throw Error(Exit::kUnreachable, "no controller has taken the watch: " + status.error_message());
    }
    dial((current_ + 1) % controllers_.size());
  }
}

}  // namespace baton::cli
