// Deals seeds to threads, and counts.
#include "tests/study/study.h"

#include <atomic>
#include <thread>

namespace baton::study {
namespace {

struct Counts {
  size_t cases = 0;
  size_t convergent = 0;
  size_t wrongly_aborted = 0;
  size_t livelocks = 0;
  size_t missed = 0;
  size_t unthrottled = 0;
  size_t costly = 0;

  void add(const Outcome& outcome) {
    ++cases;
    convergent += outcome.truth == Truth::kConverges || outcome.truth == Truth::kConvergesThrottled;
    wrongly_aborted += outcome.wrongly_aborted();
    livelocks += outcome.livelock();
    missed += outcome.missed();
    unthrottled += outcome.truth == Truth::kConverges;
    costly += outcome.costly();
  }

  std::string row(std::string_view name) const {
    return fmt::format("| {} | {} | {} of {} | {} of {} | {} of {} |\n", name, cases, wrongly_aborted, convergent,
                       missed, livelocks, costly, unthrottled);
  }
};

Counts count(const std::vector<Outcome>& outcomes) {
  Counts counts;
  for (const Outcome& outcome : outcomes) counts.add(outcome);
  return counts;
}

double share(size_t part, size_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<size_t>(whole, 1));
}

double quantile(std::vector<double> values, double rank) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[static_cast<size_t>(rank * static_cast<double>(values.size() - 1))];
}

}  // namespace

double Outcome::share_of_deadline() const {
  const v1::Migration& migration = result.migration;
  return share(migration.finished_at() - migration.started_at(), migration.settings().deadline_ms());
}

bool Outcome::wrongly_aborted() const {
  return (truth == Truth::kConverges || truth == Truth::kConvergesThrottled) && !completed();
}

bool Outcome::livelock() const {
  return truth == Truth::kLivelock || (truth == Truth::kLivelockUnlessLucky && !completed());
}

bool Outcome::missed() const {
  const bool reported = result.migration.failure().reason() == v1::REASON_STALLED && share_of_deadline() <= 0.5;
  return livelock() && !reported;
}

bool Outcome::costly() const {
  return truth == Truth::kConverges && result.guest_lost > 1s;
}

std::string Outcome::describe() const {
  const v1::Failure& failure = result.migration.failure();
  return fmt::format("seed {} ({}{}; {}): {} at {:.3f} of {}, guest lost {}. {}", seed, family,
                     legacy ? ", legacy" : "", name_of(truth),
                     completed() ? "completed" : v1::Reason_Name(failure.reason()), share_of_deadline(),
                     to_string(from_ms(result.migration.settings().deadline_ms())), to_string(result.guest_lost),
                     result.violation.value_or(failure.detail()));
}

Outcome run_case(uint64_t seed, Suite suite, simulator::Tracing tracing) {
  auto [family, alone] = draw_case(seed, suite);
  const Truth truth = truth_of(alone);
  // The oracle's ideal service may throttle for as long as it likes. Any other case has the usual allowance.
  if (truth == Truth::kConvergesThrottled) alone.settings.set_max_guest_loss_ms(alone.settings.deadline_ms());
  return {seed, family, truth, alone.destination == v1::PROTOCOL_LEGACY, migrate_alone(alone, tracing)};
}

Study::Study(const Plan& plan) {
  for (uint64_t seed = plan.first_seed; outcomes_.size() < plan.cases; ++seed) {
    if (plan.only_legacy && draw_case(seed, plan.suite).alone.destination != v1::PROTOCOL_LEGACY) continue;
    outcomes_.push_back({.seed = seed});
  }
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::max(plan.threads, 1U)) {
    threads.emplace_back([&] {
      for (size_t i = next++; i < outcomes_.size(); i = next++) outcomes_[i] = run_case(outcomes_[i].seed, plan.suite);
    });
  }
}

double Study::share_wrongly_aborted() const {
  const Counts counts = count(outcomes_);
  return share(counts.wrongly_aborted, counts.convergent);
}

double Study::share_missed() const {
  const Counts counts = count(outcomes_);
  return share(counts.missed, counts.livelocks);
}

double Study::share_costly() const {
  const Counts counts = count(outcomes_);
  return share(counts.costly, counts.unthrottled);
}

std::string Study::report() const {
  return fmt::format("{}\n{}\n{}\nWrongly aborted: {:.3f}%. Livelocks reported in time: {:.2f}%. Costly: {:.2f}%.\n",
                     by_family(), by_truth(), prediction(), 100 * share_wrongly_aborted(), 100 * (1 - share_missed()),
                     100 * share_costly());
}

std::string Study::by_family() const {
  std::map<std::string_view, Counts> families;
  for (const Outcome& outcome : outcomes_) families[outcome.family].add(outcome);
  std::string table =
      "| Family | Cases | Convergent, but aborted | Livelocks missed | Lost over 1 s needlessly |\n"
      "| --- | --- | --- | --- | --- |\n";
  for (const auto& [family, counts] : families) table += counts.row(family);
  return table + count(outcomes_).row("all");
}

std::string Study::by_truth() const {
  std::map<std::pair<Truth, std::string>, std::vector<const Outcome*>> groups;
  for (const Outcome& outcome : outcomes_) {
    const std::string end =
        outcome.completed() ? "completed" : v1::Reason_Name(outcome.result.migration.failure().reason());
    groups[{outcome.truth, end}].push_back(&outcome);
  }
  std::string table =
      "| Truth | Outcome | Cases | Median share of deadline | By half | Mean attempts | Most undone pauses | Slowed "
      "before the last pause |\n"
      "| --- | --- | --- | --- | --- | --- | --- | --- |\n";
  for (const auto& [key, group] : groups) {
    std::vector<double> times;
    size_t attempts = 0;
    uint32_t undone = 0;
    size_t slowed = 0;
    for (const Outcome* outcome : group) {
      times.push_back(outcome->share_of_deadline());
      slowed += outcome->result.migration.tally().guest_lost_us() > 0;
      attempts += outcome->result.migration.attempts();
      undone = std::max(undone, outcome->result.migration.tally().pauses_undone());
    }
    table +=
        fmt::format("| {} | {} | {} | {:.3f} | {} | {:.2f} | {} | {} |\n", name_of(key.first), key.second, group.size(),
                    quantile(times, 0.5), std::ranges::count_if(times, [](double time) { return time <= 0.5; }),
                    share(attempts, group.size()), undone, slowed);
  }
  return table;
}

std::string Study::prediction() const {
  std::vector<double> errors;
  for (const Outcome& outcome : outcomes_) {
    const Duration predicted = from_us(outcome.result.migration.tally().predicted_pause_us());
    if (outcome.completed()) errors.push_back(1000 * to_seconds(outcome.result.last_pause - predicted));
  }
  return fmt::format(
      "Pause less its prediction, in ms: least {:.1f}, p1 {:.1f}, median {:.1f}, p99 {:.1f}, most {:.1f}.",
      quantile(errors, 0), quantile(errors, 0.01), quantile(errors, 0.5), quantile(errors, 0.99), quantile(errors, 1));
}

}  // namespace baton::study
