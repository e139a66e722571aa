// Writes the history of one hollow host and its VMs, and stops its agent at test points.
#pragma once

#include <functional>

#include "base/history.h"
#include "host/daemon/test_points.h"
#include "simulation/model/environment.h"

namespace baton::hollow {

// A VM's events are named apart from a real one's, so that nobody takes a pause figure from them.
class Witness final : public host::Observer, public model::Observer {
 public:
  struct Handlers {
    // The runner has answered at a test point.
    std::function<void(const VmName&, host::TestPoints::Order)> on_released;
    std::function<void()> on_superseded;
    std::function<void()> on_outdated;
    std::function<std::string()> controller_address;
  };

  Witness(const HostName& host, const History& history, const std::filesystem::path& test_points, Handlers handlers)
      : host_(host), history_(history), test_points_(test_points, host), handlers_(std::move(handlers)) {}

  void on_phase(const Subject& subject, v1::Phase phase) override;
  void on_attempt_over(const Subject& subject, const v1::Tally& tally) override;
  void on_note(const Subject& subject, std::string_view event, std::string_view detail) override;
  void on_superseded() override { handlers_.on_superseded(); }
  void on_outdated() override { handlers_.on_outdated(); }
  void on_joined(const ClusterId& cluster) override { cluster_ = cluster; }
  const ClusterId& cluster() const { return cluster_; }
  void on_position(const cluster::StorePosition& position) override { position_ = position; }
  // A real host keeps it on its disk, for its next agent.
  const cluster::StorePosition& position() const { return position_; }

  void on_run(const VmName& vm, const model::Snapshot& state, std::string_view from) override;
  void on_stop(const VmName& vm, const model::Snapshot& state, AttemptNumber attempt) override;
  void on_exit(const VmName& vm) override;
  void on_misuse(const VmName& vm, std::string_view what) override;

 private:
  const HostName host_;
  const History& history_;
  const host::TestPoints test_points_;
  const Handlers handlers_;
  ClusterId cluster_;
  cluster::StorePosition position_;
};

}  // namespace baton::hollow
