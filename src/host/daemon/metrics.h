// A host's Prometheus metrics. No label holds the name of a VM, a migration or a peer, so their number is bounded.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>
#include <memory>
#include <string>

#include "host/agent.h"
#include "host/ports.h"
#include "http/metrics_server.h"

namespace baton::host {

class Metrics final : public Observer {
 public:
  // Serves /metrics at HOST:PORT, unless that is empty. Throws std::runtime_error if it cannot.
  explicit Metrics(const std::string& address);

  void on_phase(const Subject& subject, v1::Phase phase) override;
  void on_request(const Subject& subject, uint32_t device, uint64_t request) override;
  void on_ack(const Subject& subject, uint32_t device, uint64_t request, bool accepted) override;
  void on_attempt_over(const Subject& subject, const v1::Tally& tally) override;
  void on_note(const Subject& subject, std::string_view event, std::string_view detail) override;
  void on_peer_refused() { peers_refused_.Increment(); }
  void set_expiry(const std::string& of, std::chrono::system_clock::time_point expires_at);
  void set_lacking(const std::string& feature, bool lacks);
  void update(const Agent::Stats& stats);

  bool served() const { return server_ != nullptr; }

 private:
  prometheus::Gauge& attempts_in(Role role, v1::Phase phase);
  void leave_phase(const Subject& subject);

  const std::shared_ptr<prometheus::Registry> registry_ = std::make_shared<prometheus::Registry>();
  prometheus::Family<prometheus::Gauge>& attempts_;
  prometheus::Family<prometheus::Counter>& events_;
  prometheus::Counter& requests_;
  prometheus::Family<prometheus::Counter>& acks_;
  prometheus::Counter& sent_bytes_;
  prometheus::Counter& peers_refused_;
  prometheus::Histogram& pauses_;
  std::map<std::pair<VmName, AttemptNumber>, prometheus::Gauge*> counted_in_;
  std::unique_ptr<http::HttpServer> server_;
};

}  // namespace baton::host
