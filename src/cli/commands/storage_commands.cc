// The commands about the guests' storage: create, accept and check. They use a folder, and no controller.
#include <fmt/core.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/system_error.h"
#include "cli/commands/commands.h"
#include "cli/output/table.h"
#include "storage/folder/folder.h"
#include "storage/folder/mount_check.h"
#include "storage/folder/shared_files.h"
#include "storage/storage_mark.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

void require_folder(const std::string& folder) {
  if (std::error_code error; fs::status(folder, error).type() == fs::file_type::not_found) {
    throw Error(Exit::kNotFound, fmt::format("there is no folder {}; mount the guests' storage there", folder));
  }
}

void require_id(const std::string& id) {
  if (is_valid_name(id)) return;
  throw Error(Exit::kBadInput, fmt::format("'{}' is not an id: use up to 63 letters, digits, '-', '_' and '.'", id));
}

struct CreateArguments {
  std::string folder;
  ClusterId cluster;
  std::string replaces;
};

void create(const Context& context, const CreateArguments& arguments) {
  const std::string& id = arguments.cluster.value;
  require_id(id);
  if (!arguments.replaces.empty()) require_id(arguments.replaces);
  require_folder(arguments.folder);
  storage::Folder(arguments.folder).assign_to(arguments.cluster, arguments.replaces);
  context.print({fmt::format("{} is the storage of cluster {}.\n", printable(arguments.folder), id),
                 nlohmann::ordered_json{{"folder", arguments.folder}, {"cluster_id", id}}.dump()});
}

struct AcceptArguments {
  std::string folder;
  uint64_t mark = 0;
};

void accept(const Context& context, const AcceptArguments& arguments) {
  require_folder(arguments.folder);
  if (storage::Folder(arguments.folder).storage_id().empty())
    throw Error(Exit::kNotFound, arguments.folder + " holds no storage's id; give the agents' --storage-dir");
  const fs::path images = (fs::path(arguments.folder) / storage::kMarkFile).parent_path();
  storage::Folder(images).extend(storage::kAcceptedName, arguments.mark);
  // A copy of the folder gives that file another inode, so this one tells where the acceptance was given.
  struct stat accepted = {};
  if (::stat((images / storage::kAcceptedName).c_str(), &accepted) != 0)
    throw_system_error("cannot examine " + (images / storage::kAcceptedName).string());
  storage::Folder(images).extend(fmt::format("{}-{}", storage::kAcceptedName, accepted.st_ino), arguments.mark);
  const uint64_t mark = storage::Folder(images).extend(storage::kMarkName, arguments.mark);
  context.print({fmt::format("The mark of {} is {}.\n", printable(arguments.folder), mark),
                 nlohmann::ordered_json{{"folder", arguments.folder}, {"mark", mark}}.dump()});
}

struct CheckArguments {
  std::string folder;
  std::string code;
  Duration wait = 2min;
};

// Returns the check's own folder.
fs::path begin_check(const CheckArguments& arguments) {
  const std::string code = fmt::format("{:08x}", std::random_device{}());
  fs::path folder = fs::path(arguments.folder) / (".check-" + code);
  fs::create_directory(folder);
  fs::permissions(folder, fs::status(arguments.folder).permissions());
  fmt::print(stderr, "Within {}, run this on another host:\n  baton storage check {} --join {}\n",
             to_string(arguments.wait), printable(arguments.folder), code);
  return folder;
}

fs::path join_check(const CheckArguments& arguments) {
  fs::path folder = fs::path(arguments.folder) / (".check-" + arguments.code);
  storage::forget_absent_names_beside(folder);
  if (is_valid_name(arguments.code) && fs::exists(folder)) return folder;
  throw Error(Exit::kNotFound, fmt::format("{} holds no check {}. If that check is still waiting on the other host, "
                                           "the two hosts do not share this folder",
                                           arguments.folder, arguments.code));
}

std::string verdict(const storage::MountFindings& found) {
  if (found.created_twice > 0) return "Not safe: both hosts can create one name, so a VM could run twice.";
  if (found.is_sound()) return "These two mounts do what Baton needs.";
  if (!found.refusal.empty()) return "Not safe: " + printable(found.refusal) + ".";
  if (found.hidden_locks > 0) {
    return "Not safe: one host does not see the other's locks, so two QEMUs could write one disk. Mount the folder as "
           "install.md says.";
  }
  return "A mount answers from a cache, which can keep a VM from starting. Turn the caches off, as install.md says.";
}

