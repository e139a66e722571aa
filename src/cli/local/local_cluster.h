// A whole cluster on loopback, kept in one directory:
//
//   cluster.json     its addresses, and each program's command line and process
//   certs/           its authorities and certificates
//   storage/         the guests' storage, which all its hosts share
//   NAME/            a program's log, data and sockets
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/units.h"
#include "cli/client.h"
#include "cli/local/free_ports.h"
#include "cli/local/processes.h"
#include "security/identity.h"
#include "store/etcd_store.h"

namespace baton::cli {

struct ClusterShape {
  unsigned hosts = 3;
  // The last so many of the hosts.
  unsigned legacy_hosts = 0;
  unsigned racks = 1;
  unsigned slots = 64;
  // Absent: the agent's default.
  std::optional<Bytes> memory;
  std::string models = "a1";
  unsigned device_slots = 0;
  unsigned controllers = 1;
  unsigned store_members = 1;
  // The user's own folder of images, which is never deleted. With one, the hosts run real guests, on these bridges.
  std::filesystem::path images;
  std::vector<std::string> bridges;
  // The racks are dealt round this many cells, and the cluster has only the hosts of one.
  unsigned cells = 1;
  unsigned cell = 0;
};

// The path of another of Baton's programs.
std::string beside_this_program(std::string_view name);

class LocalCluster {
 public:
  struct Program {
    std::string name;
    std::vector<std::string> command;
    pid_t pid = 0;
  };

  static std::filesystem::path default_dir();
  // Makes the directory if need be, and waits until no other `baton up` or `baton down` is at work on it.
  static Descriptor lock(const std::filesystem::path& dir);
  static bool exists(const std::filesystem::path& dir);
  // Chooses free ports and makes certificates, in a directory that must be new or empty. Starts nothing.
  static LocalCluster create(const std::filesystem::path& dir, const ClusterShape& shape);
  // Refuses a directory that was copied or moved.
  static LocalCluster open(const std::filesystem::path& dir);
  // Does not, so use only stop() and remove().
  static LocalCluster open_to_stop(const std::filesystem::path& dir);

  const std::string& id() const { return id_; }
  // Starts each program that is not running, and returns their names once every host is up.
  std::vector<std::string> start();
  // Ends every process that start() ever led to, VMs included, and returns how many there were.
  size_t stop();
  // Deletes all that create() and the programs wrote.
  void remove();

  Access access() const;
  store::EtcdStore::Options store() const;
  const std::filesystem::path& dir() const { return dir_; }
  // Absent unless the hosts run real guests.
  std::filesystem::path images() const;
  const std::string& web() const { return web_; }
  // Of every controller.
  std::vector<std::string> web_addresses() const;
  std::filesystem::path run_dir(const std::string& host) const { return dir_ / host / "run"; }

 private:
  explicit LocalCluster(const std::filesystem::path& dir);

  void plan(const ClusterShape& shape);
  // Returns the members' addresses.
  std::vector<std::string> plan_store(const ClusterShape& shape, FreePorts& ports);
  void plan_controllers(const ClusterShape& shape, const std::vector<std::string>& store, FreePorts& ports);
  void plan_hosts(const ClusterShape& shape, FreePorts& ports);
  // Returns the certificate's directory.
  std::string certify(security::Role role, const std::string& name) const;
  void add(std::string_view program, const std::string& name, std::vector<std::string> flags);

  void save() const;
  void find_program_that_was_starting();
  // Only if no member runs, and none has anything on its disk.
  void create_store_if_empty() const;
  void wait_for_voters() const;
  // Only for hosts that have no --storage-dir yet: those of a new cluster, or of one that 0.1.0 made.
  void provide_storage();
  void wait_for_hosts(const std::vector<std::string>& started);
  void create_cluster_if_absent(Client& client);
  void check_running(const Program& program) const;

  std::filesystem::path dir_;
  // Where it was created, and where its programs' command lines point.
  std::filesystem::path home_;
  std::vector<std::string> controllers_;
  std::string web_;
  std::string id_;
  // v1.Cluster.restore, when `runs_` was noted.
  uint64_t restore_ = 0;
  // Each host's run when it was last seen up. A host that has just died looks up for a while, with that run.
  std::map<std::string, uint64_t> runs_;
  std::vector<Program> programs_;
  // Every session ever started: VMs stay in that of the agent that started them, after it has gone.
  std::vector<Session> sessions_;
  // A program that may have been started, by a command that was interrupted before it could note the pid.
  std::string starting_;
};

}  // namespace baton::cli
