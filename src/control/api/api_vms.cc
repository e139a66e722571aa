// The API's calls on VMs.
#include <deque>
#include <ranges>

#include "control/api/mac_addresses.h"
#include "control/api/policies.h"
#include "control/api/selection.h"
#include "control/guests/new_guests.h"
#include "control/parts.h"
#include "control/placement/booking.h"
#include "control/requests/etags.h"
#include "control/requests/paging.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"
#include "hypervisor/backends.h"
#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

constexpr int kMostInOneCall = 1000;
// Sooner than the command line gives up its second try.
constexpr Duration kSayWhyAfter = 3500ms;

v1::Vm view_of(const Parts& parts, const Vm& vm) {
  v1::Vm view = parts.views.of(vm);
  if (const auto* last = parts.events.last_of(vm, &v1::FleetEvent::failure))
    *view.mutable_last_failure() = last->event();
  return view;
}

absl::StatusOr<v1::Vm> vm_named(const Parts& parts, const std::string& name, const Meanwhile& meanwhile = {}) {
  const Vm* vm = parts.context.fleet.vm(name);
  if (!vm) return no_such_vm(name, parts.context);
  v1::Vm view = view_of(parts, *vm);
  view.set_etag(etag_of(*vm, parts.context, meanwhile));
  const Reports::OfVm& report = parts.reports.of_vm(name);
  if (report.epoch >= vm->record.epoch()) view.set_started_from(report.started_from);
  // A host says it in only one heartbeat, which this controller may have missed.
  if (view.started_from().empty() && vm->record.started_epoch() == vm->record.epoch())
    view.set_started_from(vm->record.started_from());
  return view;
}

absl::StatusOr<const Host*> first_host(const Parts& parts, const v1::CreateVmRequest& request) {
  const Fleet& fleet = parts.context.fleet;
  Wish wish{.need = Need::to_boot(request.spec()), .rivals = {request.name(), request.policy(), fleet}};
  wish.need.requirements.storage = request.storage();
  if (!request.host().empty()) return usable_host(request.host(), wish, fleet, parts.placement);
  const Placement::Choice choice = parts.placement.choose(wish);
  if (choice.host) return choice.host;
  // As is so for a moment after a restore.
  if (choice.reason == v1::REASON_NONE && std::ranges::none_of(fleet.hosts() | std::views::values, &Host::up)) {
    return absl::UnavailableError("no host is reachable; repeat the call once `baton host list` shows one up");
  }
  if (choice.reason == v1::REASON_NONE && !std::ranges::includes(fleet.fenced_hosts(), fleet.unaccounted_hosts())) {
    return absl::UnavailableError(
        "no host that has reported since the restore has room; repeat the call once more have");
  }
  return refusal_of(parts.placement.explain(wish));
}

