// baton-zone: one API for lists, and one web page, over the cells of a zone. It only reads, and keeps no state.
#include <fmt/core.h>
#include <grpcpp/server_builder.h>

#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/log.h"
#include "control/revocations/names.h"
#include "security/flags.h"
#include "security/grpc.h"
#include "service/service.h"
#include "settings/command_line.h"
#include "settings/flags.h"
#include "zone/list_service.h"
#include "zone/page.h"

namespace baton::zone {
namespace {

// Each call has a thread, and one more for each cell. Those beyond this are refused.
constexpr int kMostCallsAtOnce = 64;

struct Flags {
  std::string zone;
  std::string listen;
  std::string web;
  std::vector<std::string> revoked;
  security::Flags security;

  void add_to(CLI::App& app) {
    app.add_option("--zone", zone, "The zone's description, with a viewer's certificate for each cell")
        ->type_name("FILE")
        ->required();
    settings::add_listen_address(app, "--listen", listen, "Where to serve the API")->required();
    settings::add_listen_address(app, "--web", web, "Where to serve the web page");
    settings::add_list(app, "--revoked", revoked, "Refuse these callers: ROLE:NAME, or ROLE:NAME:SERIAL",
                       control::problem_with_revocation);
    security.add_to(app);
    settings::add_standard_flags(app);
  }
};

std::unique_ptr<grpc::Server> serve(const Flags& flags, ListService& lists) {
  grpc::ServerBuilder builder;
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  // A caller's certificate is verified only at its handshake.
  builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_AGE_MS,
                             static_cast<int>(to_ms(security::Trust::kLongestUnchecked) / 2));
  builder.SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(kMostCallsAtOnce));
  builder.AddListeningPort(flags.listen, security::server_credentials(flags.security.directory()));
  builder.RegisterService(&lists);
  std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (!server) throw std::runtime_error(fmt::format("cannot listen on {}; give --listen a free IP:PORT", flags.listen));
  return server;
}

void keep_refreshing(security::Trust& trust, boost::asio::steady_timer& timer) {
  trust.refresh();
  timer.expires_after(1s);
  timer.async_wait([&](const boost::system::error_code&) { keep_refreshing(trust, timer); });
}

[[noreturn]] void run(const Flags& flags) {
  const cli::Cells cells = cli::read_zone(flags.zone);
  std::unique_ptr<security::Trust> trust;
  if (!flags.security.directory().empty()) {
    trust = std::make_unique<security::Trust>(flags.security.directory());
    trust->set_revoked({flags.revoked.begin(), flags.revoked.end()});
  }
  for (const auto& [name, cell] : cells) {
    if (trust && cell.access.certs.empty()) throw std::runtime_error(fmt::format("cell {} has no 'certs'", name));
  }
  boost::asio::io_context io;
  ListService lists(cells, trust.get());
  const std::unique_ptr<grpc::Server> server = serve(flags, lists);
  std::optional<Page> page;
  if (!flags.web.empty()) page.emplace(flags.web, trust.get(), io, cells);
  boost::asio::steady_timer timer(io);
  if (trust) keep_refreshing(*trust, timer);

  boost::asio::signal_set signals(io, SIGINT, SIGTERM);
  signals.async_wait([&](const boost::system::error_code&, int) { io.stop(); });
  log::info("serving", {{"address", flags.listen}});
  service::announce_ready();
  io.run();
  log::info("stopping");
  log::flush();
  std::_Exit(0);
}

}  // namespace
}  // namespace baton::zone

int main(int argc, char** argv) try {
  baton::service::survive_hangups();
  CLI::App app{"Serves the lists and the web page of a whole zone.", "baton-zone"};
  baton::zone::Flags flags;
  flags.add_to(app);
  if (const auto status = baton::settings::parse_or_explain(app, argc, argv)) return *status;
  baton::log::start("baton-zone", "", "info");
  baton::security::log_for_libraries();
  baton::zone::run(flags);
} catch (const std::exception& error) {
  baton::log::error("cannot start", {{"error", error.what()}});
  baton::log::flush();
  return 1;
}
