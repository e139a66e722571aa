// baton-host's command line and configuration file.
#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <map>
#include <string>

#include "host/daemon/real_guests/offer.h"
#include "host/options.h"
#include "hypervisor/client/process_hypervisor.h"
#include "security/flags.h"
#include "transport/tcp/options.h"

namespace baton::host {

struct Settings {
  Options agent;
  transport::TcpOptions peers;
  hypervisor::ProcessOptions hypervisor;
  std::filesystem::path storage_dir;
  bool allows_unsafe_mount = false;
  RealGuests real_guests;
  std::filesystem::path test_points;
  // Where proc/ and sys/ describe the machine.
  std::filesystem::path machine_root = "/";
  std::string metrics;
  std::optional<cpu_set_t> migration_cores;
  std::string log_level = "info";
};

class Flags {
 public:
  // `app` writes into this object when it parses.
  explicit Flags(CLI::App& app);

  // Throws std::runtime_error if the flags do not fit together.
  Settings settings() const;

 private:
  void add_identity(CLI::App& app);
  void add_places(CLI::App& app);
  void add_network(CLI::App& app);
  void add_tuning(CLI::App& app);
  v1::HostSpec spec() const;

  Settings settings_;
  security::Flags security_;
  std::string rack_;
  std::string site_;
  std::map<std::string, std::string> labels_;
  std::string advertise_;
  Rate link_rate_;
  v1::HostSpec resources_;
  std::string protocol_ = "reusable";
};

}  // namespace baton::host