absl::StatusOr<Calls::Write> plan_create(Parts& parts, const v1::CreateVmRequest& request, Time arrived) {
  const Fleet& fleet = parts.context.fleet;
  if (fleet.vm(request.name())) {
    return absl::AlreadyExistsError(fmt::format("there is already a VM named {}; choose another name", request.name()));
  }
  if (absl::Status status = check_unlisted(request.name(), absl::StatusCode::kAlreadyExists, parts.context);
      !status.ok())
    return status;
  if (!request.name_is_new()) {
    absl::Status status = check_all_reported(/*for_a_name=*/true, parts.context);
    if (!status.ok()) return status;
    if (parts.context.awaits_majority()) {
      constexpr std::string_view kWhy =
          "too few hosts have attached to show that the store has lost no VM of this name; see `baton cluster show`. "
          "Or, if no other VM can have the name, add --name-is-new";
      return parts.context.now() < arrived + kSayWhyAfter ? not_yet(kWhy) : ask_again(kWhy);
    }
  }
  parts.recovery_room.update();
  const absl::StatusOr<const Host*> chosen = first_host(parts, request);
  if (!chosen.ok()) return chosen.status();
  const Host& host = **chosen;
  const uint32_t reserve = parts.power.table.policy().reserve_percent();
  if (reserve > 0 && parts.spare_room.percent_without({}, Resources::of(request.spec())) < reserve) {
    return absl::ResourceExhaustedError(fmt::format(
        "{}% of the fleet is kept free for restarts; add a host, or lower `baton fencing set --reserve`", reserve));
  }
  if (reserve > 0 && parts.spare_room.is_anothers_turn(SpareRoom::Booker::kCreations))
    return not_yet("others are taking turns at the fleet's spare room; repeat the call");

  cluster::VmRecord record;
  record.set_name(request.name());
  *record.mutable_spec() = request.spec();
  complete_new_guest(*record.mutable_spec(), host, fleet);
  if (absl::Status status = set_policy(record, request.policy(), parts); !status.ok()) return status;
  record.set_id(parts.context.new_id());
  migration::make_current(record, parts.context.store.position(), parts.context.new_id());
  record.set_owner(host.name);
  if (hypervisor::is_real_guest(record.spec()) && !host.record.storage().unconfirmed())
    record.set_storage(host.record.storage().id());
  record.set_newly_placed(!request.name_is_new());
  record.set_epoch(std::max(fleet.caught_up(), fleet.shown()));
  record.set_first_epoch(record.epoch());
  record.set_last_attempt(record.epoch());

  Calls::Write write{.transaction = {.conditions = {parts.context.store.in_this_timeline()}},
                     .names = {request.name()},
                     .vm_ids = {record.id()}};
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), parts.context);
  if (absl::Status status = yield_to_later_calls(write, existence_of(request.name()), seen, fleet); !status.ok())
    return status;
  if (absl::Status status = reserve_mac_addresses(write.transaction, record, fleet); !status.ok()) return status;
  keep_off_unseen_cordons(write.transaction, host, fleet);
  book(write.transaction, host, parts.context);
  if (reserve > 0) parts.spare_room.book_for_vm(write.transaction);
  keep_apart(write.transaction, record.policy(), host, fleet);
  swap_in(write.transaction, keys::kVm + request.name(), 0, record);
  const HoldId hold = parts.placement.hold(request.name(), host, Resources::of(request.spec()), Bytes{}, nullptr);
  write.afterwards = [&parts, hold, reserve, arrived](const store::Outcome& outcome) {
    if (reserve > 0 && outcome.kind == store::Outcome::Kind::kConflict)
      parts.spare_room.on_conflict(SpareRoom::Booker::kCreations, arrived);
    after_creation(outcome, parts.context);
    parts.placement.release(hold);
  };
  return write;
}

// The owner stops the VM's process, and then removes the record.
absl::StatusOr<Calls::Write> plan_delete(const Context& context, const v1::ChangeRequest& request) {
  const std::string& name = request.name();
  const Vm* vm = context.fleet.vm(name);
  if (!vm) return no_such_vm(name, context);
  // To cancel a drain's migration first would be no use, since the drain would start another.
  const Migration* migration = context.fleet.migration(vm->record.migration());
  if (!vm->record.migration().empty() && !migration)
    return not_yet("its migration has only just begun; repeat the call");
  if (migration && migration->stored().drain().empty() && migration->stored().separates_from().empty()) {
    return refused("VM {} is migrating; wait for migration {} or cancel it", name, migration->name);
  }
  if (!is_of_same_vm(request.etag(), *vm, context)) return has_changed("VM", name);
  cluster::VmRecord record = vm->record;
  Calls::Write write{.names = {name}, .vm_ids = {record.id()}, .decides = {existence_of(name)}};
  if (migration) {
    cluster::MigrationRecord cancelled = migration->record;
    cancelled.set_cancel(true);
    cancelled.set_deletes_vm(true);
    brief_attempt(cancelled, record);
    swap_in(write.transaction, keys::kMigration + migration->name, migration->revision, cancelled);
  } else {
    record.set_deleting(true);
  }
  swap_in(write.transaction, vm->record, vm->revision, record);
  return write;
}

