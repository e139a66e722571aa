// Plans, starts and stops a cluster on loopback.
#include "cli/local/local_cluster.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/system_error.h"
#include "cli/backup.h"
#include "cli/error.h"
#include "control/hosts/voters.h"
#include "control/state/keys.h"
#include "qemu/settings/settings.h"
#include "security/authority.h"
#include "storage/folder/folder.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

constexpr auto kStateFile = "cluster.json";
constexpr auto kStorage = "storage";
constexpr Duration kStartsWithin = 90s;

std::vector<std::string> numbered(std::string_view stem, unsigned count) {
  std::vector<std::string> names;
  for (unsigned i = 0; i < count; ++i) names.push_back(fmt::format("{}-{}", stem, i));
  return names;
}

std::string last_line(const fs::path& path) {
  std::ifstream file(path);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalCluster::Program, name, command, pid)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Session, leader, dir)

std::string beside_this_program(std::string_view name) {
  return fs::read_symlink("/proc/self/exe").replace_filename(name);
}

LocalCluster::LocalCluster(const fs::path& dir) : dir_(fs::weakly_canonical(fs::absolute(dir))), home_(dir_) {}

fs::path LocalCluster::default_dir() {
  if (const char* state = std::getenv("XDG_STATE_HOME")) return fs::path(state) / "baton";
  const char* home = std::getenv("HOME");
  return fs::path(home != nullptr ? home : ".") / ".local/state/baton";
}