void check(Context& context, const CheckArguments& arguments) {
  require_folder(arguments.folder);
  const std::optional<storage::MountFindings> found =
      arguments.code.empty() ? check_mount(begin_check(arguments), storage::CheckSide::kFirst, arguments.wait)
                             : check_mount(join_check(arguments), storage::CheckSide::kSecond, arguments.wait);
  if (!found) {
    throw Error(Exit::kFailed, fmt::format("nothing was seen of the other host for {}. If it ran the check, the folder "
                                           "is not shared, or a mount caches the absence of a file",
                                           to_string(arguments.wait)));
  }
  if (found->is_one_mount) {
    throw Error(Exit::kRefused, "both halves of the check used one mount, which shows nothing; run them on two hosts");
  }
  const std::string text = labelled({
      {"Files raced for", std::to_string(found->races)},
      {"Created twice", std::to_string(found->created_twice)},
      {"Wrongly said to be absent", std::to_string(found->stale_names)},
      {"Read with old contents", std::to_string(found->stale_contents)},
      {"Locks not seen", std::to_string(found->hidden_locks)},
      {"Median time to create", to_string(found->median_create)},
  });
  const nlohmann::ordered_json json{{"ok", found->is_sound()},
                                    {"races", found->races},
                                    {"created_twice", found->created_twice},
                                    {"stale_names", found->stale_names},
                                    {"stale_contents", found->stale_contents},
                                    {"hidden_locks", found->hidden_locks},
                                    {"refusal", found->refusal},
                                    {"median_create_us", found->median_create / 1us}};
  context.print({text + verdict(*found) + "\n", json.dump()});
  if (!found->is_sound()) context.exit = Exit::kFailed;
}

void add_folder(CLI::App& command, std::string& folder) {
  command.add_option("FOLDER", folder, "The agents' --storage-dir")->required()->check(not_empty())->type_name("");
}

}  // namespace

void add_storage_commands(CLI::App& app, Context& context) {
  CLI::App& storage = add_command(app, "storage", "Set up and check the folder that all hosts share",
                                  {"baton storage check /mnt/baton"});
  storage.require_subcommand(1);

  CLI::App& creator = add_command(storage, "create", "Give a new shared folder to a cluster. Do it once, on one host",
                                  {"baton storage create /mnt/baton --cluster-id production"});
  auto& to_create = on_run<CreateArguments>(creator, [&](const CreateArguments& given) { create(context, given); });
  add_folder(creator, to_create.folder);
  creator.add_option("--cluster-id", to_create.cluster.value, "As the controllers have it")
      ->required()
      ->type_name("ID");
  add_text(creator, "--replaces", &to_create.replaces,
           "The id of a storage that is lost for good, as `host show` gives it")
      ->type_name("ID");

  CLI::App& acceptor =
      add_command(storage, "accept", "Let guests boot from an old copy of the storage, without their later writes",
                  {"baton storage accept /mnt/baton --mark 81234"});
  auto& to_accept = on_run<AcceptArguments>(acceptor, [&](const AcceptArguments& given) { accept(context, given); });
  add_folder(acceptor, to_accept.folder);
  acceptor.add_option("--mark", to_accept.mark, "As `vm show` gives it for a guest that is refused")
      ->required()
      ->check(CLI::Range(uint64_t{1}, storage::kHighestMark).description(""))
      ->type_name("NUMBER");

  CLI::App& checker =
      add_command(storage, "check", "Test two hosts' mounts. Start it on one, and it says what to run on the other",
                  {"baton storage check /mnt/baton", "baton storage check /mnt/baton --join 5f0c81d2"});
  auto& to_check = on_run<CheckArguments>(checker, [&](const CheckArguments& given) { check(context, given); });
  add_folder(checker, to_check.folder);
  add_text(checker, "--join", &to_check.code, "The code that the first host printed")->type_name("CODE");
  add_duration(
      checker, "--wait", [&](Duration wait) { to_check.wait = wait; },
      "How long to wait for the other host (default 2m)");
}

}  // namespace baton::cli
