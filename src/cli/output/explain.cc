// Turns a migration's state and its source's last report into sentences.
#include "cli/output/explain.h"

#include <fmt/format.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/output/table.h"
#include "cli/output/views.h"
#include "migration/warnings.h"

namespace baton::cli {
namespace {

void add_failure(Explanation& explanation, std::string_view lead, const v1::Failure& failure) {
  if (failure.reason() == v1::REASON_NONE) return;
  explanation.reasons.push_back(fmt::format("{}{}: {}", lead, word(failure.reason()), failure.detail()));
  if (!failure.advice().empty()) explanation.advice.push_back(failure.advice());
}

void add_tally(Explanation& explanation, const v1::Migration& migration) {
  const v1::Tally& tally = migration.tally();
  if (tally.regrowths() != 0) {
    explanation.reasons.push_back(fmt::format("its devices' initial state regrew {}, which made {} stale",
                                              counted(tally.regrowths(), "time"),
                                              counted(tally.stale_acks(), "acknowledgment")));
  }
  if (tally.pauses_undone() != 0) {
    explanation.reasons.push_back(counted(tally.pauses_undone(), "pause") + " had to be undone");
  }
  if (const std::string loss = guest_loss_of(migration); !loss.empty())
    explanation.reasons.push_back("the guest lost " + loss);
}

void add_unanswered(Explanation& explanation, const v1::Progress& progress) {
  constexpr int kNamed = 4;
  int unanswered = 0;
  for (int number = 0; number < progress.devices_size(); ++number) {
    const v1::DeviceProgress& device = progress.devices(number);
    if (device.answered() || ++unanswered > kNamed) continue;
    std::string reason = fmt::format(
        "device {} has no answer to request {}: {} of its initial state is unsent, and {} is sent but not loaded",
        number, device.request(), to_string(Bytes{device.initial_bytes_left()}),
        to_string(Bytes{device.unloaded_bytes()}));
    if (const uint64_t us = device.loading_for_us()) reason += "; it has been loading for " + to_string(from_us(us));
    if (const uint64_t us = device.load_us()) reason += "; its last load took " + to_string(from_us(us));
    explanation.reasons.push_back(reason);
  }
  if (unanswered > kNamed) {
    explanation.reasons.push_back(fmt::format("{} of {} devices are unanswered", unanswered, progress.devices_size()));
  }
  if (unanswered > 0 && progress.tally().regrowths() == 0) {
    explanation.advice.emplace_back("wait: a slow load is not a stall, and an acknowledgment has no timeout");
  }
}

// A source that has given up hope of waiting says what would help instead.
void add_wait(Explanation& explanation, const std::string& waiting_for) {
  const size_t advice = waiting_for.find(migration::kWhatWouldHelp);
  if (!waiting_for.empty()) explanation.reasons.push_back(waiting_for.substr(0, advice));
  if (advice != std::string::npos)
    explanation.advice.push_back(waiting_for.substr(advice + std::strlen(migration::kWhatWouldHelp)));
}

void add_progress(Explanation& explanation, const v1::Migration& migration) {
  const v1::Progress& progress = migration.progress();
  explanation.reasons.push_back(fmt::format("{} of {} is left", to_string(Bytes{progress.left_bytes()}),
                                            to_string(Bytes{progress.total_bytes()})));
  // No figure of its devices or its pause means anything then, and no setting would help.
  if (progress.path_is_blocked()) return;
  add_unanswered(explanation, progress);

  const Duration pause = from_us(progress.predicted_pause_us());
  const Duration budget = from_ms(migration.settings().pause_budget_ms());
  if (pause > budget) {
    explanation.reasons.push_back(
        fmt::format("a pause now would take {}, and the budget is {}", to_string(pause), to_string(budget)));
    explanation.advice.push_back(fmt::format(
        "if that stops falling, allow a longer pause: baton migration set {} --pause-budget TIME", migration.name()));
  }
  if (progress.throttle_percent() != 0) {
    explanation.reasons.push_back(fmt::format("the guest is slowed by {}%", progress.throttle_percent()));
  }
  const Duration left = from_ms(migration.settings().deadline_ms()) - from_ms(progress.at_ms());
  explanation.advice.push_back(
      fmt::format("it has {} until its deadline; for more: baton migration set {} --deadline TIME",
                  to_string(std::max(left, Duration::zero())), migration.name()));
}

Explanation explain_completed(const v1::Migration& migration) {
  const v1::Tally& tally = migration.tally();
  const Duration took = from_ms(std::max(migration.finished_at(), migration.started_at()) - migration.started_at());
  Explanation explanation{fmt::format("{} moved from {} to {} in {}.", migration.vm(), migration.source(),
                                      migration.destination(), to_string(took))};
  // The source may not have reported its figures. The destination then gives only the pause.
  if (tally.pause_us() != 0) {
    const std::string sent = tally.sent_bytes() == 0 ? "" : "sent " + to_string(Bytes{tally.sent_bytes()}) + ", and ";
    explanation.reasons.push_back(fmt::format("it {}paused for {} of the {} ms allowed", sent,
                                              to_string(from_us(tally.pause_us())),
                                              migration.settings().pause_budget_ms()));
  }
  if (migration.attempts() > 1) explanation.reasons.push_back("it took " + counted(migration.attempts(), "attempt"));
  add_tally(explanation, migration);
  return explanation;
}

Explanation explain_relocated(const v1::Migration& migration) {
  return {fmt::format("{} was not running, so it was given from {} to {} without a live migration.", migration.vm(),
                      migration.source(), migration.destination()),
          {"it has been started there, unless an operator had stopped it"}};
}

Explanation explain_failed(const v1::Migration& migration) {
  Explanation explanation{fmt::format("This migration did not move {} from {}.", migration.vm(), migration.source())};
  add_failure(explanation, "", migration.failure());
  if (!is_over(migration)) explanation.reasons.push_back(migration.waiting_for());
  add_tally(explanation, migration);
  return explanation;
}

Explanation explain_in_doubt(const v1::Migration& migration) {
  return {fmt::format("The handover of {} from {} to {} is in doubt.", migration.vm(), migration.source(),
                      migration.destination()),
          {migration.waiting_for(), "nobody else may decide: a wrong guess would run the VM twice"},
          {"bring that host back, and it settles this by itself",
           "or cut its power and fence it, as 'A handover in doubt' in docs/runbook.md describes"}};
}

Explanation explain_unfinished(const v1::Migration& migration) {
  Explanation explanation{
      migration.state() == v1::Migration::QUEUED
          ? fmt::format("{} is queued to leave {}.", migration.vm(), migration.source())
          : fmt::format("{} has not switched over from {} yet.", migration.vm(), migration.source())};
  add_wait(explanation, migration.waiting_for());
  if (migration.has_progress()) add_progress(explanation, migration);
  add_tally(explanation, migration);
  add_failure(explanation, "the last attempt ended with ", migration.failure());
  return explanation;
}

Explanation explain_lost(const v1::Migration& migration) {
  return {
      .summary = fmt::format("The store lost records while migration {} was under way, so how it ended is not known. "
                             "It moves nothing more.",
                             migration.name()),
      .advice = {
          fmt::format("see where the VM is with 'baton vm show {}', and migrate it again if need be", migration.vm())}};
}

}  // namespace

Explanation explain(const v1::Migration& migration) {
  if (migration.state() == v1::Migration::COMPLETED) return explain_completed(migration);
  if (migration.state() == v1::Migration::RELOCATED) return explain_relocated(migration);
  if (migration.state() == v1::Migration::OUTCOME_LOST) return explain_lost(migration);
  if (migration.in_doubt()) return explain_in_doubt(migration);
  if (migration.state() == v1::Migration::FAILED || migration.state() == v1::Migration::CLEANING_UP) {
    return explain_failed(migration);
  }
  return explain_unfinished(migration);
}

std::string Explanation::text() const {
  std::string text = printable(summary) + "\n";
  for (const std::string& reason : reasons) text += "  - " + printable(reason) + "\n";
  if (!advice.empty()) text += "What would help:\n";
  for (const std::string& step : advice) text += "  - " + printable(step) + "\n";
  return text;
}

std::string Explanation::json() const {
  return nlohmann::ordered_json{{"summary", summary}, {"reasons", reasons}, {"advice", advice}}.dump();
}

}  // namespace baton::cli
