// One hollow host: a real agent on a real stream to a controller, with byte-free VMs and arithmetic links.
#pragma once

#include <memory>
#include <random>

#include "host/daemon/grpc_controllers.h"
#include "simulation/hollow/links.h"
#include "simulation/hollow/private_storage.h"
#include "simulation/hollow/witness.h"

namespace baton::hollow {

// What all the hosts of a process share.
struct Commons {
  boost::asio::io_context& io;
  Timeline& timeline;
  Trunks& trunks;
  host::GrpcPoller& poller;
  const History& history;
  std::vector<std::string> controllers;
  std::filesystem::path test_points;
  std::mt19937_64 random;
  FileServer file_server{};
};

// It must outlive the running of the event loop.
class HollowHost {
 public:
  HollowHost(Commons& commons, const Share::Host& plan, Cable& uplink,
             std::shared_ptr<grpc::ChannelCredentials> credentials);
  ~HollowHost();

  void start();
  bool attached() const;
  void obey(const Order& order);
  void on_parcel(Parcel parcel);
  void on_trunk_broken(const std::string& address, const std::string& why);

 private:
  class Machine;
  class Run;

  void kill_agent();
  void restart_agent();
  void set_paused(bool paused);
  void set_cut(const std::string& peer, bool cut);
  void on_released(const VmName& vm, host::TestPoints::Order order);

  Commons& commons_;
  v1::HostSpec spec_;
  const Rate link_rate_;
  const std::shared_ptr<grpc::ChannelCredentials> credentials_;
  Wiring wiring_;
  Timeline::Lane lane_;
  // Never frozen.
  Timeline::Lane outside_;
  bool paused_ = false;
  Witness witness_;
  model::Hypervisor hypervisor_;
  std::unique_ptr<Machine> machine_;
  PrivateStorage::Files files_;
  PrivateStorage storage_{files_, commons_.file_server, lane_, witness_.cluster()};
  std::unique_ptr<Run> run_;
};

}  // namespace baton::hollow
