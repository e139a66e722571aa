// Starts and stops the cells side by side, and baton-zone in front of them.
#include "cli/local/local_zone.h"

#include <fmt/core.h>

#include <fstream>
#include <future>
#include <thread>

#include "cli/error.h"
#include "cli/zone/description.h"
#include "security/authority.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

// The program, and its two addresses, a line each.
constexpr auto kFrontFile = "settings";
constexpr Duration kFrontStartsWithin = 30s;

bool says(const fs::path& log, std::string_view text) {
  std::ifstream file(log);
  return std::string{std::istreambuf_iterator<char>{file}, {}}.find(text) != std::string::npos;
}

}  // namespace

LocalZone::LocalZone(const fs::path& dir) : dir_(fs::weakly_canonical(fs::absolute(dir))) {}

bool LocalZone::exists(const fs::path& dir) {
  std::error_code ignored;
  return fs::exists(description_in(dir), ignored) && fs::exists(dir / "front" / kFrontFile, ignored);
}

LocalZone LocalZone::create(const fs::path& dir, ClusterShape shape) {
  if (fs::exists(dir) && !fs::is_empty(dir))
    throw Error(Exit::kRefused, fmt::format("{} holds other files; give --dir a new or empty directory", dir.string()));
  const LocalZone zone(dir);
  fs::create_directories(zone.front());
  fs::permissions(dir, fs::perms::owner_all);
  Cells cells;
  for (shape.cell = 0; shape.cell < shape.cells; ++shape.cell) {
    const std::string name = fmt::format("cell-{}", shape.cell);
    const LocalCluster cluster = LocalCluster::create(zone.dir_ / name, shape);
    cells[name] = {cluster.access(), cluster.web_addresses(), name};
    cells[name].access.certs = fs::path(cluster.access().certs).lexically_relative(zone.dir_);
  }
  security::issue_certificates(zone.front() / "certs", security::Role::kController, {"front"});
  security::issue_certificates(zone.front() / "certs", security::Role::kViewer, {"local"});
  FreePorts ports(zone.front());
  std::ofstream(zone.front() / kFrontFile) << beside_this_program("baton-zone") << '\n'
                                           << ports.address() << '\n'
                                           << ports.address() << '\n';
  write_zone(description_in(zone.dir_), cells);
  return open(dir);
}

LocalZone LocalZone::open(const fs::path& dir) {
  LocalZone zone(dir);
  for (const auto& [name, cell] : read_zone(description_in(zone.dir_))) {
    if (!cell.local_dir.empty()) zone.cells_.push_back(name);
  }
  std::ifstream file(zone.front() / kFrontFile);
  for (std::string* line : {&zone.program_, &zone.api_, &zone.web_}) std::getline(file, *line);
  return zone;
}

std::vector<std::string> LocalZone::front_command() const {
  return {program_, "--zone", "../zone.toml", "--certs", "certs/controller-front", "--listen", api_, "--web", web_};
}

void LocalZone::start_front() const {
  fs::remove(front() / "log");
  const Session session = start_session(front_command(), front());
  const Time give_up = Time::clock::now() + kFrontStartsWithin;
  for (; !says(front() / "log", "serving"); std::this_thread::sleep_for(10ms)) {
    if (session.leader_runs() && Time::clock::now() < give_up) continue;
    throw Error(Exit::kFailed, fmt::format("baton-zone did not start; see {}", (front() / "log").string()));
  }
}

std::vector<std::string> LocalZone::start() {
  std::map<std::string, std::future<std::vector<std::string>>> starts;
  for (const std::string& cell : cells_) {
    starts[cell] = std::async(std::launch::async, [dir = dir_ / cell] {
      const Descriptor lock = LocalCluster::lock(dir);
      return LocalCluster::open(dir).start();
    });
  }
  std::vector<std::string> started;
  for (auto& [cell, start] : starts) {
    for (const std::string& program : start.get()) started.push_back(fmt::format("{}/{}", cell, program));
  }
  if (find_session(front_command(), front())) return started;
  start_front();
  started.emplace_back("front");
  return started;
}

size_t LocalZone::stop() {
  const std::optional<Session> session = find_session(front_command(), front());
  size_t ended = session ? end_sessions({*session}) : 0;
  for (const std::string& cell : cells_) {
    if (!LocalCluster::exists(dir_ / cell)) continue;
    const Descriptor lock = LocalCluster::lock(dir_ / cell);
    ended += LocalCluster::open_to_stop(dir_ / cell).stop();
  }
  return ended;
}

void LocalZone::remove() {
  for (const std::string& cell : cells_) {
    if (LocalCluster::exists(dir_ / cell)) LocalCluster::open_to_stop(dir_ / cell).remove();
  }
  FreePorts::release_all_of(front());
  fs::remove_all(front());
  fs::remove(description_in(dir_));
  if (fs::is_empty(dir_)) fs::remove(dir_);
}

}  // namespace baton::cli
