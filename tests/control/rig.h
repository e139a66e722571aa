// Real controllers on a store in memory and a virtual clock, with hosts that do only what a test tells them.
#pragma once

#include <gmock/gmock.h>

#include <list>
#include <map>
#include <optional>

#include "tests/control/puppet_host.h"
#include "tests/support/text_format.h"

namespace baton::control {

struct HostPlan {
  std::string rack = "r0";
  uint32_t slots = 64;
  std::vector<std::string> models = {"a1"};
  v1::Protocol protocol = v1::PROTOCOL_REUSABLE;
  std::map<std::string, std::string> labels;
  std::vector<std::string> backends;
  Bytes memory;
  std::map<std::string, uint32_t> device_counts;
  uint32_t device_slots = 0;
  std::optional<cluster::Machine> machine;
};

v1::VmSpec vm_spec(Bytes memory = 1_MiB, const std::string& model = "a1", bool can_regrow = false);

MATCHER_P(Fails, code, "") {
  *result_listener << arg.status();
  return arg.status().code() == code;
}

class Rig : public testing::Test {
 public:
  void wait(Duration time) { queue.run_until(queue.now() + time); }

  Node& start_controller(Options options = {});
  void start_controllers(int count, const Options& options = {});
  Node& planner();
  Node& other_than(const Node& node);
  PuppetHost& add_host(const std::string& name, const HostPlan& plan = {});
  PuppetHost& host(const std::string& name) { return hosts.at(name); }

  // Makes a call through `asked`, with a request in text form, and waits for the answer. As the command line
  // does, it first reads any etag that the call needs, unless the request has one.
  template <typename Request, typename Response>
  absl::StatusOr<Response> call(void (Api::*method)(Request, Reply<Response>), const std::string& request) {
    return await<Response>([&](auto reply) { (asked->controller.api().*method)(parse<Request>(request), reply); });
  }
  template <typename Request, typename Response>
  absl::StatusOr<Response> call(void (Api::*method)(const Caller&, Request, Reply<Response>), const std::string& text) {
    auto request = parse<Request>(text);
    quote_etag(method, request);
    return await<Response>([&](auto reply) { (asked->controller.api().*method)(caller, request, reply); });
  }
  // For a request in text form that is not made through call().
  std::string etag_of_cluster() { return " etag: '" + call(&Api::get_cluster, "")->etag() + "' "; }
  std::string etag_of_vm(const std::string& vm) { return " etag: '" + call(&Api::get_vm, named(vm))->etag() + "' "; }
  // Powers the host off, and fences its run.
  void fence(const std::string& name);

  // Each of these waits for the cluster to settle. Those that return a name fail the test on an error.
  void add_vm(const std::string& name, const std::string& host, const v1::VmSpec& spec = vm_spec());
  void add_vms(int count, const std::string& host, const v1::VmSpec& spec = vm_spec());
  std::string migrate(const std::string& vm, const std::string& more = "");
  std::string start_drain(const std::string& request);
  void arm(const std::string& vm);
  void complete(const std::string& vm);
  void fail(const std::string& vm, v1::Reason reason, bool retry);
  // Completes every attempt, until no more are opened.
  void complete_all();
  // The source's next heartbeat has these fields of the latest attempt's Progress, and `more` of its VmReport.
  void report_progress(const std::string& vm, const std::string& progress, const std::string& more = "");

  v1::Migration migration(const std::string& name) { return call(&Api::get_migration, named(name)).value(); }
  v1::Drain drain(const std::string& name) { return call(&Api::get_drain, named(name)).value(); }
  static std::string named(const std::string& name) { return "name: '" + name + "' "; }
  // These two read the store itself.
  cluster::VmRecord record(const std::string& vm) const;
  std::vector<cluster::VmRecord> open_attempts() const;

  inline static const Caller kCaller{"operator:alice"};
  Caller caller = kCaller;
  model::EventQueue queue;
  simulator::MemoryStore store{queue, 1};
  std::list<Node> nodes;
  std::map<std::string, PuppetHost> hosts;
  std::map<SessionId, PuppetHost*> sessions;
  Node* asked = nullptr;

 private:
  void quote_etag(auto /*method*/, auto& request) {
    if (request.etag().empty()) request.set_etag(call(&Api::get_cluster, "").value_or(v1::Cluster{}).etag());
  }
  void quote_etag(decltype(&Api::create_cluster) /*method*/, v1::ChangeRequest& /*request*/) {}
  void quote_etag(decltype(&Api::fence_host) /*method*/, v1::FenceHostRequest& /*request*/) {}
  void quote_etag(decltype(&Api::renew_rollout_lease) /*method*/, v1::RenewRolloutLeaseRequest& /*request*/) {}
  void quote_etag(decltype(&Api::use_console) /*method*/, v1::UseConsoleRequest& /*request*/) {}
  void quote_etag(decltype(&Api::create_vms) method, v1::CreateVmsRequest& request);
  void quote_etag(decltype(&Api::start_migration) method, v1::StartMigrationRequest& request);
  void quote_etag(decltype(&Api::delete_vm) method, v1::ChangeRequest& request);
  void quote_etag(decltype(&Api::remove_host) method, v1::ChangeRequest& request);
  void quote_etag(decltype(&Api::adopt_vm) method, v1::UnrecordedVmRequest& request);
  void quote_etag(decltype(&Api::recover_vms) method, v1::RecoverVmsRequest& request);

  template <typename Response>
  absl::StatusOr<Response> await(auto start) {
    const auto result = std::make_shared<std::optional<absl::StatusOr<Response>>>();
    start(Reply<Response>([result](absl::StatusOr<Response> answer) { *result = std::move(answer); }));
    for (const Time limit = queue.now() + 30s; !*result && queue.run_one(limit);) {
    }
    return result->value_or(absl::DeadlineExceededError("no answer"));
  }
};

}  // namespace baton::control
