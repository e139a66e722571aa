// A controller's Prometheus metrics. Every label's values come from the code, so their number is bounded.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <memory>
#include <string>

#include "control/controller.h"
#include "http/metrics_server.h"

namespace baton::monitoring {

class Metrics : public control::Observer {
 public:
  // Serves /metrics at IP:PORT, unless that is empty. Throws std::runtime_error if it cannot.
  explicit Metrics(const std::string& address);

  // Call every second or so. A scrape then never waits for the controller.
  void update(const control::Stats& stats);

  // By the `of` label. One that was given earlier and is now missing is no longer served.
  void set_expiries(const std::map<std::string, std::chrono::system_clock::time_point>& expiries);

  void on_note(std::string_view event, std::string_view subject, std::string_view detail) override;
  void on_migration_finished(const v1::Migration& migration) override;
  void on_transaction(store::Outcome::Kind kind, Duration took) override;

 private:
  using Counters = prometheus::Family<prometheus::Counter>;

  void update_fencing(const v1::Fencing& fencing);
  void update_rollout(const std::optional<v1::Rollout>& unfinished);
  Counters& counters(const std::string& name, const std::string& help);
  prometheus::Histogram& histogram(const std::string& name, const std::string& help, std::vector<double> bounds);
  void set(const std::string& name, const std::string& help, double value, const prometheus::Labels& labels = {});
  // For a series that is left out while the mirror is not current.
  void set_of_fleet(const std::string& name, const std::string& help, double value,
                    const prometheus::Labels& labels = {});

  const std::shared_ptr<prometheus::Registry> registry_ = std::make_shared<prometheus::Registry>();
  Counters& events_;
  Counters& failed_;
  prometheus::Counter& completed_;
  prometheus::Counter& over_budget_;
  prometheus::Counter& stale_acks_;
  prometheus::Counter& regrowths_;
  prometheus::Counter& pauses_undone_;
  prometheus::Histogram& pause_;
  prometheus::Histogram& guest_loss_;
  prometheus::Histogram& prediction_error_;
  prometheus::Histogram& transaction_time_;
  // By store::Outcome::Kind.
  std::vector<prometheus::Counter*> transactions_;
  std::map<std::string, prometheus::Gauge*> expiries_;
  std::map<prometheus::Gauge*, prometheus::Family<prometheus::Gauge>*> of_fleet_;
  std::unique_ptr<http::HttpServer> server_;
};

}  // namespace baton::monitoring
