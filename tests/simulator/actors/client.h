// A client of the API that does as api.proto says: after an unknown outcome it repeats the call, on any controller.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class Client {
 public:
  explicit Client(World& world, const std::string& name = "simulator") : world_(world), caller_{"operator:" + name} {}

  // `done` hears the first definite answer. A request that has no etag gets one first, however long that takes.
  template <typename Request, typename Response>
  void change(
      void (control::Api::*method)(const control::Caller&, Request, control::Reply<Response>), Request request,
      std::type_identity_t<control::Reply<Response>> done = [](const auto&) {}) {
    if constexpr (requires { request.etag(); }) {
      if (request.etag().empty()) {
        ++unanswered_;
        return await_etag(request, [=, this](const std::string& etag) mutable {
          --unanswered_;
          request.set_etag(etag);
          send(method, request, done);
        });
      }
    }
    send(method, std::move(request), std::move(done));
  }

  // As the command line does: it reads the etag at once or not at all, and then repeats the call that quotes it.
  // `means_it` is asked before and after that read, and never again, however late the call arrives.
  template <typename Request, typename Response>
  void change_as_seen(
      std::function<bool()> means_it,
      void (control::Api::*method)(const control::Caller&, Request, control::Reply<Response>), Request request,
      std::type_identity_t<control::Reply<Response>> done = [](const auto&) {}) {
    if (!means_it()) return;
    Controller& controller = world_.random.pick(world_.controllers);
    controller.executor().at(world_.now(), [=, this, &controller] {
      if (!controller.run()) return;
      add_etag(controller.run()->core().api(), request, [=, this](const Request& quoting) {
        if (means_it()) change(method, quoting, done);
      });
    });
  }

  // For a call that the trial itself can allow only for now. It is tried once, and only if `is_allowed` holds both now
  // and as a controller takes it. `done` hears whatever that controller answers.
  template <typename Request, typename Response>
  void change_if(std::function<bool()> is_allowed,
                 void (control::Api::*method)(const control::Caller&, Request, control::Reply<Response>),
                 Request request, std::type_identity_t<control::Reply<Response>> done) {
    if (!is_allowed()) return;
    request.set_idempotency_key(fmt::format("{}-{}", caller_.value, ++keys_));
    Controller& controller = world_.random.pick(world_.controllers);
    controller.executor().at(world_.now(), [=, this, &controller] {
      if (!controller.run() || !is_allowed()) return;
      (controller.run()->core().api().*method)(caller_, request, [=, this](absl::StatusOr<Response> response) {
        if (world_.log.traces()) {
          world_.log.trace("client", "{} {}: {}", Request::descriptor()->name(), request.ShortDebugString(),
                           response.status().ToString());
        }
        done(std::move(response));
      });
    });
  }

  template <typename Response>
  void get(void (control::Api::*method)(v1::GetRequest, control::Reply<Response>), const std::string& name,
           std::type_identity_t<control::Reply<Response>> done) {
    v1::GetRequest request;
    request.set_name(name);
    call<Response>([=](control::Api& api, auto reply) { (api.*method)(request, std::move(reply)); }, std::move(done));
  }

  // For a change that is harmless to repeat, and so has no key.
  template <typename Request, typename Response>
  void repeat(void (control::Api::*method)(const control::Caller&, Request, control::Reply<Response>), Request request,
              std::type_identity_t<control::Reply<Response>> done) {
    call<Response>([=, this](control::Api& api, auto reply) { (api.*method)(caller_, request, std::move(reply)); },
                   std::move(done));
  }

  // From now on, some tries of its changes are held up on their way, even until after the call has been answered.
  void suffer_delays() { delayed_ = true; }

  const control::Caller& caller() const { return caller_; }
  size_t unanswered() const { return unanswered_; }
  const std::vector<std::string>& refused_keys() const { return refused_keys_; }
  const std::vector<std::string>& accepted_keys() const { return accepted_keys_; }

 private:
  static constexpr Duration kPatience = 3s;
  static constexpr Duration kBackoff = 200ms;
  static constexpr Duration kLongestDelay = 15s;

  template <typename Response>
  struct Call {
    std::function<void(control::Api&, control::Reply<Response>)> make;
    control::Reply<Response> done;
    std::string key;
    // Only the answer to the latest try is heard. Earlier ones may still arrive.
    uint64_t tries = 0;
  };

  static bool is_definite(const absl::Status& status) {
    return !absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status) && !absl::IsAborted(status) &&
           !status.GetPayload(control::kRetryAfterMs);
  }

  template <typename Request, typename Response>
  void send(void (control::Api::*method)(const control::Caller&, Request, control::Reply<Response>), Request request,
            std::type_identity_t<control::Reply<Response>> done) {
    request.set_idempotency_key(fmt::format("{}-{}", caller_.value, ++keys_));
    if (world_.log.traces()) {
      world_.log.trace("client", "{} {}", Request::descriptor()->name(), request.ShortDebugString());
    }
    call<Response>([=, this](control::Api& api, auto reply) { (api.*method)(caller_, request, std::move(reply)); },
                   std::move(done), request.idempotency_key());
  }

  void await_etag(const v1::StartMigrationRequest& request, std::function<void(const std::string&)> then) {
    get(&control::Api::get_vm, request.vm(),
        [then](const absl::StatusOr<v1::Vm>& found) { then(found.ok() ? found->etag() : "none"); });
  }

  // A controller that does not have the cluster's store gives none.
  void await_etag(const auto& request, std::function<void(const std::string&)> then) {
    get(&control::Api::get_cluster, "", [=, this](const absl::StatusOr<v1::Cluster>& found) {
      if (found.ok() && !found->etag().empty()) return then(found->etag());
      world_.after(kBackoff, [=, this] { await_etag(request, then); });
    });
  }

  static void read_etag(control::Api& api, const std::string& vm, auto then) {
    v1::GetRequest look;
    look.set_name(vm);
    api.get_vm(look, [=](const absl::StatusOr<v1::Vm>& found) mutable {
      if (found.ok()) then(found->etag());
    });
  }

  static void add_etag(control::Api& api, v1::ChangeRequest request, auto then) {
    read_etag(api, request.name(), [=](const std::string& etag) mutable {
      request.set_etag(etag);
      then(request);
    });
  }

  static void add_etag(control::Api& api, v1::RecoverVmsRequest request, auto then) {
    read_etag(api, request.names(0), [=](const std::string& etag) mutable {
      request.add_etags(etag);
      then(request);
    });
  }

  static void add_etag(control::Api& api, v1::UnrecordedVmRequest request, auto then) {
    v1::ListVmsRequest look;
    look.set_host(request.host());
    look.add_states(v1::Vm::UNRECORDED);
    api.list_vms(look, [=](const absl::StatusOr<v1::ListVmsResponse>& listed) mutable {
      if (!listed.ok()) return;
      const auto copy = std::ranges::find(listed->vms(), request.name(), &v1::Vm::name);
      if (copy == listed->vms().end()) return;
      request.set_etag(copy->etag());
      then(request);
    });
  }

  template <typename Response>
  void call(decltype(Call<Response>::make) make, control::Reply<Response> done, std::string key = {}) {
    ++unanswered_;
    try_once(std::make_shared<Call<Response>>(Call<Response>{std::move(make), std::move(done), std::move(key)}));
  }

  template <typename Response>
  void try_once(const std::shared_ptr<Call<Response>>& call) {
    const uint64_t number = ++call->tries;
    const auto try_again = [this, call, number] {
      if (call->tries == number) try_once(call);
    };
    const auto reply = [this, call, number, try_again](absl::StatusOr<Response> response) {
      if (!is_definite(response.status())) return world_.after(kBackoff, try_again);
      if (call->tries != number) return;
      ++call->tries;
      --unanswered_;
      if (!response.ok() && !call->key.empty()) refused_keys_.push_back(call->key);
      if (response.ok() && !call->key.empty()) accepted_keys_.push_back(call->key);
      if (!response.ok()) world_.log.trace("client", "refused: {}", response.status().ToString());
      world_.after({}, [call, response = std::move(response)] { call->done(response); });
    };
    world_.after(kPatience, try_again);
    Controller& controller = world_.random.pick(world_.controllers);
    const auto arrive = [this, &controller, call, reply] {
      controller.executor().at(world_.now(), [&controller, call, reply] {
        if (!controller.run()) return reply(absl::UnavailableError("the controller is down"));
        call->make(controller.run()->core().api(), reply);
      });
    };
    if (!delayed_ || call->key.empty() || !world_.random.chance(0.05)) return arrive();
    world_.after(world_.random.spread(10ms, kLongestDelay), arrive);
  }

  World& world_;
  const control::Caller caller_;
  bool delayed_ = false;
  uint64_t keys_ = 0;
  size_t unanswered_ = 0;
  std::vector<std::string> refused_keys_;
  std::vector<std::string> accepted_keys_;
};

}  // namespace baton::simulator
