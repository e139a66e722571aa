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

  // For a call that states a fact, which may not stay true for long. It is tried once, and only if `is_true` holds both
  // now and as a controller takes it. `done` hears whatever that controller answers.
  template <typename Request, typename Response>
  void change_if(std::function<bool()> is_true,
                 void (control::Api::*method)(const control::Caller&, Request, control::Reply<Response>),
                 Request request, std::type_identity_t<control::Reply<Response>> done) {
    if (!is_true()) return;
    request.set_idempotency_key(fmt::format("{}-{}", caller_.value, ++keys_));
    Controller& controller = world_.random.pick(world_.controllers);
    controller.executor().at(world_.now(), [=, this, &controller] {
      if (!controller.run() || !is_true()) return;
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

  static bool is_definite(const absl::Status& status) {
    return !absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status) && !absl::IsAborted(status) &&
           !status.GetPayload(control::kRetryAfterMs);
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
