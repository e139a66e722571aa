// The API's call that changes a VM's policy, and the limits on one.
#include "control/api/policies.h"

#include "control/hosts/unrecorded.h"
#include "control/migrations/schedule.h"
#include "control/migrations/vm_policy.h"
#include "control/orders/pending.h"
#include "control/requests/checks.h"
#include "control/requests/etags.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// Each placement of a VM looks at the whole of its group.
constexpr size_t kLargestGroup = 1000;
constexpr Duration kLongestNotice = 30 * 24h;
constexpr Duration kLongestPause = 10min;

// The policy, with the request's fields replaced.
v1::VmPolicy changed(v1::VmPolicy policy, const v1::SetVmPolicyRequest& request) {
  v1::VmPolicy given = request.policy();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  for (const std::string& name : Names(request.fields().begin(), request.fields().end()))
    fields.push_back(v1::VmPolicy::descriptor()->FindFieldByName(name));
  v1::VmPolicy::GetReflection()->SwapFields(&policy, &given, fields);
  // A group's spread goes with it, unless the request asks for one.
  if (policy.group().empty() && request.policy().spread() == v1::VmPolicy::HOSTS) policy.clear_spread();
  // So do the limits of a last resort.
  if (policy.when_stuck() != v1::VmPolicy::PAUSE && request.policy().longest_pause_ms() == 0)
    policy.clear_longest_pause_ms();
  if (policy.when_stuck() != v1::VmPolicy::RESTART && request.policy().restart_notice_ms() == 0)
    policy.clear_restart_notice_ms();
  return policy;
}

// Its hosts then hear of a withdrawal or a stricter budget even if there is no planner.
void amend_migration(cluster::VmRecord& record, store::Transaction& transaction, const Fleet& fleet) {
  const Migration* migration = fleet.migration(record.migration());
  if (!migration || migration->stored().state() != v1::Migration::RUNNING) return;
  cluster::MigrationRecord amended = migration->record;
  apply_policy(amended, record.policy());
  brief_attempt(amended, record);
  swap_in(transaction, keys::kMigration + migration->name, migration->revision, amended);
}

// One of 0.3.0 would leave a guest stopped that had been shut down for a restart.
absl::Status check_controllers(const Parts& parts) {
  return require_of_controllers(parts, &cluster::MemberRecord::has_last_resorts, "--when-stuck");
}

absl::StatusOr<Calls::Write> plan_policy(const Parts& parts, const v1::SetVmPolicyRequest& request) {
  const Context& context = parts.context;
  const Fleet& fleet = context.fleet;
  const Vm* vm = fleet.vm(request.name());
  if (!vm) return no_such_vm(request.name(), context);
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), *vm, context);
  if (!seen.ok()) return seen.status();
  if (vm->record.deleting()) return refused("VM {} is being deleted", vm->name);
  const v1::VmPolicy& before = vm->record.policy();
  const v1::VmPolicy policy = changed(before, request);
  if (absl::Status status = validate(policy); !status.ok()) return status;
  cluster::VmRecord record = vm->record;
  if (absl::Status status = set_policy(record, policy, parts); !status.ok()) return status;

  const Calls::Subjects subjects{"policy of " + vm->name, {request.fields().begin(), request.fields().end()}};
  Calls::Write write{.names = {vm->name},
                     .vm_ids = {record.id()},
                     .detail = record.has_policy() ? policy.ShortDebugString() : "no policy",
                     .decides = {subjects}};
  if (policy.group() != before.group() || policy.spread() > before.spread()) {
    const Rivals rivals(vm->name, policy, fleet);
    for (const Host* host : hosts_occupied_by(*vm, fleet)) {
      if (rivals.near(*host))
        return refused("VM {} is on host {}, and {}; move one of them first", vm->name, host->name,
                       rivals.describe(*host));
      keep_apart(write.transaction, policy, *host, fleet);
    }
  }
  amend_migration(record, write.transaction, fleet);
  swap_in(write.transaction, vm->record, vm->revision, record);
  return unless_overtaken(std::move(write), subjects, seen, fleet);
}

}  // namespace

absl::Status require_of_controllers(const Parts& parts, bool (cluster::MemberRecord::*ability)() const,
                                    std::string_view what) {
  for (const auto& [name, colleague] : parts.membership.colleagues()) {
    const Member* member = colleague.live ? find(parts.context.fleet.members(), name) : nullptr;
    if (member && !std::invoke(ability, member->record))
      return refused("controller {} is too old to heed {}; upgrade it first", name, what);
  }
  return absl::OkStatus();
}

