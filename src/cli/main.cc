// baton: the operator's command line.
#include <fmt/core.h>
#include <google/protobuf/stubs/common.h>
#include <grpc/support/log.h>

#include <set>

#include "base/log.h"
#include "cli/commands/backend_flags.h"
#include "cli/commands/commands.h"
#include "cli/lost_tokens.h"
#include "cli/output/table.h"
#include "cli/watchdog.h"
#include "settings/command_line.h"

#ifdef BATON_SIMULATION
#include "simulation/settings/behaviour_flags.h"
#endif

namespace baton::cli {
namespace {

constexpr auto kFooter = R"(Examples:
  baton up                                    start a cluster on this machine
  baton vm create web --count 4 --on host-0   put four VMs on one host
  baton drain host-0                          move them all, showing progress
  baton down

Exit status:
  0  done                                     4  refused as things stand
  1  it failed, or a host is not safe         5  no answer: the outcome is unknown
  2  bad input                                6  your certificate does not allow it
  3  not found                                7  the answer lacks a cell of the zone)";

// Help without CLI11's notes on which flags need or exclude which; the errors say so where it matters.
class PlainHelp : public CLI::Formatter {
 public:
  PlainHelp() {
    column_width(28);
    label("SUBCOMMAND", "COMMAND");
  }

  std::string make_option_opts(const CLI::Option* option) const override {
    const bool has_value = option->get_type_size() != 0 && !option->get_type_name().empty();
    return has_value ? " " + option->get_type_name() : "";
  }

  std::string make_option_desc(const CLI::Option* option) const override {
    std::string text = option->get_description();
    if (!option->get_default_str().empty()) text += " (default " + option->get_default_str() + ")";
    if (!option->get_envname().empty()) text += " [$" + option->get_envname() + "]";
    return text;
  }
};

void add_global_flags(CLI::App& app, Context::Flags& flags) {
  app.add_flag("--json", flags.json, "Print JSON, one value a line");
  app.add_flag("-w,--watch", flags.watch, "Print a list or a resource again whenever it changes");
  app.add_option("--dir", flags.dir, "The directory of a local cluster (default ~/.local/state/baton)")
      ->type_name("DIR")
      ->check(not_empty())
      ->envname("BATON_DIR");
  settings::add_addresses(app, "--controllers", flags.controllers,
                          "Use these controllers, in turn, instead of a local cluster")
      ->allow_extra_args(false)
      ->envname("BATON_CONTROLLERS");
  app.add_option("--zone", flags.zone, "Instead, use all the cells that this file describes")
      ->type_name("FILE")
      ->check(not_empty())
      ->envname("BATON_ZONE");
  settings::add_list(app, "--cell", flags.cells, "Only these cells of the zone [$BATON_CELL]",
                     settings::problem_with_name)
      ->type_name("NAME")
      ->allow_extra_args(false);
  CLI::Option* certs = app.add_option("--certs", flags.certs, "The directory of your certificate")
                           ->type_name("DIR")
                           ->envname("BATON_CERTS");
  // Off by default. It gains nothing but a way to controllers that run with --insecure; see security/flags.h, which
  // names the journal entry.
  app.add_flag("--insecure", flags.insecure, "Use no TLS")->excludes(certs);
  add_duration(
      app, "--timeout", [&](Duration timeout) { flags.longest_wait = flags.timeout = timeout; },
      "How long to try for an answer (default 15s), and then to wait for the result");
  app.add_option("--idempotency-key", flags.idempotency_key, "A change repeated with the same key is made only once")
      ->type_name("KEY")
      ->check(not_empty());
  app.add_option("--etag", flags.etags, "As it was shown to you. A change is refused if that is out of date")
      ->type_name("ETAG")
      ->allow_extra_args(false);
  app.add_option("--token-file", flags.token_file, "With --max-age, see all that commands with this file did or saw")
      ->type_name("FILE")
      ->check(not_empty())
      ->envname("BATON_TOKEN_FILE");
}

// Only to the commands that do nothing but look. The others act on what they read.
void add_max_age(CLI::App& parent, Context::Flags& flags) {
  static const std::set<std::string> kLooks = {"audit", "explain", "hosts", "list", "show"};
  for (CLI::App* command : parent.get_subcommands({})) {
    add_max_age(*command, flags);
    if (!kLooks.contains(command->get_name())) continue;
    add_duration(
        *command, "--max-age", [&](Duration age) { flags.max_age = age; },
        "Take an answer that is up to this old, such as 3s, rather than wait for the store");
  }
}

Exit complain(Exit exit, const std::string& message) {
  fmt::print(stderr, "baton: {}\n", printable(message));
  return exit;
}

// The words that lead to the innermost command that was named, and that command.
std::pair<std::string, const CLI::App*> innermost(const CLI::App& app) {
  std::string words = app.get_name();
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    words += " " + command->get_name();
  }
  return {words, command};
}

