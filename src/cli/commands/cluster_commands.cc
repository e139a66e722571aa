// The commands about a cluster as a whole: up, down, certs, web and audit.
#include <absl/strings/str_join.h>
#include <fmt/chrono.h>
#include <fmt/core.h>

#include <iostream>
#include <iterator>
#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "cli/certificate_names.h"
#include "cli/commands/commands.h"
#include "cli/local/local_zone.h"
#include "cli/output/table.h"
#include "qemu/machine/probe.h"
#include "security/authority.h"
#include "security/pass.h"
#include "security/trust.h"

namespace baton::cli {
namespace {

// A cluster or a zone that has never worked leaves nothing running. Its logs stay.
std::vector<std::string> start_for_the_first_time(auto& cluster) {
  try {
    return cluster.start();
  } catch (const Error&) {
    cluster.stop();
    throw;
  }
}

std::string try_real_guests() try {
  return describe(qemu::probe(qemu::Accelerator::kBest));
} catch (const std::runtime_error& error) {
  throw Error(Exit::kFailed, fmt::format("this machine cannot run real guests: {}", error.what()));
}

std::string list_of(const std::vector<std::string>& started) {
  return started.empty() ? "nothing: it is all running" : absl::StrJoin(started, " ");
}

void up_zone(const Context& context, const ClusterShape& shape, bool exists, const std::string& real_guests) {
  LocalZone zone = exists ? LocalZone::open(context.flags.dir) : LocalZone::create(context.flags.dir, shape);
  const std::vector<std::string> started = exists ? zone.start() : start_for_the_first_time(zone);
  const std::string description = LocalZone::description_in(zone.dir());
  const std::string text = labelled({
      {"Started", list_of(started)},
      {"Directory", zone.dir()},
      {"Zone", description},
      {"Web page", "run 'baton web' for a link"},
      {"Real guests", real_guests},
  });
  const nlohmann::ordered_json json{{"started", started}, {"dir", zone.dir()}, {"zone", description},
                                    {"api", zone.api()},  {"web", zone.web()}, {"certs", zone.viewer_certs()}};
  context.print({text, json.dump()});
}

// With one --cell, `up` and `down` are for that cell alone.
const std::string& local_dir(Context& context) {
  const bool is_local_zone = context.flags.zone.empty() && LocalZone::exists(context.flags.dir);
  // That reads $BATON_CELL.
  if (is_local_zone) context.cells();
  if (context.flags.cells.empty()) return context.flags.dir;
  if (context.flags.cells.size() == 1) context.enter_cell();
  if (context.flags.cells.size() > 1 || !context.flags.controllers.empty())
    throw Error(Exit::kBadInput, "--cell must name one cell of a zone that 'baton up' has made");
  return context.flags.dir;
}

void up(Context& context, const ClusterShape& shape, bool shape_given) {
  const std::string& dir = local_dir(context);
  const Descriptor lock = LocalCluster::lock(dir);
  const bool exists = LocalCluster::exists(dir) || LocalZone::exists(dir);
  if (exists && shape_given) {
    throw Error(Exit::kRefused, fmt::format("{} already holds a cluster, whose shape is fixed. Run 'baton up' without "
                                            "these flags, or 'baton down' first, or use another --dir",
                                            dir));
  }
  const std::string real_guests = shape.images.empty() ? "" : try_real_guests();
  if (shape.cells > 1 || LocalZone::exists(dir)) return up_zone(context, shape, exists, real_guests);
  LocalCluster cluster = exists ? LocalCluster::open(dir) : LocalCluster::create(dir, shape);
  const std::vector<std::string> started = exists ? cluster.start() : start_for_the_first_time(cluster);

  const Access access = cluster.access();
  const std::string text = labelled({
      {"Started", list_of(started)},
      {"Directory", cluster.dir()},
      {"Controllers", absl::StrJoin(access.controllers, ",")},
      {"Web page", "run 'baton web' for a link"},
      {"Real guests", real_guests},
  });
  const nlohmann::ordered_json json{{"started", started},
                                    {"dir", cluster.dir()},
                                    {"controllers", access.controllers},
                                    {"certs", access.certs},
                                    {"web", cluster.web()}};
  context.print({text, json.dump()});
}

void add_up(CLI::App& app, Context& context) {
  CLI::App& command = add_command(app, "up", "Start a cluster on this machine, or whatever of it is not running",
                                  {"baton up", "baton up --dir /tmp/lab --hosts 6 --racks 2 --store-members 3"});
  auto& shape = on_run<ClusterShape>(command, [&](ClusterShape shape) {
    if (command.count("--hosts") == 0) shape.hosts *= shape.cells;
    if (command.count("--racks") == 0) shape.racks *= shape.cells;
    if (std::min(shape.hosts, shape.racks) < shape.cells)
      throw Error(Exit::kBadInput, "each cell needs a rack with a host; raise --hosts and --racks, or lower --cells");
    up(context, shape, !command.parse_order().empty());
  });
  const auto add_count = [&](const std::string& name, unsigned& count, const std::string& help, unsigned most) {
    command.add_option(name, count, help)->capture_default_str()->check(CLI::Range(1U, most).description(""));
  };
  add_count("--hosts", shape.hosts, "They are named host-0, host-1, ...", 200);
  add_count("--racks", shape.racks, "The hosts are dealt over rack-0, rack-1, ...", 200);
  add_count("--cells", shape.cells, "The racks are dealt over cell-0, cell-1, ... The other defaults are for each", 10);
  add_count("--slots", shape.slots, "How many VMs a host has room for", 10'000);
  add_count("--controller-count", shape.controllers, "How many controllers", 9);
  add_count("--store-members", shape.store_members, "How many etcd members", 5);
  add_size(
      command, "--memory", [&shape](Bytes memory) { shape.memory = memory; },
      "The memory that each host has for VMs; 0 is no limit. Default: this machine's");
  command.add_option("--models", shape.models, "The device models that each host has, and how many: a1=8,b2")
      ->capture_default_str();
  command.add_option("--device-slots", shape.device_slots, "How many devices a host has room for, of all models");
  command.add_option("--legacy-hosts", shape.legacy_hosts, "The last so many hosts speak only the legacy protocol");
  CLI::Option* images =
      command.add_option("--images", shape.images, "Run real guests, whose images are in this folder")
          ->type_name("DIR")
          ->check(CLI::Validator(CLI::ExistingDirectory).description(""));
  settings::add_list(command, "--bridge", shape.bridges, "The bridges that they may have NICs on",
                     settings::problem_with_name)
      ->needs(images);
}

void down(const Context& context, auto cluster, bool keep) {
  const size_t ended = cluster.stop();
  if (!keep) cluster.remove();
  context.print({fmt::format("Stopped every process ({}), and {} {}.\n", ended, keep ? "kept" : "deleted",
                             printable(cluster.dir())),
                 nlohmann::json{{"stopped", ended}, {"kept", keep}}.dump()});
}

void add_down(CLI::App& app, Context& context) {
  CLI::App& command = add_command(app, "down", "Stop the cluster on this machine, VMs included, and delete it",
                                  {"baton down", "baton down --keep && baton up"});
  auto& keep = on_run<bool>(command, [&](bool keep) {
    const std::string& dir = local_dir(context);
    if (!keep && !context.flags.cells.empty())
      throw Error(Exit::kBadInput, "a cell is deleted only with its zone; add --keep, or leave out --cell");
    const Descriptor lock = std::filesystem::exists(dir) ? LocalCluster::lock(dir) : Descriptor{};
    if (LocalZone::exists(dir)) return down(context, LocalZone::open(dir), keep);
    down(context, LocalCluster::open_to_stop(dir), keep);
  });
  command.add_flag("--keep", keep, "Keep its data and logs, so that 'baton up' resumes it");
}

struct CertsArguments {
  std::string dir;
  std::string role;
  std::vector<std::string> names;
  int64_t days = security::kDefaultLifetime.count();
};

void warn_if_cut_short(const std::filesystem::path& issued, std::chrono::days asked_for) {
  const auto end = security::file_expiry(issued / security::kCertificateFile);
  if (!end || end != security::file_expiry(issued / security::kAuthorityFile)) return;
  fmt::print(stderr,
             "baton: the authority expires on {:%F %T} UTC, within the {} days that were asked for, so these "
             "certificates end then too. See \"Replacing an authority\" in the runbook\n",
             fmt::gmtime(std::chrono::system_clock::to_time_t(*end)), asked_for.count());
}

void certs(const Context& context, const CertsArguments& arguments) {
  std::vector<std::string> lists = arguments.names;
  if (lists.empty() || lists == std::vector<std::string>{"-"}) lists = {{std::istreambuf_iterator<char>(std::cin), {}}};
  const std::vector<std::string> names = certificate_names(lists);
  const security::Role role = security::parse_role(arguments.role).value();
  security::issue_certificates(arguments.dir, role, names, std::chrono::days{arguments.days});
  std::vector<std::string> issued(names.size());
  for (size_t i = 0; i < names.size(); ++i) issued[i] = security::directory_of(arguments.dir, {role, names[i]});
  warn_if_cut_short(issued[0], std::chrono::days{arguments.days});
  context.print({absl::StrJoin(issued, "\n") + "\n", nlohmann::json(issued).dump()});
}

void add_certs(CLI::App& app, Context& context) {
  CLI::App& command = add_command(
      app, "certs", "Issue or replace certificates, making the authorities if need be",
      {"baton certs --dir pki --role operator alice bob", "baton certs --dir pki --role host < host-names.txt"});
  auto& arguments = on_run<CertsArguments>(command, [&](const CertsArguments& given) { certs(context, given); });
  command.add_option("--dir", arguments.dir, "Holds the authorities. Each certificate goes to DIR/ROLE-NAME")
      ->type_name("DIR")
      ->required();
  command.add_option("--role", arguments.role, "What the holder may do")
      ->type_name("ROLE")
      ->required()
      ->check(CLI::IsMember({"viewer", "operator", "host", "controller", "store", "store-client"}));
  command.add_option("--days", arguments.days, "How long it is valid")
      ->capture_default_str()
      ->check(CLI::Range(1, 3650));
  command.add_option("NAME", arguments.names, "Without any, they are read from standard input, one a line")
      ->type_name("");
}

struct WebArguments {
  std::string address;
  int hours = 12;
};

void web(Context& context, WebArguments arguments) {
  Context::Flags& flags = context.flags;
  if (context.spans_cells()) {
    if (!flags.zone.empty() && (arguments.address.empty() || (flags.certs.empty() && !flags.insecure)))
      throw Error(Exit::kBadInput, "with --zone, give --at with baton-zone's --web address, and --certs");
    if (arguments.address.empty()) arguments.address = LocalZone::open(flags.dir).web();
    if (flags.certs.empty() && !flags.insecure) flags.certs = LocalZone::open(flags.dir).viewer_certs();
  } else {
    context.enter_cell();
  }
  const auto local = [&] {
    if (flags.controllers.empty()) return LocalCluster::open(flags.dir);
    throw Error(Exit::kBadInput, "with --controllers, give --at with the address of the web page, and --certs");
  };
  std::string link =
      (flags.insecure ? "http://" : "https://") + (arguments.address.empty() ? local().web() : arguments.address) + "/";
  if (!flags.insecure) {
    const auto holder = security::load_certificates(flags.certs.empty() ? local().access().certs : flags.certs);
    link += "#pass=" + security::make_pass(holder, std::chrono::system_clock::now() + arguments.hours * 1h);
  }
  context.print({link + "\n", nlohmann::json{{"link", link}}.dump()});
}

void add_web(CLI::App& app, Context& context) {
  CLI::App& command = add_command(app, "web", "Print a link to the web page. Whoever has it can look, but not act",
                                  {"xdg-open $(baton web)", "baton web --certs pki/viewer-bob --at localhost:7443"});
  auto& arguments = on_run<WebArguments>(command, [&](const WebArguments& given) { web(context, given); });
  command.add_option("--at", arguments.address, "A controller's --web address. Default: this machine's cluster")
      ->type_name("HOST:PORT");
  command.add_option("--hours", arguments.hours, "How long the link works")
      ->capture_default_str()
      ->check(CLI::Range(1, static_cast<int>(security::kLongestPass / 1h)));
}

void add_audit(CLI::App& app, Context& context) {
  CLI::App& command = add_command(app, "audit", "Show who asked for what, newest first", {"baton audit --limit 10"});
  auto& limit = on_run<size_t>(command, [&](size_t limit) {
    context.show_list([&](Client& client) { return client.list_audit(limit); }, limit);
  });
  add_limit(command, limit)->default_val(100);
}

}  // namespace

void add_cluster_commands(CLI::App& app, Context& context) {
  add_up(app, context);
  add_down(app, context);
  add_certs(app, context);
  add_web(app, context);
  add_audit(app, context);
}

}  // namespace baton::cli
