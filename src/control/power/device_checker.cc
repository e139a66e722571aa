// Reads the devices, and stores the verdict if it has changed.
#include "control/power/device_checker.h"

#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr Duration kShortestRetry = 5s;
constexpr Duration kLongestRetry = 10min;
// A host that has just lost its power counts as up for a while. That must not cost it the device that shows it.
constexpr Duration kTimeToMissAHost = 2min;

// A tool may say how many milliseconds it has waited, which is no news.
std::string without_figures(std::string problem) {
  std::erase_if(problem, [](char letter) { return letter >= '0' && letter <= '9'; });
  return problem;
}

}  // namespace

DeviceChecker::DeviceChecker(Context& context, const Membership& membership, const PowerTable& table,
                             DeviceCalls& calls)
    : context_(context),
      table_(table),
      calls_(calls),
      schedule_(context, membership, [this](const Host& host) { check(host); }) {}

void DeviceChecker::on_devices(const Host& host) {
  if (!calls_.available() || !table_.has_devices(host)) return;
  if (host.record.removed() || table_.has_undated_check(host)) return schedule_.visit_within(host, 0s);
  if (!host.up() || table_.predates_restore(host)) return;
  if (table_.of(host).record.checked_run() != host.record.run()) return schedule_.visit_within(host, 0s);
  const auto& methods = table_.of(host).record.methods();
  const auto is_new = [&](const v1::PowerMethod& method) {
    if (method.problem() == kToCheckAgain) return true;
    return method.problem().empty() && (!method.checked() || !table_.doubt_about(method, host).empty());
  };
  if (std::ranges::any_of(methods, is_new)) return schedule_.visit_within(host, 0s);
  schedule_.visit_within(
      host, std::ranges::any_of(methods, has_failed_check) ? kShortestRetry : context_.jittered(kCheckEvery));
}

void DeviceChecker::check(const Host& host) {
  if (!table_.has_devices(host)) return;
  const Revisions began = revisions_of(host);
  // An earlier version left them, or they were given as the host was removed.
  if (host.record.removed()) return write(host, began, {});
  if (!host.up() && table_.has_undated_check(host)) return date_checks(host, began);
  if (!host.up() || !under_way_.insert(&host).second) return;
  const auto methods = [this, &host, began] {
    std::vector<v1::PowerMethod> free_of_doubt;
    if (began != revisions_of(host)) return free_of_doubt;
    std::ranges::copy_if(table_.of(host).record.methods(), std::back_inserter(free_of_doubt),
                         [&](const v1::PowerMethod& method) { return table_.doubt_about(method, host).empty(); });
    return free_of_doubt;
  };
  calls_.read(host, DeviceCalls::kCheck, methods, [this, &host, began](const std::vector<MethodResult>& results) {
    under_way_.erase(&host);
    began == revisions_of(host) ? on_results(host, began, results) : schedule_.visit_within(host, 0s);
  });
}

void DeviceChecker::on_results(const Host& host, Revisions began, const std::vector<MethodResult>& results) {
  Failure& failure = failures_[&host];
  // A method that begins to read off gets the whole time, however long another has failed. So `devices` is 0 until
  // then. No write of the devices' record starts the time again, since a failing method may cause any number of those.
  const bool one_reads_off = std::ranges::any_of(
      results, [&](const MethodResult& result) { return result.off > 0 && table_.is_checked(result.method, host); });
  if (failure.revisions.host != began.host || (one_reads_off && failure.revisions.devices == 0))
    failure.since = context_.now();
  failure.revisions = {began.host, one_reads_off ? began.devices : 0};
  const Duration failing_for = context_.now() - failure.since;

  cluster::PowerRecord record = table_.of(host).record;
  bool failed = false;
  bool changed = record.checked_run() != host.record.run();
  record.set_checked_run(host.record.run());
  for (v1::PowerMethod& method : *record.mutable_methods()) {
    const auto result = std::ranges::find(results, describe(method), [](auto& each) { return describe(each.method); });
    const bool was_read = result != results.end();
    const bool passed = was_read && result->all_on();
    const bool reads_off = was_read && result->off > 0;
    failed |= !passed;
    const bool was_checked = table_.is_checked(method, host);
    if (was_checked && reads_off && failing_for < kTimeToMissAHost) continue;
    const std::string problem = !was_read   ? table_.doubt_about(method, host)
                                : reads_off ? describe(method) + ": it reads off, though the host is up"
                                            : result->error;
    // One that only fails to answer is still the right one.
    const bool checked = passed || (was_checked && was_read && !reads_off && !result->names_other_machine);
    changed |= checked != method.checked() || without_figures(problem) != without_figures(method.problem());
    method.set_checked(checked);
    method.set_problem(problem);
  }
  if (failed && table_.has_undated_check(host)) return date_checks(host, began);
  if (!failed) failures_.erase(&host);
  schedule_.visit_within(host, failed ? std::clamp(failing_for / 2, kShortestRetry, kLongestRetry) : kCheckEvery);
  if (changed) write(host, began, record);
}

// Only a check, an operator's word or a hold writes the record. So if it never had a hold, and is newer than the run,
// its checks hold for that run. It costs a read, so it is done only where no new check has passed.
void DeviceChecker::date_checks(const Host& host, Revisions began) {
  context_.commit({.reads = {{keys::kRun + host.name}}}, [this, &host, began](const store::Outcome& outcome) {
    if (unknown(outcome) || began != revisions_of(host)) return schedule_.visit_within(host, 1s);
    const store::Entry* run = found(outcome, keys::kRun + host.name);
    cluster::PowerRecord record = table_.of(host).record;
    const bool is_of_this_run = run && run->revision < began.devices && record.absence() == 0;
    for (v1::PowerMethod& method : *record.mutable_methods()) {
      if (is_trusted(method) && (!is_of_this_run || !method.problem().empty())) method.set_checked(false);
    }
    record.set_checked_run(host.record.run());
    write(host, began, record);
    schedule_.visit_within(host, kShortestRetry);
  });
}

void DeviceChecker::write(const Host& host, Revisions began, const cluster::PowerRecord& record) {
  store::Transaction transaction{.conditions = {{.key = keys::kHost + host.name, .revision = began.host}}};
  swap_in(transaction, keys::kPower + host.name, began.devices, record);
  context_.commit(std::move(transaction), [this, &host](const store::Outcome& outcome) {
    if (!committed(outcome)) schedule_.visit_within(host, 1s);
  });
}

}  // namespace baton::control
