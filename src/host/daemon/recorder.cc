// What the history and the log say of each event.
#include "host/daemon/recorder.h"

#include <vector>

#include "base/log.h"
#include "host/daemon/attempt_history.h"
#include "host/daemon/names.h"

namespace baton::host {
namespace {

// An agent that is not let in calls again several times a second.
constexpr Duration kRepeatEvery = 1min;
constexpr size_t kMostReasons = 32;

std::string label_of(const Observer::Subject& subject) {
  return attempt_label(subject.vm, subject.attempt);
}

// Adds whatever is known of the subject to the line.
void log_about(const Observer::Subject& subject, log::Level level, std::string_view message, log::Fields more) {
  if (!log::enabled(level)) return;
  const std::string attempt = label_of(subject);
  std::vector<log::Field> fields;
  if (!subject.vm.value.empty()) fields.emplace_back("vm", subject.vm.value);
  if (!subject.migration.empty()) fields.emplace_back("migration", subject.migration);
  if (subject.attempt.value != 0) fields.insert(fields.end(), {{"attempt", attempt}, {"role", name_of(subject.role)}});
  if (!subject.peer.value.empty()) fields.emplace_back("peer", subject.peer.value);
  fields.insert(fields.end(), more);
  log::write(level, message, fields);
}

}  // namespace

Recorder::Recorder(HostName host, History history, TestPoints test_points, Observer& metrics, Handlers handlers)
    : host_(std::move(host)),
      history_(std::move(history)),
      test_points_(std::move(test_points)),
      metrics_(metrics),
      handlers_(std::move(handlers)) {}

void Recorder::on_phase(const Subject& subject, v1::Phase phase) {
  record_attempt(history_, "attempt", host_, subject, {{"phase", name_of(phase)}});
  // Nothing is logged inside a pause unless an operator asks.
  const bool in_pause = phase == v1::PHASE_PAUSED || phase == v1::PHASE_HANDOVER;
  log_about(subject, in_pause ? log::Level::kDebug : log::Level::kInfo, "phase", {{"phase", name_of(phase)}});
  metrics_.on_phase(subject, phase);
  const Time reached = Time::clock::now();
  const TestPoints::Order order = test_points_.reach(subject, phase);
  if (order == TestPoints::Order::kNotHeld) return;
  history_.record(reached, "held", {{"host", host_.value}, {"until", Time::clock::now()}});
  if (order == TestPoints::Order::kCorrupt) handlers_.corrupt(subject.vm, subject.attempt);
}

// Requests and acknowledgments justify a pause, whose phase is recorded after them.
void Recorder::on_request(const Subject& subject, uint32_t device, uint64_t request) {
  history_.record_with_next(
      Time::clock::now(), "request",
      {{"vm", subject.vm.value}, {"attempt", label_of(subject)}, {"device", uint64_t{device}}, {"request", request}});
  log_about(subject, log::Level::kDebug, "request", {{"device", device}, {"request", request}});
  metrics_.on_request(subject, device, request);
}

void Recorder::on_ack(const Subject& subject, uint32_t device, uint64_t request, bool accepted) {
  history_.record_with_next(Time::clock::now(), "ack",
                            {{"vm", subject.vm.value},
                             {"attempt", label_of(subject)},
                             {"device", uint64_t{device}},
                             {"request", request},
                             {"accepted", accepted}});
  log_about(subject, log::Level::kDebug, "acknowledgment",
            {{"device", device}, {"request", request}, {"accepted", accepted}});
  metrics_.on_ack(subject, device, request, accepted);
}

void Recorder::on_attempt_over(const Subject& subject, const v1::Tally& tally) {
  record_attempt(history_, "attempt_over", host_, subject,
                 {{"sent_bytes", tally.sent_bytes()},
                  {"saved_bytes", tally.saved_bytes()},
                  {"pause_us", tally.pause_us()},
                  {"predicted_pause_us", tally.predicted_pause_us()}});
  log_about(subject, log::Level::kInfo, "attempt over",
            {{"sent_bytes", tally.sent_bytes()},
             {"saved_bytes", tally.saved_bytes()},
             {"pause_us", tally.pause_us()},
             {"predicted_pause_us", tally.predicted_pause_us()},
             {"pauses_undone", tally.pauses_undone()},
             {"stale_acks", tally.stale_acks()}});
  metrics_.on_attempt_over(subject, tally);
}

void Recorder::on_note(const Subject& subject, std::string_view event, std::string_view detail) {
  if (event == "claim_refused") {
    history_.record(Time::clock::now(), "claim_refused",
                    {{"vm", subject.vm.value}, {"host", host_.value}, {"detail", detail}});
  }
  if (event == "shut_down")
    history_.record(Time::clock::now(), "shut_down", {{"vm", subject.vm.value}, {"host", host_.value}});
  const bool is_refusal = event == "message_refused" || event == "call_failed";
  const bool needs_operator = is_refusal || event == "agent_refused" || event == "livelock_likely" ||
                              event == "storage_unusable" || event.starts_with("claim_");
  const log::Level level = needs_operator ? log::Level::kWarning : log::Level::kInfo;
  if (event == "attached") logged_at_.clear();
  if (!is_refusal || !is_repeat(detail)) log_about(subject, level, event, {{"detail", detail}});
  metrics_.on_note(subject, event, detail);
}

bool Recorder::is_repeat(std::string_view detail) {
  const Time now = Time::clock::now();
  std::erase_if(logged_at_, [now](const auto& entry) { return entry.second < now - kRepeatEvery; });
  return logged_at_.size() == kMostReasons || !logged_at_.emplace(detail, now).second;
}

void Recorder::on_superseded() {
  log::error("this run of the host was fenced, or another agent took its name; start it again to rejoin");
  handlers_.on_superseded();
}

}  // namespace baton::host
