// Turns device statuses into requests or markers, and answers into entries in the ledger.
#include "migration/protocol/readiness.h"

#include <fmt/core.h>

#include <numeric>

#include "migration/convergence/device_watch.h"
#include "migration/ending.h"
#include "migration/flow.h"

namespace baton::migration {
namespace {

constexpr size_t kMaxEvents = 256;

void send_request(const switchover::Request& request, Actions& actions) {
  peer::Request& message = *actions.to_peer(AttemptNumber{request.attempt}).mutable_request();
  message.set_device(request.device);
  message.set_number(request.number);
  message.set_offset(request.offset);
}

}  // namespace

cluster::Ending legacy_regrowth_ending(const std::vector<uint32_t>& devices, const HostName& legacy_host) {
  cluster::Ending ending = failed_ending(
      v1::REASON_LEGACY_REGROWTH, Retry::kMayHelp,
      fmt::format("{} regrew after the only acknowledgment that {} knows of", name_devices(devices), legacy_host.value),
      fmt::format("upgrade {} to the reusable protocol", legacy_host.value));
  return blaming(std::move(ending), devices);
}

Readiness::Readiness(AttemptNumber attempt, uint32_t devices, Dialect dialect)
    : attempt_(attempt), dialect_(dialect), ledger_(attempt.value, devices), stale_acks_(devices) {}

void Readiness::on_status(Duration age, const vm::DeviceStatus& status, Actions& actions) {
  const uint32_t device = status.device();
  if (status.regrew() && dialect_ != Dialect::kLegacy) {
    ledger_.on_regrowth(device);
    add_event(age, v1::DeviceEvent::REGREW, device, ledger_.latest_number(device));
  }
  if (!is_believable(status) || status.initial_bytes() > 0) return;
  const auto request = ledger_.on_initial_read(device, status.offset());
  if (!request) return;
  add_event(age, v1::DeviceEvent::REQUESTED, device, request->number);
  if (dialect_ == Dialect::kLegacy) spend_markers(actions);
  if (dialect_ != Dialect::kReusable) return;
  actions.add(action::Requested{device, request->number});
  send_request(*request, actions);
}

void Readiness::repeat_unanswered(Actions& actions) const {
  for (uint32_t device = 0; device < ledger_.devices(); ++device) {
    const auto request = ledger_.latest(device);
    if (request && !ledger_.answered(device)) send_request(*request, actions);
  }
}

void Readiness::on_all_else_ready(Actions& actions) {
  if (dialect_ == Dialect::kWithLegacyPeer) spend_markers(actions);
}

void Readiness::spend_markers(Actions& actions) {
  for (const auto& request : markers_.spend(ledger_).value_or(std::vector<switchover::Request>{})) {
    actions.add(action::Requested{request.device, request.number});
    peer::Marker& marker = *actions.to_peer(attempt_).mutable_marker();
    marker.set_device(request.device);
    marker.set_offset(request.offset);
  }
}

bool Readiness::on_answer(Duration age, const peer::Frame& frame, Actions& actions) {
  if (frame.has_ack() != (dialect_ == Dialect::kReusable)) return false;
  // With no devices there are no markers to wait for, and a legacy destination answers at once.
  if (ledger_.devices() == 0) return !frame.has_ack();
  const peer::Request& ack = frame.ack();
  auto answers = frame.has_ack()
                     ? std::vector<switchover::Request>{{frame.attempt(), ack.device(), ack.number(), ack.offset()}}
                     : markers_.on_acknowledgment();
  if (!answers || answers->front().device >= ledger_.devices()) return false;
  return judge(age, *answers, actions);
}

bool Readiness::judge(Duration age, const std::vector<switchover::Request>& answers, Actions& actions) {
  for (const auto& answer : answers) {
    const switchover::Verdict verdict = ledger_.on_answer(answer);
    if (verdict == switchover::Verdict::kNeverAsked) return false;
    const bool accepted = verdict == switchover::Verdict::kAccepted;
    if (!accepted) ++stale_acks_[answer.device];
    add_event(age, accepted ? v1::DeviceEvent::FRESH_ACK : v1::DeviceEvent::STALE_ACK, answer.device, answer.number);
    actions.add(action::Acknowledged{answer.device, answer.number, accepted});
  }
  return true;
}

bool Readiness::open() const {
  return ledger_.all_answered();
}

uint32_t Readiness::stale_acks() const {
  return std::reduce(stale_acks_.begin(), stale_acks_.end());
}

void Readiness::report(v1::Progress& progress) {
  for (uint32_t number = 0; number < ledger_.devices(); ++number) {
    v1::DeviceProgress& device = *progress.mutable_devices(static_cast<int>(number));
    device.set_request(ledger_.latest_number(number));
    device.set_answered(ledger_.answered(number));
    device.set_stale_acks(stale_acks_[number]);
  }
  for (auto& event : std::exchange(events_, {})) *progress.add_events() = std::move(event);
}

void Readiness::add_event(Duration age, v1::DeviceEvent::Kind kind, uint32_t device, uint64_t request) {
  if (events_.size() == kMaxEvents) return;
  v1::DeviceEvent& event = events_.emplace_back();
  event.set_at_ms(to_ms(age));
  event.set_kind(kind);
  event.set_device(device);
  event.set_request(request);
}

}  // namespace baton::migration