v1::Vm unrecorded_view(const std::string& host, const cluster::Copy& copy, const Context& context,
                       const Meanwhile& meanwhile) {
  v1::Vm view;
  view.set_name(copy.vm());
  *view.mutable_spec() = copy.spec();
  view.set_state(v1::Vm::UNRECORDED);
  view.set_host(host);
  view.set_epoch(copy.epoch());
  view.set_etag(etag_of(host, copy, context, meanwhile));
  view.set_waiting_for(advice_on(host, copy, context));
  return view;
}

// They follow the recorded VMs, on the last page. If there are too many, the rest show once these are dealt with.
void add_unrecorded(const Context& context, const v1::ListVmsRequest& request, const Meanwhile& meanwhile,
                    v1::ListVmsResponse& response) {
  const bool wanted = request.states().empty() || std::ranges::count(request.states(), v1::Vm::UNRECORDED) > 0;
  if (!wanted || request.only_down() || !response.next_page_token().empty()) return;
  const int most = response.vms_size() + kMostInOneCall;
  PageBytes bytes{.enough = 1 << 20};
  for (const auto& [name, holders] : context.fleet.hosts_by_unrecorded_vm().groups()) {
    for (const auto& [host, copy] : unrecorded_copies_of(name, context)) {
      if (response.vms_size() == most || bytes.full()) return;
      if (!request.host().empty() && request.host() != host) continue;
      bytes.count(*response.add_vms() = unrecorded_view(host, *copy, context, meanwhile));
    }
  }
}

// Creates the VMs of one group, or else of one host, one after another, so that they do not conflict. The others go
// side by side.
class Batch : public std::enable_shared_from_this<Batch> {
 public:
  Batch(Api& api, Principal principal, Caller caller, v1::CreateVmsRequest request, Reply<v1::CreateVmsResponse> reply)
      : api_(api),
        principal_(std::move(principal)),
        caller_(std::move(caller)),
        request_(std::move(request)),
        reply_(std::move(reply)) {}

  void start() {
    for (int i = 0; i < request_.vms_size(); ++i) {
      const std::string& host = request_.vms(i).host();
      const std::string& group = request_.vms(i).policy().group();
      lanes_[!group.empty() ? "group/" + group : host.empty() ? fmt::format("/{}", i) : host].push_back(i);
    }
    unanswered_ = request_.vms_size();
    for (auto& [host, lane] : lanes_) create_next(lane);
  }

 private:
  void create_next(std::deque<int>& lane) {
    if (lane.empty()) return;
    const int index = lane.front();
    lane.pop_front();
    api_.create_vm(caller_, request_.vms(index), [self = shared_from_this(), &lane, index](const auto& vm) {
      self->on_created(index, vm.status());
      if (!lane.empty()) self->api_.run_for(self->principal_, [self, &lane] { self->create_next(lane); });
    });
  }

  void on_created(int index, const absl::Status& status) {
    // An unknown outcome comes first, since only a repeat can settle it.
    if (!status.ok()) failures_[{is_final(status), index}] = status;
    if (--unanswered_ > 0) return;
    failures_.empty() ? reply_(v1::CreateVmsResponse{}) : reply_(failures_.begin()->second);
  }

  Api& api_;
  const Principal principal_;
  const Caller caller_;
  const v1::CreateVmsRequest request_;
  const Reply<v1::CreateVmsResponse> reply_;
  std::map<std::string, std::deque<int>> lanes_;
  std::map<std::pair<bool, int>, absl::Status> failures_;
  int unanswered_ = 0;
};

}  // namespace

void Api::create_vm(const Caller& caller, v1::CreateVmRequest request, Reply<v1::Vm> reply) {
  absl::Status status = validate_name("VM", request.name());
  status.Update(validate(request.spec(), parts_.context.options));
  status.Update(validate(request.policy()));
  if (!request.storage().empty()) status.Update(validate_name("storage", request.storage()));
  if (!status.ok()) return reply(status);
  // A group's hosts may have changed by the time of a repeat, so the one chosen is no part of what its key stands for.
  v1::CreateVmRequest asked = request;
  if (!asked.host_group().empty()) asked.clear_host();
  parts_.calls.change(
      {caller, "CreateVm", asked}, std::move(reply),
      [this, request, arrived = parts_.context.now()] { return plan_create(parts_, request, arrived); },
      // It was created, even if it has been deleted since.
      [this](const auto& names, const cluster::Receipt& receipt) {
        return vm_of(receipt, 0, parts_.context.fleet) ? *vm_named(parts_, names[0]) : Views::of_deleted_vm(names[0]);
      });
}

