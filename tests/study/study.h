// Runs many cases on the real service, and holds each outcome against the oracle's word.
#pragma once

#include "tests/study/cases.h"
#include "tests/study/oracle.h"

namespace baton::study {

struct Outcome {
  uint64_t seed = 0;
  std::string_view family;
  Truth truth = Truth::kInBetween;
  bool legacy = false;
  simulator::AloneResult result;

  bool completed() const { return result.migration.state() == v1::Migration::COMPLETED; }
  // How long it took, as a share of its deadline.
  double share_of_deadline() const;
  // It should have converged, and was aborted.
  bool wrongly_aborted() const;
  bool livelock() const;
  // It is a livelock, and was not reported as stalled within half the deadline.
  bool missed() const;
  // It needed no throttling, and its guest lost over a second.
  bool costly() const;
  std::string describe() const;
};

Outcome run_case(uint64_t seed, Suite suite, simulator::Tracing tracing = {});

class Study {
 public:
  struct Plan {
    uint64_t first_seed = 1;
    uint64_t cases = 10'000;
    unsigned threads = 1;
    // Skips the cases whose destination is not a legacy one.
    bool only_legacy = false;
    Suite suite = Suite::kUsual;
  };

  explicit Study(const Plan& plan);

  const std::vector<Outcome>& outcomes() const { return outcomes_; }
  // Of those that converge, throttled or not; of the livelocks; and of those that converge unthrottled.
  double share_wrongly_aborted() const;
  double share_missed() const;
  double share_costly() const;
  // Tables, in Markdown.
  std::string report() const;

 private:
  std::string by_family() const;
  std::string by_truth() const;
  std::string prediction() const;

  std::vector<Outcome> outcomes_;
};

}  // namespace baton::study