Descriptor LocalCluster::lock(const fs::path& dir) {
  for (;;) {
    fs::create_directories(dir);
    Descriptor folder{::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
    struct stat status = {};
    if (!folder || ::flock(folder.get(), LOCK_EX) != 0 || ::fstat(folder.get(), &status) != 0) {
      throw_system_error("cannot lock " + dir.string());
    }
    // Otherwise the command that held the lock has deleted it.
    if (status.st_nlink > 0) return folder;
  }
}

bool LocalCluster::exists(const fs::path& dir) {
  return fs::exists(dir / kStateFile);
}

LocalCluster LocalCluster::create(const fs::path& dir, const ClusterShape& shape) {
  if (fs::exists(dir) && !fs::is_empty(dir)) {
    throw Error(Exit::kRefused, fmt::format("{} holds other files; give --dir a new or empty directory", dir.string()));
  }
  fs::create_directories(dir);
  fs::permissions(dir, fs::perms::owner_all);
  LocalCluster cluster(dir);
  cluster.plan(shape);
  cluster.save();
  return cluster;
}

void LocalCluster::plan(const ClusterShape& shape) {
  id_ = fmt::format("local-{:08x}", std::random_device{}());
  certify(security::Role::kOperator, "local");
  certify(security::Role::kViewer, "local");
  FreePorts ports(dir_);
  plan_controllers(shape, plan_store(shape, ports), ports);
  plan_hosts(shape, ports);
  if (shape.images.empty()) return;
  provide_storage();
  fs::create_directory_symlink(fs::canonical(shape.images), images());
}

std::string LocalCluster::certify(security::Role role, const std::string& name) const {
  security::issue_certificates(dir_ / "certs", role, {name});
  return security::directory_of(dir_ / "certs", {role, name});
}

void LocalCluster::add(std::string_view program, const std::string& name, std::vector<std::string> flags) {
  flags.insert(flags.begin(), {beside_this_program(program), "--name", name});
  fs::create_directory(dir_ / name);
  programs_.push_back({name, std::move(flags)});
}

std::vector<std::string> LocalCluster::plan_store(const ClusterShape& shape, FreePorts& ports) {
  const std::vector<std::string> member_names = numbered("store", shape.store_members);
  std::vector<std::string> store;
  std::vector<std::string> members;
  for (const std::string& name : member_names) {
    store.push_back(ports.address());
    // baton-store also uses the port after its peer port.
    members.push_back(fmt::format("{}={}:{}", name, store.back(), ports.next(2)));
  }
  for (const std::string& name : member_names) {
    add("baton-store", name,
        {"--members", absl::StrJoin(members, ","), "--data-dir", dir_ / name / "data", "--certs",
         certify(security::Role::kStore, name)});
  }
  return store;
}

void LocalCluster::plan_controllers(const ClusterShape& shape, const std::vector<std::string>& store,
                                    FreePorts& ports) {
  for (const std::string& name : numbered("controller", shape.controllers)) {
    controllers_.push_back(ports.address());
    const std::string web = ports.address();
    if (web_.empty()) web_ = web;
    add("baton-controller", name,
        {"--cluster-id", id_, "--listen", controllers_.back(), "--web", web, "--metrics", ports.address(), "--store",
         absl::StrJoin(store, ","), "--certs", certify(security::Role::kController, name), "--store-certs",
         certify(security::Role::kStoreClient, name), "--state-dir", dir_ / name / "state"});
  }
}

void LocalCluster::plan_hosts(const ClusterShape& shape, FreePorts& ports) {
  for (unsigned i = 0; i < shape.hosts; ++i) {
    if (i % shape.racks % shape.cells != shape.cell) continue;
    const std::string name = fmt::format("host-{}", i);
    runs_[name] = 0;
    const std::string protocol = i + shape.legacy_hosts < shape.hosts ? "reusable" : "legacy";
    add("baton-host", name, {"--rack",        fmt::format("rack-{}", i % shape.racks),
                             "--listen",      ports.address(),
                             "--metrics",     ports.address(),
                             "--controllers", absl::StrJoin(controllers_, ","),
                             "--data-dir",    dir_ / name / "data",
                             "--run-dir",     run_dir(name),
                             "--slots",       std::to_string(shape.slots),
                             "--models",      shape.models,
                             "--protocol",    protocol,
                             "--certs",       certify(security::Role::kHost, name)});
    const auto add_limit = [&command = programs_.back().command](const std::string& flag, const std::string& limit) {
      command.insert(command.end(), {flag, limit});
    };
    if (shape.memory) add_limit("--memory", fmt::format("{}B", shape.memory->count()));
    if (shape.device_slots != 0) add_limit("--device-slots", std::to_string(shape.device_slots));
    if (!shape.images.empty()) add_limit("--qemu", "auto");
    for (const std::string& bridge : shape.bridges) add_limit("--bridge", bridge);
  }
}

LocalCluster LocalCluster::open(const fs::path& dir) {
  LocalCluster cluster = open_to_stop(dir);
  if (std::error_code missing; fs::equivalent(cluster.home_, cluster.dir_, missing)) return cluster;
  throw Error(Exit::kRefused,
              fmt::format("{} was copied or moved from {}, whose disks and ports its programs would use. Move it back "
                          "there, or delete it with 'baton down'",
                          cluster.dir_.string(), cluster.home_.string()));
}

LocalCluster LocalCluster::open_to_stop(const fs::path& dir) {
  if (!exists(dir)) {
    throw Error(Exit::kNotFound, fmt::format("there is no cluster in {}; start one with 'baton up', or name one with "
                                             "--dir, or with --controllers and --certs",
                                             dir.string()));
  }
  LocalCluster cluster(dir);
  try {
    const auto state = nlohmann::json::parse(std::ifstream(dir / kStateFile));
    state.at("controllers").get_to(cluster.controllers_);
    state.at("runs").get_to(cluster.runs_);
    // A cluster that an earlier version started has neither, and must still be reachable to be stopped.
    cluster.id_ = state.value("id", cluster.id_);
    cluster.restore_ = state.value("restore", cluster.restore_);
    state.at("web").get_to(cluster.web_);
    state.at("programs").get_to(cluster.programs_);
    state.at("sessions").get_to(cluster.sessions_);
    cluster.starting_ = state.value("starting", "");
    cluster.home_ = state.value("dir", cluster.dir_.string());
  } catch (const nlohmann::json::exception& error) {
    throw Error(Exit::kBadInput, fmt::format("{} is damaged: {}", (dir / kStateFile).string(), error.what()));
  }
  // The directory may have been moved, or be a copy of one whose programs run.
  for (Session& session : cluster.sessions_) session.dir = cluster.dir_ / session.dir.filename();
  cluster.find_program_that_was_starting();
  return cluster;
}

void LocalCluster::find_program_that_was_starting() {
  const auto program = std::ranges::find(programs_, starting_, &Program::name);
  if (program == programs_.end()) return;
  if (const std::optional<Session> session = find_session(program->command, dir_ / program->name)) {
    sessions_.push_back(*session);
    program->pid = session->leader;
  }
  starting_.clear();
}

void LocalCluster::save() const {
  const nlohmann::json state{{"id", id_},
                             {"restore", restore_},
                             {"controllers", controllers_},
                             {"runs", runs_},
                             {"web", web_},
                             {"programs", programs_},
                             {"sessions", sessions_},
                             {"starting", starting_},
                             {"dir", home_.string()}};
  const fs::path draft = dir_ / "cluster.json.new";
  std::ofstream file(draft);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file << state.dump(2) << std::endl;
  fs::rename(draft, dir_ / kStateFile);
}

void LocalCluster::create_store_if_empty() const {
  std::vector<Program> members;
  std::ranges::copy_if(programs_, std::back_inserter(members),
                       [](const Program& program) { return program.name.starts_with("store-"); });
  const auto is_in_use = [&](const Program& member) {
    const fs::path data = dir_ / member.name / "data";
    return Session{member.pid, dir_ / member.name}.leader_runs() || (fs::exists(data) && !fs::is_empty(data));
  };
  if (members.empty() || std::ranges::any_of(members, is_in_use)) return;
  Program creator = members.front();
  // The cluster itself is created through a controller, which also tells when the hosts' runs start from 1 again.
  creator.command.insert(creator.command.end(), {"--create", "--store-only", "--cluster-id", id_});
  const Session session = start_session(creator.command, dir_ / creator.name);
  while (session.leader_runs()) std::this_thread::sleep_for(5ms);
  if (fs::exists(dir_ / creator.name / "data/cluster-id")) return;
  throw Error(Exit::kFailed, fmt::format("cannot create the store: {}", last_line(dir_ / creator.name / "log")));
}

void LocalCluster::provide_storage() {
  const auto lacks_storage = [](const Program& program) {
    return std::ranges::count(program.command, "--run-dir") > std::ranges::count(program.command, "--storage-dir");
  };
  if (std::ranges::none_of(programs_, lacks_storage)) return;
  fs::create_directory(dir_ / kStorage);
  storage::Folder(dir_ / kStorage).assign_to(ClusterId{id_});
  for (Program& program : programs_) {
    if (lacks_storage(program)) program.command.insert(program.command.end(), {"--storage-dir", dir_ / kStorage});
  }
  save();
}

std::vector<std::string> LocalCluster::start() {
  create_store_if_empty();
  provide_storage();
  const bool is_new = std::ranges::all_of(programs_, [](const Program& program) { return program.pid == 0; }) &&
                      std::ranges::all_of(runs_, [](const auto& host) { return host.second == 0; });
  std::vector<std::string> started;
  for (Program& program : programs_) {
    if (Session{program.pid, dir_ / program.name}.leader_runs()) continue;
    starting_ = program.name;
    save();
    sessions_.push_back(start_session(program.command, dir_ / program.name));
    program.pid = sessions_.back().leader;
    starting_.clear();
    save();
    started.push_back(program.name);
  }
  wait_for_hosts(started);
  if (is_new) wait_for_voters();
  return started;
}

void LocalCluster::wait_for_hosts(const std::vector<std::string>& started) {
  const auto is_up = [&](const v1::Host& host) {
    const std::string& name = host.spec().name();
    const bool earlier_run = std::ranges::count(started, name) != 0 && host.run() <= runs_.at(name);
    return host.state() == v1::Host::UP && !earlier_run;
  };
  Client client(access(), 0s);
  const Time give_up = std::chrono::steady_clock::now() + kStartsWithin;
  std::string trouble;
  for (; std::chrono::steady_clock::now() < give_up; std::this_thread::sleep_for(50ms)) {
    for (const Program& program : programs_) check_running(program);
    try {
      create_cluster_if_absent(client);
      std::map<std::string, uint64_t> up;
      for (const v1::Host& host : client.list(v1::ListHostsRequest{}, SIZE_MAX)) {
        if (runs_.contains(host.spec().name()) && is_up(host)) up[host.spec().name()] = host.run();
      }
      if (up.size() == runs_.size()) {
        runs_ = up;
        return save();
      }
      trouble = fmt::format("only {} of {} hosts are up", up.size(), runs_.size());
    } catch (const Error& error) {
      trouble = error.what();
    }
  }
  throw Error(Exit::kFailed, fmt::format("the cluster did not start within {}: {}. The logs are {}/*/log",
                                         to_string(kStartsWithin), trouble, dir_.string()));
}

// A store that is new, or was restored, has forgotten the hosts' latest runs.
void LocalCluster::create_cluster_if_absent(Client& client) {
  const v1::Cluster cluster = client.get(&Client::Stub::GetCluster, "");
  const bool absent = cluster.state() == v1::Cluster::NOT_CREATED;
  if (std::exchange(restore_, cluster.restore()) != cluster.restore() || absent) {
    for (auto& [host, run] : runs_) run = 0;
  }
  if (!absent) return;
  v1::ChangeRequest request;
  request.set_name(id_);
  client.call(&Client::Stub::CreateCluster, request);
}

// The first host to attach is the only voter for a moment, and until others join it the cluster cannot do without it.
void LocalCluster::wait_for_voters() const {
  const Time give_up = std::chrono::steady_clock::now() + kStartsWithin;
  for (cluster::QuorumRecord quorum; std::chrono::steady_clock::now() < give_up; std::this_thread::sleep_for(20ms)) {
    quorum.ParseFromString(read_value(store(), control::keys::kQuorum, kStartsWithin));
    if (std::cmp_equal(quorum.voters_size(), control::voters_among(runs_.size())) && quorum.next().empty()) return;
  }
  throw Error(Exit::kFailed, fmt::format("the cluster chose no voters within {}. The logs are {}/*/log",
                                         to_string(kStartsWithin), dir_.string()));
}

store::EtcdStore::Options LocalCluster::store() const {
  const auto& command = std::ranges::find(programs_, "controller-0", &Program::name)->command;
  const auto flag = [&](const char* name) { return *std::next(std::ranges::find(command, name)); };
  return {.members = absl::StrSplit(flag("--store"), ','), .certificates = flag("--store-certs")};
}

void LocalCluster::check_running(const Program& program) const {
  if (Session{program.pid, dir_ / program.name}.leader_runs()) return;
  const fs::path log = dir_ / program.name / "log";
  throw Error(Exit::kFailed,
              fmt::format("{} has exited. {} ends with: {}", program.name, log.string(), last_line(log)));
}

size_t LocalCluster::stop() {
  const size_t ended = end_sessions(sessions_);
  sessions_.clear();
  save();
  return ended;
}

void LocalCluster::remove() {
  for (const Program& program : programs_) fs::remove_all(dir_ / program.name);
  fs::remove_all(dir_ / "certs");
  fs::remove_all(dir_ / kStorage);
  fs::remove(dir_ / kStateFile);
  FreePorts::release_all_of(dir_);
  if (fs::is_empty(dir_)) fs::remove(dir_);
}

fs::path LocalCluster::images() const {
  return dir_ / kStorage / qemu::kImageFolder;
}

std::vector<std::string> LocalCluster::web_addresses() const {
  std::vector<std::string> addresses;
  for (const Program& program : programs_) {
    const auto flag = std::ranges::find(program.command, "--web");
    if (flag != program.command.end()) addresses.push_back(*std::next(flag));
  }
  return addresses;
}

Access LocalCluster::access() const {
  return {controllers_, dir_ / "certs" / "operator-local"};
}

}  // namespace baton::cli