Exit run(int argc, char** argv) {
  // A controller could not parse a request that held such text.
  const auto is_text = [](const char* word) { return google::protobuf::internal::IsStructurallyValidUTF8(word); };
  if (!std::all_of(argv + 1, argv + argc, is_text)) return complain(Exit::kBadInput, "every argument must be UTF-8");
  log::start("baton", "", "error");
  Context context;
#ifdef BATON_SIMULATION
  sim::BehaviourFlags behaviours;
#else
  BackendFlags behaviours;
#endif
  CLI::App app("Baton moves running VMs, and their devices, from host to host.", "baton");
  app.footer(kFooter)->fallthrough()->require_subcommand(1);
  app.formatter(std::make_shared<PlainHelp>())->group("Commands");
  add_global_flags(app, context.flags);
  add_cluster_commands(app, context);
  add_zone_commands(app, context);
  add_record_commands(app, context);
  add_host_commands(app, context);
  add_rack_commands(app, context);
  add_fencing_commands(app, context);
  add_vm_commands(app, context, behaviours);
  add_drain_commands(app, context);
  add_rollout_commands(app, context);
  add_migration_commands(app, context);
  add_events_command(app, context);
  add_revocation_commands(app, context);
  add_storage_commands(app, context);
  add_completion_command(app, context);
  add_max_age(app, context.flags);
  settings::add_standard_flags(app);
  context.subjects = [&app] { return subjects_of(*innermost(app).second); };

  try {
    settings::parse_command_line(app, argc, argv);
    return context.exit;
  } catch (const CLI::Success& help) {
    app.exit(help);
    return Exit::kOk;
  } catch (const CLI::ParseError& error) {
    const auto [words, command] = innermost(app);
    const std::vector<std::string> unknown = app.remaining(true);
    if (unknown.empty() && command->get_require_subcommand_min() > 0 && error.get_name() == "RequiredError") {
      fmt::print(stderr, "{}", app.help());
      return Exit::kBadInput;
    }
    const std::string problem = unknown.empty() ? error.what() : "'" + unknown.front() + "' is not expected here";
    return complain(Exit::kBadInput, fmt::format("{}; see '{} --help'", problem, words));
  } catch (const Error& error) {
    const std::string advice = error.exit() == Exit::kUnreachable ? context.advice_on_repeating() : "";
    complain(error.exit(), error.what() + advice);
    forget_lost_token_told_in(error.what());
    return error.exit();
  }
}

}  // namespace
}  // namespace baton::cli

int main(int argc, char** argv) {
  using namespace baton::cli;
  if (argc > 1 && argv[0] == kWatchdogName) return run_watchdog(argv + 1);
  // gRPC would log each failed try; the error that ends the command says it once.
  if (std::getenv("GRPC_VERBOSITY") == nullptr) gpr_set_log_function([](gpr_log_func_args*) {});
  try {
    return static_cast<int>(run(argc, argv));
  } catch (const std::exception& error) {
    return static_cast<int>(complain(Exit::kFailed, error.what()));
  }
}
