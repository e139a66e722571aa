// Turns each path under /api/ into a read of the controller's API, and any other into a file.
#include "monitoring/web_page.h"

#include <absl/strings/str_split.h>
#include <google/protobuf/util/json_util.h>

#include <boost/asio/post.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "migration/guest_loss.h"
#include "monitoring/page_files.h"

namespace baton::monitoring {
namespace {

using http::Request;
using http::Respond;
using http::Response;
using monitoring::refusal;

// No answer grows with the fleet, but for a rollout's line for each rack.
constexpr uint32_t kRows = 50;
// These come first, and must not push the rest off the screen.
constexpr uint32_t kRowsOfDownVms = 10;
constexpr uint32_t kPauses = 1000;
// The page then costs the store nothing, and does not stand still through an election.
constexpr Duration kMaxAge = 3s;

// Names are plain, so nothing needs unescaping.
using Query = std::map<std::string, std::string>;

Response refusal(const absl::Status& status) {
  const unsigned code = absl::IsNotFound(status) ? 404 : absl::IsInvalidArgument(status) ? 400 : 503;
  return refusal(code, std::string{status.message()});
}

std::string to_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string json;
  return google::protobuf::util::MessageToJsonString(message, &json, options).ok() ? json : "{}";
}

std::string summary_json(const control::Stats& stats) {
  return nlohmann::json{{"ready", stats.ready},
                        {"store_healthy", stats.store_healthy},
                        {"hosts", stats.hosts},
                        {"unreachable_hosts", stats.unreachable_hosts},
                        {"cordoned_hosts", stats.cordoned_hosts},
                        {"hosts_safe_to_reboot", stats.hosts_safe_to_reboot},
                        {"vms", stats.vms},
                        {"vms_down", stats.cluster.vms_down()},
                        {"unrecorded_vms", stats.cluster.unrecorded_vms()},
                        {"queued_migrations", stats.queued_migrations},
                        {"running_migrations", stats.running_migrations},
                        {"handovers_in_doubt", stats.handovers_in_doubt},
                        {"work_left_bytes", stats.work_left.count()}}
      .dump();
}

std::string pauses_json(const v1::ListMigrationsResponse& list) {
  auto pauses = nlohmann::json::array();
  for (const v1::Migration& migration : list.migrations()) {
    if (migration.tally().pause_us() == 0) continue;
    pauses.push_back({{"name", migration.name()},
                      {"at", migration.finished_at()},
                      {"pause_us", migration.tally().pause_us()},
                      {"lost_us", to_us(migration::guest_loss(migration))},
                      {"budget_ms", migration.settings().pause_budget_ms()}});
  }
  return pauses.dump();
}

template <typename Message, typename Render = decltype(&to_json)>
control::Reply<Message> reply_with(Respond respond, Render render = to_json) {
  return [respond, render](absl::StatusOr<Message> result) {
    respond([result = std::move(result), render] {
      return result.ok() ? Response{.body = render(*result)} : refusal(result.status());
    });
  };
}

v1::GetRequest get_request(Query& query) {
  v1::GetRequest request;
  request.set_name(query["name"]);
  return request;
}

// The hosts of one cordon or, with no name, of any.
v1::ListHostsRequest cordoned_hosts_request(const std::string& cordon, const std::string& page_token) {
  v1::ListHostsRequest request;
  request.mutable_page()->set_size(kRows);
  request.mutable_page()->set_token(page_token);
  request.set_cordon(cordon);
  request.set_only_cordoned(true);
  return request;
}

v1::ListDrainsRequest drains_request(Query& query) {
  v1::ListDrainsRequest request;
  request.mutable_page()->set_size(kRows);
  request.mutable_page()->set_reverse(true);
  if (v1::Drain::State state{}; v1::Drain::State_Parse(query["state"], &state)) request.add_states(state);
  return request;
}

v1::ListMigrationsRequest migrations_request(const std::string& drain, const std::string& state_name) {
  v1::ListMigrationsRequest request;
  request.mutable_page()->set_size(kRows);
  request.mutable_page()->set_reverse(true);
  request.mutable_filter()->set_drain(drain);
  v1::Migration::State state{};
  if (v1::Migration::State_Parse(state_name, &state)) request.mutable_filter()->add_states(state);
  return request;
}

// As with any other read, it is strict if it would count a host as safe to reboot.
void summarize(control::Controller& controller, const control::Caller& caller, bool strict, const Respond& respond) {
  controller.api().get_cluster({}, [=, &controller](const absl::StatusOr<v1::Cluster>& cluster) {
    if (!cluster.ok()) return respond([status = cluster.status()] { return refusal(status); });
    const control::Stats stats = controller.stats();
    if (strict || stats.hosts_safe_to_reboot == 0)
      return respond([stats] { return Response{.body = summary_json(stats)}; });
    controller.api().run_for({caller}, [=, &controller] { summarize(controller, caller, /*strict=*/true, respond); });
  });
}

void answer(control::Controller& controller, const control::Caller& caller, const std::string& path, Query query,
            const Respond& respond) {
  control::Api& api = controller.api();
  if (path == "/api/summary") {
    summarize(controller, caller, /*strict=*/false, respond);
  } else if (path == "/api/cells") {
    respond([] { return Response{.body = "[]"}; });
  } else if (path == "/api/cordoned") {
    api.list_hosts(cordoned_hosts_request(query["cordon"], query["token"]), reply_with<v1::ListHostsResponse>(respond));
  } else if (path == "/api/unrecorded") {
    v1::ListVmsRequest request;
    request.add_states(v1::Vm::UNRECORDED);
    api.list_vms(request, reply_with<v1::ListVmsResponse>(respond));
  } else if (path == "/api/down") {
    v1::ListVmsRequest request;
    request.mutable_page()->set_size(kRowsOfDownVms);
    request.set_only_down(true);
    api.list_vms(request, reply_with<v1::ListVmsResponse>(respond));
  } else if (path == "/api/drains") {
    api.list_drains(drains_request(query), reply_with<v1::ListDrainsResponse>(respond));
  } else if (path == "/api/drain") {
    api.get_drain(get_request(query), reply_with<v1::Drain>(respond));
  } else if (path == "/api/rollouts") {
    v1::Page page;
    page.set_token(query["token"]);
    api.list_rollouts(page, reply_with<v1::ListRolloutsResponse>(respond));
  } else if (path == "/api/rollout") {
    api.get_rollout(get_request(query), reply_with<v1::Rollout>(respond));
  } else if (path == "/api/migrations") {
    v1::ListMigrationsRequest request = migrations_request(query["drain"], query["state"]);
    request.mutable_page()->set_token(query["token"]);
    api.list_migrations(request, reply_with<v1::ListMigrationsResponse>(respond));
  } else if (path == "/api/migration") {
    api.get_migration(get_request(query), reply_with<v1::Migration>(respond));
  } else if (path == "/api/pauses") {
    api.list_last_to_end(query["drain"], kPauses, reply_with<v1::ListMigrationsResponse>(respond, pauses_json));
  } else {
    respond([] { return refusal(404, "there is no such data"); });
  }
}

Query parse_query(const std::string& text) {
  Query query;
  for (const absl::string_view pair : absl::StrSplit(text, '&')) query.insert(absl::StrSplit(pair, '='));
  return query;
}

}  // namespace

WebPage::WebPage(const std::string& address, security::Trust* trust, boost::asio::io_context& io,
                 control::Controller& controller)
    : server_({address, "the web page", "--web"}, trust,
              [&io, &controller](const Request& request, const Respond& respond) {
                if (auto response = file_or_refusal(request)) return respond([response] { return *response; });
                const std::pair<std::string, std::string> target = absl::StrSplit(request.target, '?');
                const control::Caller caller{request.caller};
                const auto call = [&controller, caller, path = target.first, query = parse_query(target.second),
                                   respond] { answer(controller, caller, path, query, respond); };
                boost::asio::post(io, [&controller, caller, call] {
                  controller.api().run_for({.caller = caller, .recency = {kMaxAge}}, call);
                });
              }) {}

}  // namespace baton::monitoring
