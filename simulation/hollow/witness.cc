// The fields of each event.
#include "simulation/hollow/witness.h"

#include <fmt/core.h>

#include "base/log.h"
#include "host/daemon/attempt_history.h"
#include "host/daemon/names.h"

namespace baton::hollow {

void Witness::on_phase(const Subject& subject, v1::Phase phase) {
  host::record_attempt(history_, "attempt", host_, subject, {{"phase", host::name_of(phase)}});
  const auto order = test_points_.reach(subject, phase);
  if (order != host::TestPoints::Order::kNotHeld) handlers_.on_released(subject.vm, order);
}

void Witness::on_attempt_over(const Subject& subject, const v1::Tally& tally) {
  host::record_attempt(history_, "attempt_over", host_, subject, {{"sent_bytes", tally.sent_bytes()}});
}

void Witness::on_note(const Subject& subject, std::string_view event, std::string_view detail) {
  log::debug(event, {{"host", host_.value}, {"vm", subject.vm.value}, {"detail", detail}});
  if (event == "claim_refused") {
    history_.record(Time::clock::now(), event, {{"vm", subject.vm.value}, {"host", host_.value}, {"detail", detail}});
  }
  if (event != "attached") return;
  const std::string controller = handlers_.controller_address();
  history_.record(Time::clock::now(), "attached", {{"host", host_.value}, {"controller", controller}});
}

void Witness::on_run(const VmName& vm, const model::Snapshot& state, std::string_view from) {
  history_.record(Time::clock::now(), "hollow_run",
                  {{"vm", vm.value}, {"host", host_.value}, {"digest", state.digest}, {"from", from}});
}

void Witness::on_stop(const VmName& vm, const model::Snapshot& state, AttemptNumber /*attempt*/) {
  history_.record(Time::clock::now(), "hollow_stop",
                  {{"vm", vm.value}, {"host", host_.value}, {"digest", state.digest}});
}

void Witness::on_exit(const VmName& vm) {
  history_.record(Time::clock::now(), "hollow_exit", {{"vm", vm.value}, {"host", host_.value}});
}

void Witness::on_misuse(const VmName& vm, std::string_view what) {
  const std::string trouble = fmt::format("the agent of {} misused {}: {}", host_.value, vm.value, what);
  log::error("a VM was misused", {{"what", trouble}});
  history_.record(Time::clock::now(), "trouble", {{"what", trouble}});
}

}  // namespace baton::hollow
