// One agent's Controllers port, over the simulated network.
#pragma once

#include "tests/simulator/world/controller.h"

namespace baton::simulator {

class ControllerStream final : public host::Controllers {
 public:
  ControllerStream(Network& network, Directory<ControllerRun>& directory, Node& node)
      : network_(network), directory_(directory), node_(node) {}

  void connect(const std::string& address, Listener& listener) override;
  void disconnect() override;
  void send(cluster::HostMessage message) override;
  // The stream breaks, and both of its ends hear so.
  void reset();

 private:
  Network& network_;
  Directory<ControllerRun>& directory_;
  Node& node_;
  Node* far_ = nullptr;
  std::shared_ptr<Stream> stream_;
  std::shared_ptr<Network::Pipe> pipe_;
};

}  // namespace baton::simulator