void Api::create_vms(const Caller& caller, v1::CreateVmsRequest request, Reply<v1::CreateVmsResponse> reply) {
  if (request.vms().empty()) return reply(v1::CreateVmsResponse{});
  if (request.vms_size() > kMostInOneCall) {
    return reply(absl::InvalidArgumentError(fmt::format("at most {} VMs can be created in one call", kMostInOneCall)));
  }
  std::make_shared<Batch>(*this, parts_.calls.queue().running_for(), caller, std::move(request), std::move(reply))
      ->start();
}

void Api::get_vm(v1::GetRequest request, Reply<v1::Vm> reply) {
  parts_.calls.read(request, std::move(reply), [this, request]() -> absl::StatusOr<v1::Vm> {
    const absl::StatusOr<Duration> waited = waited_for(request, parts_.context);
    if (!waited.ok()) return waited.status();
    return vm_named(parts_, request.name(), look_back(*waited, parts_.context));
  });
}

void Api::list_vms(v1::ListVmsRequest request, Reply<v1::ListVmsResponse> reply) {
  parts_.calls.read(request, std::move(reply), [this, request]() -> absl::StatusOr<v1::ListVmsResponse> {
    const Fleet& fleet = parts_.context.fleet;
    v1::ListVmsResponse response;
    PageBytes bytes;
    const absl::StatusOr<Duration> waited = waited_for(request, parts_.context);
    if (!waited.ok()) return waited.status();
    const Meanwhile meanwhile = look_back(*waited, parts_.context);
    const auto add = [&](const std::string& name) {
      const Vm& vm = *fleet.vm(name);
      if (request.only_down() && !parts_.down_vms.all().contains(name)) return false;
      if (!request.states().empty() && std::ranges::count(request.states(), parts_.views.state_of(vm)) == 0)
        return false;
      v1::Vm& view = *response.add_vms() = view_of(parts_, vm);
      if (*waited > 0s) view.set_etag(etag_of(vm, parts_.context, meanwhile));
      bytes.count(view);
      return true;
    };
    if (request.states_size() == 1 && request.states(0) == v1::Vm::UNRECORDED) {
      add_unrecorded(parts_.context, request, meanwhile, response);
      return response;
    }
    if (request.host().empty()) {
      const bool wants_running = request.states().empty() || std::ranges::count(request.states(), v1::Vm::RUNNING) > 0;
      const auto fill_from = [&](const auto& candidates) { return fill_page(candidates, request.page(), add, bytes); };
      response.set_next_page_token(request.only_down() ? fill_from(parts_.down_vms.all())
                                   : wants_running     ? fill_from(fleet.vms())
                                                       : fill_from(parts_.down_vms.not_at_rest()));
      add_unrecorded(parts_.context, request, meanwhile, response);
      return response;
    }
    const Host* host = fleet.host(request.host());
    if (!host) return not_found("host", request.host());
    Names owned;
    for (const Vm* vm : host->vms) {
      if (vm->owner == host) owned.insert(vm->name);
    }
    response.set_next_page_token(fill_page(owned, request.page(), add, bytes));
    add_unrecorded(parts_.context, request, meanwhile, response);
    return response;
  });
}

void Api::delete_vm(const Caller& caller, v1::ChangeRequest request, Reply<v1::Vm> reply) {
  parts_.calls.change(
      {caller, "DeleteVm", request}, std::move(reply), [this, request] { return plan_delete(parts_.context, request); },
      [this](const auto& names, const cluster::Receipt& receipt) {
        const Vm* vm = vm_of(receipt, 0, parts_.context.fleet);
        // One that is not being deleted has had a copy adopted since.
        return vm && (vm->record.deleting() || !receipt.vm_ids().empty()) ? parts_.views.of(*vm)
                                                                          : Views::of_deleted_vm(names[0]);
      });
}

}  // namespace baton::control
