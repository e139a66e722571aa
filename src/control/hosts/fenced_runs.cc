// Each run on a host's record took over every process of the one before, so a fence covers those too.
#include "control/hosts/fenced_runs.h"

#include "control/state/keys.h"

namespace baton::control {
namespace {

// The host that waits for such a fence copies it to the shared storage within a second.
constexpr int kLostRunsKept = 16;

bool is_on_record(const Host& host, uint64_t run) {
  return run == host.record.run() || std::ranges::count(host.record.earlier_runs(), run) > 0;
}

}  // namespace

bool was_fenced(const Host& host, uint64_t run) {
  return host.record.fenced() || (run != 0 && run <= host.record.fenced_run());
}

bool is_covered_by_a_fence(const Host& host, uint64_t run) {
  return (is_on_record(host, run) && was_fenced(host, run)) ||
         std::ranges::count(host.record.fenced_lost_runs(), run) > 0;
}

bool is_named_only_by_a_claim(const std::string& host, uint64_t run, const Context& context, const Reports& reports) {
  const Host* known = context.fleet.host(host);
  if (run == 0 || !is_valid_name(host) || (known && known->record.run() == run)) return false;
  // A fence may be repeated after it has had its effect.
  return reports.blocks_a_claim(host, run) || (known && std::ranges::count(known->record.fenced_lost_runs(), run) > 0);
}

store::Transaction fence_lost_run(const std::string& host, uint64_t run, const Context& context) {
  const Host* known = context.fleet.host(host);
  cluster::HostRecord record = known ? known->record : cluster::HostRecord{};
  store::Transaction transaction;
  if (!known) {
    record.mutable_spec()->set_name(host);
    record.set_run(run);
    record.set_fenced(true);
    record.set_fenced_in(context.store.position().timeline());
    record.set_generation(context.store.position().generation());
    record.set_removed(true);
    transaction.puts.push_back({keys::kRun + host, keys::kFenced});
  } else if (auto& lost = *record.mutable_fenced_lost_runs(); std::ranges::count(lost, run) == 0) {
    if (lost.size() == kLostRunsKept) lost.erase(lost.begin());
    lost.Add(run);
  }
  swap_in(transaction, keys::kHost + host, known ? known->revision : 0, record);
  return transaction;
}

}  // namespace baton::control
