// A small zone on loopback, kept in one directory:
//
//   zone.toml        its description
//   cell-N/          a cluster (local_cluster.h)
//   front/           baton-zone: its addresses, its log, and an authority of its own
#pragma once

#include "cli/local/local_cluster.h"

namespace baton::cli {

// Each function does for the zone what LocalCluster's does for a cluster.
class LocalZone {
 public:
  static std::filesystem::path description_in(const std::filesystem::path& dir) { return dir / "zone.toml"; }
  static bool exists(const std::filesystem::path& dir);
  static LocalZone create(const std::filesystem::path& dir, ClusterShape shape);
  static LocalZone open(const std::filesystem::path& dir);

  // A cell's programs are named CELL/NAME.
  std::vector<std::string> start();
  size_t stop();
  void remove();

  const std::filesystem::path& dir() const { return dir_; }
  const std::string& api() const { return api_; }
  const std::string& web() const { return web_; }
  std::filesystem::path viewer_certs() const { return front() / "certs/viewer-local"; }

 private:
  explicit LocalZone(const std::filesystem::path& dir);

  std::filesystem::path front() const { return dir_ / "front"; }
  std::vector<std::string> front_command() const;
  void start_front() const;

  std::filesystem::path dir_;
  std::vector<std::string> cells_;
  std::string program_;
  std::string api_;
  std::string web_;
};

}  // namespace baton::cli
