// The Observer port of a real host: writes the log and the history, counts metrics, and stops at test points.
#pragma once

#include <functional>
#include <map>

#include "base/history.h"
#include "host/daemon/test_points.h"
#include "host/ports.h"

namespace baton::host {

class Recorder final : public Observer {
 public:
  struct Handlers {
    // A test point's order: flip a bit in the attempt's next chunk.
    std::function<void(const VmName&, AttemptNumber)> corrupt;
    std::function<void()> on_superseded;
    std::function<void(const ClusterId&)> on_joined;
    std::function<void(const cluster::StorePosition&)> on_position;
    std::function<void(const std::function<void()>&)> sync_position;
    std::function<void()> on_outdated;
    std::function<void(RunNumber, const cluster::ControllerHeartbeat&)> on_heartbeat;
  };

  Recorder(HostName host, History history, TestPoints test_points, Observer& metrics, Handlers handlers);

  void on_phase(const Subject& subject, v1::Phase phase) override;
  void on_request(const Subject& subject, uint32_t device, uint64_t request) override;
  void on_ack(const Subject& subject, uint32_t device, uint64_t request, bool accepted) override;
  void on_attempt_over(const Subject& subject, const v1::Tally& tally) override;
  void on_note(const Subject& subject, std::string_view event, std::string_view detail) override;
  void on_superseded() override;
  void on_joined(const ClusterId& cluster) override { handlers_.on_joined(cluster); }
  void on_position(const cluster::StorePosition& position) override { handlers_.on_position(position); }
  void sync_position(const std::function<void()>& done) override { handlers_.sync_position(done); }
  void on_outdated() override { handlers_.on_outdated(); }
  void on_heartbeat(RunNumber run, const cluster::ControllerHeartbeat& heartbeat) override {
    handlers_.on_heartbeat(run, heartbeat);
  }

 private:
  bool is_repeat(std::string_view detail);

  const HostName host_;
  const History history_;
  const TestPoints test_points_;
  Observer& metrics_;
  const Handlers handlers_;
  // When each of the latest refusals and failed calls was logged.
  std::map<std::string, Time> logged_at_;
};

}  // namespace baton::host
