// baton-hollow: thousands of hosts in one process, for loading the control plane. workloads/README.md has more.
#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>

#include "base/log.h"
#include "security/authority.h"
#include "security/flags.h"
#include "security/grpc.h"
#include "settings/command_line.h"
#include "settings/flags.h"
#include "simulation/hollow/hollow_host.h"
#include "simulation/hollow/orders.h"

namespace baton::hollow {
namespace {

struct Settings {
  std::string name;
  std::string listen;
  std::vector<std::string> controllers;
  std::string hosts;
  std::string orders;
  std::string history;
  std::string test_points;
  std::string log_level = "info";
  security::Flags security;

  void add_to(CLI::App& app) {
    app.add_option("--name", name, "This process's name, for logs")->required();
    settings::add_listen_address(app, "--listen", listen, "IP:PORT, where other baton-hollow processes reach it")
        ->required();
    settings::add_addresses(app, "--controllers", controllers, "Any of the controllers")->required();
    app.add_option("--hosts", hosts, "A Share of baton/hollow.proto, as JSON")->check(CLI::ExistingFile)->required();
    security.add_to(app);
    app.add_option("--orders", orders, "Take faults on this Unix socket");
    app.add_option("--history", history, "Append events to this file, for a checker");
    app.add_option("--test-points", test_points, "Stop in the phases for which this directory holds a token");
    app.add_option("--log-level", log_level)->check(CLI::IsMember({"debug", "info", "warning", "error"}));
    app.footer("--certs names a host's directory. Each hollow host is issued its own by the authority beside it.");
    settings::add_standard_flags(app);
  }
};

Share read_share(const std::string& path) {
  std::ifstream file{path};
  const std::string text{std::istreambuf_iterator<char>{file}, {}};
  Share share;
  if (const auto status = google::protobuf::util::JsonStringToMessage(text, &share); !status.ok()) {
    throw std::runtime_error(fmt::format("{} is not a Share of baton/hollow.proto: {}", path, status.ToString()));
  }
  return share;
}

std::optional<security::Certificates> certificates_in(const std::filesystem::path& directory) {
  if (directory.empty()) return std::nullopt;
  return security::load_certificates(directory);
}

class Process {
 public:
  explicit Process(const Settings& settings)
      : history_(settings.history),
        trunks_(io_, settings.listen, certificates_in(settings.security.directory()),
                {.on_parcel = std::bind_front(&Process::on_parcel, this),
                 .on_broken = std::bind_front(&Process::on_trunk_broken, this)}),
        commons_{.io = io_,
                 .timeline = timeline_,
                 .trunks = trunks_,
                 .poller = poller_,
                 .history = history_,
                 .controllers = settings.controllers,
                 .test_points = settings.test_points,
                 .random = std::mt19937_64{uint64_t{std::random_device{}()} << 32 | std::random_device{}()}} {
    add_hosts(read_share(settings.hosts), settings.security.directory());
    if (!settings.orders.empty()) serve_orders(io_, settings.orders, std::bind_front(&Process::obey, this));
  }

  // Until the process is killed: like its VMs, it has nothing to save.
  void run() {
    start_hosts(hosts_.begin());
    watch_lag();
    log::info("serving", {{"hosts", hosts_.size()}, {"address", trunks_.address()}});
    io_.run();
  }

 private:
  using Hosts = std::unordered_map<std::string, HollowHost>;

  void add_hosts(const Share& share, const std::filesystem::path& certificates) {
    std::optional<security::Authority> authority;
    if (!certificates.empty()) {
      authority = security::Authority::open(canonical(certificates).parent_path(), security::Role::kHost);
    }
    for (const auto& [rack, mbit] : share.uplink_mbit()) uplinks_.try_emplace(rack, from_mbit(mbit));
    for (const Share::Host& plan : share.hosts()) {
      const std::string& name = plan.spec().name();
      auto credentials = authority
                             ? security::static_client_credentials(authority->issue({security::Role::kHost, name}))
                             : grpc::InsecureChannelCredentials();
      Cable& uplink = uplinks_.try_emplace(plan.spec().rack(), Rate{}).first->second;
      hosts_.try_emplace(name, commons_, plan, uplink, std::move(credentials));
    }
  }

  // A fleet is installed over weeks. Started all at once, its first handshakes would swamp the one machine that runs
  // it.
  void start_hosts(Hosts::iterator next) {
    constexpr Duration kBetweenStarts = 4ms;
    constexpr size_t kMostStarting = 16;
    constexpr Duration kLongestStart = 10s;
    if (next == hosts_.end()) return;
    std::erase_if(starting_, [&](const auto& each) {
      return each.first->attached() || lane_.now() > each.second + kLongestStart;
    });
    if (starting_.size() < kMostStarting) {
      HollowHost& host = next++->second;
      host.start();
      starting_.emplace_back(&host, lane_.now());
    }
    lane_.at(lane_.now() + kBetweenStarts, [this, next] { start_hosts(next); });
  }

  void on_parcel(Parcel parcel) {
    if (const auto host = hosts_.find(parcel.to()); host != hosts_.end()) host->second.on_parcel(std::move(parcel));
  }

  void on_trunk_broken(const std::string& address, const std::string& why) {
    log::warning("a trunk broke", {{"to", address}, {"why", why}});
    for (auto& [name, host] : hosts_) host.on_trunk_broken(address, why);
  }

  std::string obey(const Order& order) {
    if (order.action() == Order::COUNT_STORAGE_REQUESTS) return std::to_string(commons_.file_server.requests());
    if (order.action() == Order::SET_STORAGE) {
      commons_.file_server.set_speed(order.storage_delay_ms(), order.storage_requests_s());
      return "ok";
    }
    const auto host = hosts_.find(order.host());
    if (host == hosts_.end()) return "this process has no host named " + order.host();
    host->second.obey(order);
    return "ok";
  }

  // Otherwise an overloaded process would pass for a slow control plane.
  void watch_lag() {
    if (const Duration lag = timeline_.take_worst_lag(); lag > 100ms) {
      log::warning("hosts were kept waiting; give each process fewer", {{"lag_ms", to_ms(lag)}});
    }
    lane_.at(lane_.now() + 1s, [this] { watch_lag(); });
  }

  boost::asio::io_context io_{1};
  Timeline timeline_{io_};
  Timeline::Lane lane_{timeline_};
  host::GrpcPoller poller_;
  const History history_;
  Trunks trunks_;
  Commons commons_;
  std::map<std::string, Cable> uplinks_;
  Hosts hosts_;
  // Those that have yet to attach for the first time, and when they started.
  std::vector<std::pair<const HollowHost*, Time>> starting_;
};

}  // namespace
}  // namespace baton::hollow

int main(int argc, char** argv) try {
  using namespace baton;
  CLI::App app{"Runs many hollow hosts: real agents, each on its own connection, whose VMs have no bytes.",
               "baton-hollow"};
  hollow::Settings settings;
  settings.add_to(app);
  if (const auto status = baton::settings::parse_or_explain(app, argc, argv)) return *status;

  log::start("baton-hollow", settings.name, settings.log_level);
  std::signal(SIGPIPE, SIG_IGN);
  hollow::Process{settings}.run();
} catch (const std::exception& error) {
  fmt::print(stderr, "baton-hollow: {}\n", error.what());
  return 1;
}
