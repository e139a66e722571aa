// A client of the API that does as api.proto says: after an unknown outcome it repeats the call, on any controller.
#pragma once

#include "tests/simulator/world.h"

namespace baton::simulator {

class Client {
 public:
  explicit Client(World& world, const std::string& name = "simulator") : world_(world), caller_{"operator:" + name} {}

  // `done` hears the first definite answer.
  template <typename Request, typename Response>
  void change(
      void (control::Api::*method)(const control::Caller&, Request, control::Reply<Response>), Request request,
      std::type_identity_t<control::Reply<Response>> done = [](const auto&) {}) {
    request.set_idempotency_key(fmt::format("{}-{}", caller_.value, ++keys_));
    if (world_.log.traces()) {
      world_.log.trace("client", "{} {}", Request::descriptor()->name(), request.ShortDebugString());
    }
    call<Response>([=, this](control::Api& api, auto reply) { (api.*method)(caller_, request, std::move(reply)); },
                   std::move(done), request.idempotency_key());
  }

  // For a call that states a fact, which may not stay true for long. It reads any etag that the call needs, and tries
  // it once, but only if `is_true` holds both now and as a controller takes it. `done` hears what that controller
  // answers, and `on_taken` runs just before it takes the call.
  template <typename Request, typename Response>
  void change_if(
      std::function<bool()> is_true,
      void (control::Api::*method)(const control::Caller&, Request, control::Reply<Response>), Request request,
      std::type_identity_t<control::Reply<Response>> done, std::function<void()> on_taken = [] {}) {
    if (!is_true()) return;
    request.set_idempotency_key(fmt::format("{}-{}", caller_.value, ++keys_));
    Controller& controller = world_.random.pick(world_.controllers);
    const auto on_api = [this, &controller](std::function<void(control::Api&)> act) {
      controller.executor().at(world_.now(), [&controller, act] {
        if (controller.run()) act(controller.run()->core().api());
      });
    };
    const auto give_word = [=, this](const Request& word) {
      on_api([=, this](control::Api& api) {
        if (!is_true()) return;
        on_taken();
        (api.*method)(caller_, word, [=, this](absl::StatusOr<Response> response) {
          if (world_.log.traces()) {
            world_.log.trace("client", "{} {}: {}", Request::descriptor()->name(), word.ShortDebugString(),
                             response.status().ToString());
          }
          done(std::move(response));
        });
      });
    };
    on_api([=](control::Api& api) { add_etag(api, request, give_word); });
  }

  template <typename Response>
  void get(void (control::Api::*method)(v1::GetRequest, control::Reply<Response>), const std::string& name,
           std::type_identity_t<control::Reply<Response>> done) {
    v1::GetRequest request;
    request.set_name(name);
    call<Response>([=](control::Api& api, auto reply) { (api.*method)(request, std::move(reply)); }, std::move(done));
  }

  static bool is_definite(const absl::Status& status) {
    return !absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status) && !absl::IsAborted(status) &&
           !status.GetPayload(control::kRetryAfterMs);
  }

  const control::Caller& caller() const { return caller_; }
  size_t unanswered() const { return unanswered_; }
  // The keys of calls that were refused at their first try. After a later refusal, an earlier try may yet take effect.
  const std::vector<std::string>& refused_keys() const { return refused_keys_; }
  const std::vector<std::string>& accepted_keys() const { return accepted_keys_; }

 private:
  static constexpr Duration kPatience = 3s;
  static constexpr Duration kBackoff = 200ms;

  template <typename Response>
  struct Call {
    std::function<void(control::Api&, control::Reply<Response>)> make;
    control::Reply<Response> done;
    std::string key;
    // Only the answer to the latest try is heard. Earlier ones may still take effect.
    uint64_t tries = 0;
  };

  static void add_etag(control::Api& /*api*/, const v1::ChangeRequest& request, auto then) { then(request); }

  static void add_etag(control::Api& api, v1::RecoverVmsRequest request, auto then) {
    v1::GetRequest look;
    look.set_name(request.names(0));
    api.get_vm(look, [=](const absl::StatusOr<v1::Vm>& vm) mutable {
      if (!vm.ok()) return;
      request.add_etags(vm->etag());
      then(request);
    });
  }

  static void add_etag(control::Api& api, v1::UnrecordedVmRequest request, auto then) {
    v1::ListVmsRequest look;
    look.set_host(request.host());
    look.add_states(v1::Vm::UNRECORDED);
    api.list_vms(look, [=](const absl::StatusOr<v1::ListVmsResponse>& listed) mutable {
      if (!listed.ok()) return;
      for (const v1::Vm& copy : listed->vms()) {
        if (copy.name() == request.name()) request.set_etag(copy.etag());
      }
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
      if (!response.ok() && number == 1) refused_keys_.push_back(call->key);
      if (response.ok() && !call->key.empty()) accepted_keys_.push_back(call->key);
      if (!response.ok()) world_.log.trace("client", "refused: {}", response.status().ToString());
      world_.after({}, [call, response = std::move(response)] { call->done(response); });
    };
    world_.after(kPatience, try_again);
    Controller& controller = world_.random.pick(world_.controllers);
    controller.executor().at(world_.now(), [&controller, call, reply] {
      if (!controller.run()) return reply(absl::UnavailableError("the controller is down"));
      call->make(controller.run()->core().api(), reply);
    });
  }

  World& world_;
  const control::Caller caller_;
  uint64_t keys_ = 0;
  size_t unanswered_ = 0;
  std::vector<std::string> refused_keys_;
  std::vector<std::string> accepted_keys_;
};

}  // namespace baton::simulator