absl::Status validate(const v1::VmPolicy& policy) {
  Checks checks;
  v1::Settings limits;
  if (policy.pause_budget_ms() != 0) limits.set_pause_budget_ms(policy.pause_budget_ms());
  if (policy.max_guest_loss_ms() != 0) limits.set_max_guest_loss_ms(policy.max_guest_loss_ms());
  checks.also(validate(limits));
  if (!policy.group().empty()) checks.name("group", policy.group());
  checks.that(v1::VmPolicy::Spread_IsValid(policy.spread()), "the spread must be HOSTS or RACKS");
  checks.that(policy.spread() == v1::VmPolicy::HOSTS || !policy.group().empty(), "a spread over racks needs a group");
  checks.within("priority", policy.priority(), -kHighestPriority, kHighestPriority);
  checks.that(policy.notice_ms() <= to_ms(kLongestNotice), "the notice may be 30 days at most");
  checks.that(v1::VmPolicy::WhenStuck_IsValid(policy.when_stuck()), "when_stuck must be WAIT, PAUSE or RESTART");
  const bool pauses = policy.when_stuck() == v1::VmPolicy::PAUSE;
  checks.that(!pauses || policy.longest_pause_ms() != 0, "a long pause needs a limit; give --longest-pause");
  checks.that(pauses || policy.longest_pause_ms() == 0, "a longest pause needs --when-stuck pause");
  checks.that(from_ms(policy.longest_pause_ms()) <= kLongestPause, "the longest pause may be 10 minutes at most");
  checks.that(policy.when_stuck() == v1::VmPolicy::RESTART || policy.restart_notice_ms() == 0,
              "notice of a restart needs --when-stuck restart");
  checks.that(policy.restart_notice_ms() <= to_ms(kLongestNotice), "the notice of a restart may be 30 days at most");
  if (policy.has_window()) {
    checks.within("window.start_minute", policy.window().start_minute(), 0, kMinutesInAWeek - 1);
    checks.within("window.minutes", policy.window().minutes(), 1, kMinutesInAWeek);
  }
  return checks.status();
}

absl::Status set_policy(cluster::VmRecord& record, const v1::VmPolicy& policy, const Parts& parts) {
  const Context& context = parts.context;
  const Names& group = context.fleet.vms_in_group(policy.group());
  if (group.size() >= kLargestGroup && !group.contains(record.name()))
    return refused("group {} has {} VMs, which is the most; use another group", policy.group(), group.size());
  if (policy.notice_ms() == 0) record.clear_notice_from();
  if (policy.notice_ms() != 0 && record.policy().notice_ms() == 0) record.set_notice_from(context.clock.now_ms());
  if (policy.when_stuck() != record.policy().when_stuck()) {
    const bool allows_one = policy.when_stuck() != v1::VmPolicy::WAIT;
    if (absl::Status status = allows_one ? check_controllers(parts) : absl::OkStatus(); !status.ok()) return status;
    record.set_restart_allowed_at(policy.when_stuck() == v1::VmPolicy::RESTART ? context.clock.now_ms() : 0);
  }
  *record.mutable_policy() = policy;
  record.mutable_policy()->DiscardUnknownFields();
  if (record.policy().ByteSizeLong() == 0) record.clear_policy();
  return absl::OkStatus();
}

void Api::set_vm_policy(const Caller& caller, v1::SetVmPolicyRequest request, Reply<v1::Vm> reply) {
  Checks checks;
  checks.that(!request.fields().empty(), "there is nothing to change; name the policy's fields in `fields`");
  for (const std::string& field : request.fields()) {
    checks.that(v1::VmPolicy::descriptor()->FindFieldByName(field) != nullptr,
                fmt::format("a policy has no field named '{:.63}'", is_valid_name(field) ? field : "?"));
  }
  if (!checks.status().ok()) return reply(checks.status());
  parts_.calls.change(
      {caller, "SetVmPolicy", request}, std::move(reply), [this, request] { return plan_policy(parts_, request); },
      [this](const auto&, const cluster::Receipt& receipt) { return parts_.views.of_vm_in(receipt); },
      [&fleet = parts_.context.fleet](const cluster::Receipt& receipt) {
        const Vm* vm = vm_of(receipt, 0, fleet);
        return vm ? awaited_of_policy(*vm, fleet) : "";
      });
}

}  // namespace baton::control
