// baton vm import.
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/commands/policy_flags.h"
#include "cli/commands/real_guests/import_storage.h"
#include "cli/libvirt/files.h"
#include "cli/local/real_guest_flags.h"
#include "cli/refusal.h"
#include "hypervisor/backends.h"
#include "qemu/settings/changes.h"
#include "qemu/settings/images.h"
#include "qemu/settings/nics.h"
#include "qemu/settings/settings.h"

namespace baton::cli {
namespace {

using libvirt::Domain;
using libvirt::Files;
using libvirt::Finding;

struct ImportArguments {
  std::string file;
  std::string images;
  libvirt::Choices choices;
  // Its spec has only what the flags say.
  v1::CreateVmRequest request;
  bool accepts_losses = false;
  bool dry_run = false;
  bool no_wait = false;
};

std::string text_of(const std::string& name) {
  constexpr size_t kLargest = 4 << 20;
  std::ifstream file(name == "-" ? "/dev/stdin" : name, std::ios::binary);
  std::string text(kLargest, '\0');
  file.read(text.data(), kLargest);
  if (!file.eof())
    throw Error(Exit::kBadInput, fmt::format("cannot read {}, or it is too large for a domain's XML", name));
  text.resize(file.gcount());
  return text;
}

std::vector<v1::Host> hosts_of_real_guests(Context& context) {
  std::vector<v1::Host> hosts = context.client().list(v1::ListHostsRequest{}, SIZE_MAX);
  std::erase_if(hosts,
                [](const v1::Host& host) { return !hypervisor::has_backend(host.spec(), hypervisor::kQemuBackend); });
  return hosts;
}

// Those that mean the same are listed together.
std::string in_words(const char* heading, const std::vector<Finding>& findings) {
  std::string text = findings.empty() ? "" : fmt::format("{}:\n", heading);
  std::set<std::string> listed;
  for (const Finding& first : findings) {
    if (!listed.insert(first.meaning).second) continue;
    text += fmt::format("  {}\n", first.meaning);
    for (const Finding& each : findings) {
      if (each.meaning == first.meaning) text += fmt::format("      line {}: {}\n", each.part.line, each.part.what);
    }
  }
  return text;
}

nlohmann::json in_json(const std::vector<Finding>& findings) {
  auto list = nlohmann::json::array();
  for (const auto& [part, meaning] : findings)
    list.push_back({{"line", part.line}, {"what", part.what}, {"meaning", meaning}});
  return list;
}

View view_of(const Domain& domain, const std::vector<Files::Step>& steps) {
  std::string text =
      in_words("Cannot be carried over", domain.losses) + in_words("Cannot be imported", domain.obstacles);
  nlohmann::json json{{"name", domain.name},
                      {"spec", nlohmann::json::parse(to_json(domain.spec))},
                      {"losses", in_json(domain.losses)},
                      {"obstacles", in_json(domain.obstacles)},
                      {"files", nlohmann::json::array()}};
  if (!steps.empty()) text += "Files:\n";
  for (const Files::Step& step : steps) {
    const bool is_copied = step.how == Files::Step::How::kCopy;
    text += fmt::format("  {} is {} {}\n", step.from.string(), is_copied ? "copied to" : "in the folder as", step.name);
    json["files"].push_back({{"from", step.from}, {"image", step.name}, {"copied", is_copied}});
  }
  return {text, json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

// The hosts that may get the VM.
std::vector<v1::Host> candidates(Context& context, const std::string& chosen, const ImportStorage& storage) {
  if (chosen.empty()) return storage.hosts;
  const v1::Host host = context.client().get(&Stub::GetHost, chosen);
  if (std::ranges::any_of(storage.hosts, [&](const v1::Host& each) { return each.spec().name() == chosen; }))
    return {host};
  throw Error(Exit::kRefused, fmt::format("host {} runs no real guests from the storage that has {}; choose another",
                                          chosen, storage.images.string()));
}

// The controller would refuse these too, but only once the files had been copied.
void check_spec(const v1::VmSpec& spec, const std::vector<v1::Host>& hosts) {
  if (const std::string problem = qemu::problem_with(spec); !problem.empty()) throw Error(Exit::kBadInput, problem);
  std::set<std::string> lacking = qemu::features_needed_by(spec);
  for (const v1::Host& host : hosts) {
    for (const std::string& feature : host.spec().features()) lacking.erase(feature);
  }
  if (!lacking.empty()) {
    throw Error(Exit::kRefused, fmt::format("no host offers [{}]; see 'baton host show', and give --cpu or --network",
                                            fmt::join(lacking, ", ")));
  }
}

std::optional<v1::Vm> vm_named(Context& context, const std::string& name) try {
  return context.client().get(&Stub::GetVm, name);
} catch (const Error& error) {
  if (error.exit() != Exit::kNotFound) throw;
  return std::nullopt;
}

Domain domain_of(const CLI::App& command, const ImportArguments& arguments, const std::vector<v1::Host>& hosts) {
  libvirt::Xml xml(arguments.file, text_of(arguments.file));
  libvirt::Choices choices = arguments.choices;
  choices.hosts_have_vhost = !hosts.empty() && std::ranges::all_of(hosts, [](const v1::Host& host) {
    return std::ranges::count(host.spec().features(), qemu::kNicVhost) > 0;
  });
  choices.a_host_emulates = std::ranges::any_of(hosts, [&chosen = arguments.request.host()](const v1::Host& host) {
    return (chosen.empty() || chosen == host.spec().name()) &&
           std::ranges::count(host.spec().features(), qemu::kEmulation) > 0;
  });
  Domain domain = libvirt::read_domain(xml, choices);
  domain.spec = qemu::with_changes(domain.spec, arguments.request.spec(), fields_given_to(command));
  if (!arguments.request.name().empty()) domain.name = arguments.request.name();
  if (is_valid_name(domain.name)) return domain;
  throw Error(Exit::kBadInput, "a VM's name has up to 63 letters, digits, '-', '_' and '.'; give one with --name");
}

// Tells this domain's files from another's of the same names. One in the folder changes once the guest runs.
std::string originals_of(const Domain& domain, const ImportStorage& storage) {
  const std::string folder = std::filesystem::canonical(storage.images) / "";
  std::string text;
  for (const qemu::NamedImage& image : qemu::images_of(domain.spec.qemu())) {
    std::error_code ignored;
    const bool is_inside = std::filesystem::weakly_canonical(image.name, ignored).native().starts_with(folder);
    struct stat file {};
    if (!is_inside) std::ignore = ::stat(image.name.c_str(), &file);
    text += fmt::format("{} {} {} {}.{}\n", image.name, file.st_ino, file.st_size, file.st_mtim.tv_sec,
                        file.st_mtim.tv_nsec);
  }
  return text;
}

v1::CreateVmRequest request_for(const Domain& domain, const std::string& originals, const ImportStorage& storage,
                                const ImportArguments& arguments) {
  v1::CreateVmRequest request = arguments.request;
  // A controller only compares this field, in place of the host, to tell a repeat from another use of its key.
  request.set_host_group(request.host() + "\n" + originals);
  request.set_name(domain.name);
  request.set_storage(storage.id);
  *request.mutable_spec() = domain.spec;
  qemu::mark_machine_type(*request.mutable_spec()->mutable_qemu());
  return request;
}

// Files stay unless this request can never make a VM.
void create(Context& context, const v1::CreateVmRequest& request, Files& files) {
  try {
    files.bring_in();
  } catch (const std::exception&) {
    files.undo();
    throw;
  }
  try {
    context.client().call(&Stub::CreateVm, request);
  } catch (const Refusal& refusal) {
    if (refusal.exit() != Exit::kFailed) files.undo();
    throw;
  }
}

void show_imported(Context& context, const v1::CreateVmRequest& request, const ImportArguments& arguments) {
  context.say("Keep libvirt from starting the domain again: `virsh undefine --keep-nvram DOMAIN`.\n");
  show_created(context, {request}, arguments.no_wait);
}

// The VM's files are its own by now, and are not looked at. Only a repeat of the call that made it succeeds.
void repeat(Context& context, v1::CreateVmRequest request, const v1::Vm& vm, const ImportArguments& arguments) {
  if (context.flags.idempotency_key.empty() || arguments.dry_run)
    throw Error(Exit::kRefused, fmt::format("there is already a VM named {}; choose another with --name", vm.name()));
  libvirt::take_image_names(*request.mutable_spec()->mutable_qemu(), vm.spec().qemu());
  // It had no bases until now.
  qemu::mark_machine_type(*request.mutable_spec()->mutable_qemu());
  request.set_idempotency_key(context.flags.idempotency_key);
  // So that it makes nothing, should that VM be deleted meanwhile.
  request.set_etag("none");
  context.client().call(&Stub::CreateVm, request);
  show_imported(context, request, arguments);
}

void import(Context& context, const CLI::App& command, const ImportArguments& arguments) {
  const std::vector<v1::Host> hosts = hosts_of_real_guests(context);
  Domain domain = domain_of(command, arguments, hosts);
  if (!domain.obstacles.empty()) {
    context.print(view_of(domain, {}));
    throw Error(Exit::kRefused, fmt::format("{} cannot be imported as it is", domain.name));
  }
  const ImportStorage storage = ImportStorage::find(context, arguments.images, hosts);
  const std::string originals = originals_of(domain, storage);
  if (const std::optional<v1::Vm> vm = vm_named(context, domain.name))
    return repeat(context, request_for(domain, originals, storage, arguments), *vm, arguments);
  Files files(storage.images, domain, [&](const auto& file) { return storage.vm_that_has(context.client(), file); });
  check_spec(domain.spec, candidates(context, arguments.request.host(), storage));
  v1::CreateVmRequest request = request_for(domain, originals, storage, arguments);
  require_unused_in_other_cells(context, {request});
  const bool is_accepted = domain.losses.empty() || arguments.accepts_losses;
  const View plan = view_of(domain, files.steps());
  arguments.dry_run || !is_accepted ? context.print(plan) : context.say(plan.text);
  if (!is_accepted) {
    throw Error(Exit::kRefused,
                fmt::format("nothing was done. To import {} without what is listed, add --accept-losses", domain.name));
  }
  if (arguments.dry_run) return;
  request = context.dated(request);
  create(context, request, files);
  show_imported(context, request, arguments);
}

void add_networks(libvirt::Choices& choices, const std::vector<std::string>& values) {
  for (const std::string& value : values) {
    const auto [key, nic] = std::pair<std::string, std::string>(absl::StrSplit(value, absl::MaxSplits('=', 1)));
    if (key.empty() || nic.empty() || !choices.networks.emplace(key, parse_nic("--network", nic)).second)
      throw CLI::ValidationError("--network", "give OLD=BRIDGE, once for each OLD");
  }
}

}  // namespace

void add_vm_import_command(CLI::App& vm, Context& context) {
  CLI::App& command = add_command(vm, "import", "Create a VM from a libvirt domain that is shut down, and start it",
                                  {"baton vm import db.xml --images /mnt/baton/images --dry-run",
                                   "baton vm import db.xml --network default=br0,vlan=10 --accept-losses"});
  auto& arguments =
      on_run<ImportArguments>(command, [&](const ImportArguments& given) { import(context, command, given); });
  add_text(command, "FILE", &arguments.file, "What `virsh dumpxml` printed, or - to read it")->required();
  command
      .add_option("--images", arguments.images, "The folder of images on the hosts' storage, as this machine has it")
      ->type_name("DIR");
  command
      .add_option_function<std::vector<std::string>>(
          "--network", [&](const auto& values) { add_networks(arguments.choices, values); },
          "Put the NICs that have this MAC, network or bridge on another, as for --nic")
      ->type_name("OLD=BRIDGE[,OPTIONS]")
      ->allow_extra_args(false);
  command.add_flag("--accept-losses", arguments.accepts_losses, "Go on without what cannot be carried over");
  command.add_flag("--dry-run", arguments.dry_run, "Check the domain and its files, and change nothing");
  add_text(command, "--name", arguments.request.mutable_name(), "Instead of the domain's");
  add_text(command, "--on", arguments.request.mutable_host(), "A host (default: any)");
  command.add_flag("--no-wait", arguments.no_wait, "Return as soon as it is accepted");
  add_flags_to_change_a_guest(command, *arguments.request.mutable_spec());
  // The files and the NICs are the domain's.
  for (const char* flag : {"--disk", "--nic", "--kernel", "--initrd", "--uefi"})
    command.remove_option(command.get_option_no_throw(flag));
  add_policy_flags(command, *arguments.request.mutable_policy());
}

}  // namespace baton::cli
