// Starts a rollout in each cell with no place, and leaves the places and halts to a Steward.
#include "cli/rollouts/across_cells.h"

#include <fmt/core.h>
#include <google/protobuf/text_format.h>

#include <ranges>
#include <set>

#include "cli/commands/zone/parts.h"
#include "cli/rollouts/crew.h"

namespace baton::cli {
namespace {

using v1::Rollout;
using v1::ZoneShare;

// One cell may come to hold them all, and would refuse more.
void check_limit(uint32_t max_hosts) {
  constexpr uint32_t kLargestWindow = 10'000;
  if (max_hosts == 0 || max_hosts > kLargestWindow) throw Error(Exit::kBadInput, "--max-hosts must be from 1 to 10000");
}

Parts<Rollout> look_for(Zone& zone, const std::string& name) {
  Parts<Rollout> parts = zone.gather([&](const auto&, Client& client) { return client.get(&Stub::GetRollout, name); });
  for (const auto& [cell, part] : parts.answers) {
    const auto& [first_cell, first] = *parts.answers.begin();
    if (cell == first_cell || (part.has_zone() && part.zone().id() == first.zone().id())) continue;
    throw Error(Exit::kRefused, fmt::format("cells {} and {} have different rollouts named {}; choose one with --cell",
                                            first_cell, cell, name));
  }
  return narrowed(std::move(parts), zone);
}

Parts<Rollout> find(Context& context, const std::string& name) {
  Zone zone = context.zone();
  return look_for(zone, name).require_some();
}

const Rollout& any_of(const Parts<Rollout>& parts) {
  return parts.answers.begin()->second;
}

// For what needs a steward.
Parts<Rollout> find_shared(Context& context, const std::string& name) {
  Parts<Rollout> parts = find(context, name);
  if (any_of(parts).has_zone()) return parts;
  throw Error(Exit::kRefused,
              fmt::format("rollout {} is of one cell alone; add --cell {}", name, parts.answers.begin()->first));
}

View view_of(const std::string& name, const Parts<Rollout>& parts) {
  uint32_t done = 0;
  uint32_t hosts = 0;
  uint32_t out = 0;
  const ZoneShare* newest = &any_of(parts).zone();
  std::string outcomes;
  for (const auto& [cell, part] : parts.answers) {
    const Rollout::Counts& counts = part.counts();
    done += counts.done();
    hosts += counts.pending() + counts.emptying() + counts.ready() + counts.done() + counts.failed() + counts.blocked();
    out += part.places_taken();
    if (part.zone().limit_edition() > newest->limit_edition()) newest = &part.zone();
    if (part.state() == Rollout::DRY_RUN || !part.waiting_for().empty() || counts.failed() + counts.blocked() > 0)
      outcomes += fmt::format("In cell {}: {}", cell, outcome(part));
  }
  const uint32_t limit = any_of(parts).has_zone() ? newest->limit() : any_of(parts).limits().max_hosts();
  View view = view_of_parts(name, parts,
                            fmt::format("Rollout {}: {} of {} done; {} out, of at most {}.\n", name, done,
                                        counted(hosts, "host"), out, limit));
  view.text += outcomes;
  view.last = parts.missing.empty() && cells_at_work(parts).empty();
  return view;
}

// Unlike the binary form, the text has labels in order.
std::string hash_of(const google::protobuf::Message& message) {
  std::string text;
  google::protobuf::TextFormat::PrintToString(message, &text);
  return zone_id_of(text);
}

std::string id_without_limits(v1::StartRolloutRequest request, const ZoneShare& share) {
  request.clear_limits();
  *request.mutable_zone()->mutable_cells() = share.cells();
  return hash_of(request);
}

// The same request for the same cells has the same id, so a repeat finds its own rollout, and no other does.
std::string id_of(const v1::StartRolloutRequest& request, const ZoneShare& share) {
  return id_without_limits(request, share) + hash_of(request.limits()).substr(kZoneDrainPrefix.size());
}

// With its first limits, or with those that it has now.
bool is_repeat(const v1::StartRolloutRequest& request, const Rollout& part) {
  const ZoneShare& share = part.zone();
  v1::RolloutLimits present = part.limits();
  present.set_max_hosts(share.limit());
  present.set_cap_bytes_per_s(share.cap_bytes_per_s());
  v1::RolloutLimits asked = request.limits();
  asked.set_max_failures(std::max(asked.max_failures(), 1U));
  // The reserve for restarts may have raised it.
  asked.set_reserve_percent(std::max(asked.reserve_percent(), present.reserve_percent()));
  return share.id() == id_of(request, share) ||
         (share.id().starts_with(id_without_limits(request, share)) && hash_of(asked) == hash_of(present));
}

v1::StartRolloutRequest request_for(const std::string& cell, v1::StartRolloutRequest request,
                                    const Selectors& selectors) {
  if (!request.all_hosts()) *request.mutable_selector() = selectors.at(cell);
  request.mutable_limits()->set_cap_bytes_per_s(first_cap(request.limits().cap_bytes_per_s(), selectors));
  return request;
}

void dry_run(Context& context, const v1::StartRolloutRequest& request, const Selectors& selectors) {
  const auto cells = selectors | std::views::keys;
  Parts<Rollout> parts;
  for (const std::string& cell : cells) parts.answers[cell];
  call_in_cells(
      context, {cells.begin(), cells.end()}, "Nothing was changed", [&](Context& cell, const std::string& name) {
        parts.answers.at(name) = cell.client().call(&Stub::StartRollout, request_for(name, request, selectors));
      });
  for (const auto& [cell, part] : parts.answers) {
    if (part.counts().blocked() > 0) context.exit = Exit::kFailed;
  }
  context.print(view_of(request.name(), parts));
}

void create(Context& context, const v1::StartRolloutRequest& request, const Selectors& selectors) {
  ZoneShare share = first_share("", selectors, request.limits().max_hosts(), request.limits().cap_bytes_per_s());
  share.set_id(id_of(request, share));
  const std::string advice =
      fmt::format("No host is begun until every cell has it: repeat this command, or run 'baton rollout cancel {}'",
                  request.name());
  call_in_cells(context, {share.cells().begin(), share.cells().end()}, advice,
                [&](Context& cell, const std::string& name) {
                  v1::StartRolloutRequest own = request_for(name, request, selectors);
                  *own.mutable_zone() = share;
                  own.mutable_zone()->set_cell(name);
                  own.mutable_limits()->set_max_hosts(0);
                  cell.client().call(&Stub::StartRollout, cell.dated(own));
                });
}

// A cell that lacks a rollout which has started must not get it again: it has forgotten which hosts are done.
bool needs_creating(const Parts<Rollout>& parts, const v1::StartRolloutRequest& request) {
  if (parts.answers.empty()) return true;
  const auto is_repeated = [&](const Rollout& part) { return is_repeat(request, part); };
  if (std::ranges::none_of(parts.answers | std::views::values, is_repeated)) {
    throw Error(
        Exit::kRefused,
        fmt::format("rollout {0} was started with other hosts, limits or settings; carry on with 'baton rollout "
                    "work {0}', or choose another name",
                    request.name()));
  }
  const auto is_starting = [](const Rollout& part) {
    return part.zone().stage() == ZoneShare::STARTING && !is_over(part);
  };
  return !cells_without(parts).empty() && std::ranges::all_of(parts.answers | std::views::values, is_starting);
}

// A cell whose part has finished, or that has none, takes in no host that comes to match while the others go on.
void require_none_left_out(Context& context, const Parts<Rollout>& parts) {
  const Rollout& any = any_of(parts);
  const bool names_none = any.selector().hosts().empty() && any.selector().racks().empty();
  const auto found = context.zone().gather([&](const std::string& cell, Client& client) {
    std::set<std::string> left_out;
    const bool has_part = parts.answers.contains(cell);
    if (!has_part && !names_none) return left_out;
    v1::ListHostsRequest matching;
    *matching.mutable_selector() = (has_part ? parts.answers.at(cell) : any).selector();
    for (const v1::Host& host : client.list(matching, SIZE_MAX)) left_out.insert(host.spec().name());
    v1::ListRolloutHostsRequest maintained;
    maintained.set_rollout(any.name());
    if (!has_part) return left_out;
    for (const v1::RolloutHost& host : client.list(maintained, SIZE_MAX)) left_out.erase(host.name());
    return left_out;
  });
  for (const auto& [cell, hosts] : found.answers) {
    if (hosts.empty()) continue;
    throw Error(Exit::kFailed, fmt::format("it has left out {} of cell {}, such as {}, which came to match too late; "
                                           "start another rollout for those",
                                           counted(hosts.size(), "host"), cell, *hosts.begin()));
  }
}

void judge(Context& context, const Parts<Rollout>& parts, bool was_at_work) {
  const auto is_finished = [](const Rollout& each) { return each.state() == Rollout::FINISHED; };
  if (!cells_without(parts).empty() || !std::ranges::all_of(parts.answers | std::views::values, is_finished)) {
    context.exit = Exit::kFailed;
  } else if (!parts.missing.empty()) {
    throw Error(Exit::kUnreachable, describe(parts.missing) + "; repeat this command to carry on there");
  } else if (was_at_work) {
    require_none_left_out(context, parts);
  }
}

void work_to_the_end(Context& context, Steward<Rollout>& steward, const Rollout& part, const WorkerFlags& worker) {
  const bool was_at_work = !cells_at_work(steward.look()).empty();
  run_crew(context, steward, part, worker);
  const Parts<Rollout> parts = steward.settle().require_some();
  context.print(view_of(part.name(), parts));
  judge(context, parts, was_at_work);
}

void check_window(uint32_t max_hosts, uint32_t max_per_rack) {
  if (max_per_rack <= max_hosts) return;
  throw Error(Exit::kBadInput,
              "the limit for one rack is above that for the zone; lower --max-per-rack, or raise --max-hosts");
}

Rollout change(Context& cell, Client::Method<v1::ChangeRequest, Rollout> call, const std::string& name) {
  return cell.client().call(call, cell.dated(cell.change(name)));
}

void excuse_failures(Client& client, const std::string& name) {
  v1::UpdateRolloutRequest request;
  request.set_name(name);
  request.set_idempotency_key(new_idempotency_key());
  request.set_etag(client.get(&Stub::GetCluster, "").etag());
  ZoneShare& share = *request.mutable_zone() = client.get(&Stub::GetRollout, name).zone();
  share.set_failures_are_excused(true);
  share.set_version(share.version() + 1);
  client.call(&Stub::UpdateRollout, request);
}

// What would be left of a halt with that many failures allowed.
std::string reason_to_halt_at(uint32_t max_failures, Parts<Rollout> parts) {
  for (auto& [cell, part] : parts.answers) {
    const bool may_end = !part.halt_reason().empty() || part.failures() >= part.limits().max_failures();
    if (part.state() == Rollout::HALTED && may_end) part.set_state(Rollout::RUNNING);
    part.mutable_limits()->set_max_failures(max_failures);
  }
  return reason_to_halt(parts.answers);
}

// Every cause of a halt is put away first, or a steward would halt the cells that are resumed sooner than it.
void resume(Context& context, Parts<Rollout>& parts) {
  const std::string name = any_of(parts).name();
  if (const Missing silent = silent_among(parts.missing, context); !silent.empty()) {
    throw Error(Exit::kUnreachable,
                describe(silent) + ", so nothing was resumed. To go on without, name the other cells with --cell");
  }
  // After a restore, this is how a cell learns again which places it has given away.
  parts = Steward<Rollout>(context.zone(), any_of(parts)).settle().require_some();
  std::vector<std::string> with_cause;
  for (const auto& [cell, part] : parts.answers) {
    if (part.state() == Rollout::HALTED || (part.failures() > 0 && !part.zone().failures_are_excused()))
      with_cause.push_back(cell);
  }
  std::map<std::string, std::string> etags;
  for (const std::string& cell : with_cause) etags[cell];
  call_in_cells(context, with_cause, "Repeat this command", [&](Context& cell, const std::string& cell_name) {
    if (is_over(parts.answers.at(cell_name))) return excuse_failures(cell.client(), name);
    cell.flags.idempotency_key = new_idempotency_key();
    change(cell, &Stub::PauseRollout, name);
    etags.at(cell_name) = cell.client().get(&Stub::GetCluster, "").etag();
  });
  call_in_cells(context, cells_at_work(parts), "Repeat this command", [&](Context& cell, const std::string& cell_name) {
    // The pause is later than the command's own etag, and so may be a halt that was spread meanwhile.
    cell.flags.etags = {etags.contains(cell_name) ? etags.at(cell_name) : cell.etag()};
    parts.answers.at(cell_name) = change(cell, &Stub::ResumeRollout, name);
  });
}

}  // namespace

void start_across_cells(Context& context, const v1::StartRolloutRequest& request, const WorkerFlags& worker) {
  Zone zone = context.zone();
  check_limit(request.limits().max_hosts());
  if (request.dry_run()) return dry_run(context, request, split(zone, request.selector()));
  check_window(request.limits().max_hosts(), request.limits().max_per_rack());
  Parts<Rollout> parts = look_for(zone, request.name());
  if (needs_creating(parts, request)) {
    create(context, request, split(zone, request.selector()));
    parts = look_for(zone, request.name()).require_some();
  } else if (parts.missing.empty() && cells_at_work(parts).empty()) {
    context.say("A rollout of this name is already over. For another pass, choose a new name.\n");
  }
  Steward<Rollout> steward(std::move(zone), any_of(parts));
  const Rollout part = any_of(parts);
  parts = steward.settle().require_some();
  const View view = view_of(request.name(), parts);
  if (worker.command.empty()) {
    context.print(view);
    if (!parts.missing.empty()) context.exit = Exit::kPartial;
    return;
  }
  if (!view.last) context.say(view.text + "If this command is stopped, repeat it to carry on.\n");
  await_own_work([&] { work_to_the_end(context, steward, part, worker); });
}

void work_across_cells(Context& context, const std::string& name, const WorkerFlags& worker) {
  const Rollout part = any_of(find_shared(context, name));
  Steward<Rollout> steward(context.zone(), part);
  work_to_the_end(context, steward, part, worker);
}

void tend_across_cells(Context& context, const std::string& name) {
  if (!context.spans_cells()) {
    context.client().get(&Stub::GetRollout, name);
    throw Error(Exit::kRefused, "tending is for several cells at once; give --zone, and no --cell");
  }
  Steward<Rollout> steward(context.zone(), any_of(find_shared(context, name)));
  const bool was_at_work = !cells_at_work(steward.look()).empty();
  Parts<Rollout> parts;
  context.follow([&] {
    parts = steward.look().require_some();
    const bool ends = view_of(name, parts).last || !reason_to_halt(parts.answers).empty();
    if (ends) parts = steward.settle();
    if (!ends) context.limit_wait(fmt::format("the rollout goes on; see 'baton rollout show {}'", name));
    View view = view_of(name, parts);
    view.last = ends;
    return view;
  });
  judge(context, parts, was_at_work);
}

void show_rollout_across_cells(Context& context, const std::string& name) {
  Zone zone = context.zone();
  Parts<Rollout> parts;
  context.show([&] { return view_of(name, parts = look_for(zone, name).require_some()); });
  if (!parts.missing.empty()) context.exit = Exit::kPartial;
}

void change_across_cells(Context& context, const std::string& name, Client::Method<v1::ChangeRequest, Rollout> call) {
  Parts<Rollout> parts = find_shared(context, name);
  if (cells_at_work(parts).empty() && parts.missing.empty() && call != &Stub::CancelRollout)
    throw Error(Exit::kRefused, fmt::format("rollout {} is already over; start another", name));
  if (call == &Stub::ResumeRollout) {
    resume(context, parts);
  } else {
    call_in_cells(
        context, cells_at_work(parts), "Repeat this command",
        [&](Context& cell, const std::string& cell_name) { parts.answers.at(cell_name) = change(cell, call, name); });
  }
  // The cells keep their records until they are told that it is over in all.
  if (call == &Stub::CancelRollout) Steward<Rollout>(context.zone(), any_of(parts)).settle();
  context.print(view_of(name, parts));
  require_no_missing(silent_among(parts.missing, context));
}

void update_across_cells(Context& context, const v1::UpdateRolloutRequest& request) {
  if (request.has_max_hosts()) check_limit(request.max_hosts());
  const Parts<Rollout> parts = find_shared(context, request.name());
  require_no_missing(parts.missing);
  if (cells_at_work(parts).empty())
    throw Error(Exit::kRefused, fmt::format("rollout {} is already over; start another", request.name()));
  if (const Rollout& part = any_of(parts); request.has_max_hosts() || request.has_max_per_rack()) {
    check_window(request.has_max_hosts() ? request.max_hosts() : part.zone().limit(),
                 request.has_max_per_rack() ? request.max_per_rack() : part.limits().max_per_rack());
  }
  v1::UpdateRolloutRequest same_in_all = request;
  same_in_all.clear_name();
  same_in_all.clear_max_hosts();
  same_in_all.clear_cap_bytes_per_s();
  if (same_in_all.ByteSizeLong() > 0) {
    same_in_all.set_name(request.name());
    if (request.has_max_failures()) same_in_all.set_halt_reason(reason_to_halt_at(request.max_failures(), parts));
    call_in_cells(context, cells_at_work(parts), "Repeat this command", [&](Context& cell, const std::string&) {
      cell.client().call(&Stub::UpdateRollout, cell.dated(same_in_all));
    });
  }
  NewLimits limits;
  if (request.has_max_hosts()) limits.limit = request.max_hosts();
  if (request.has_cap_bytes_per_s()) limits.cap_bytes_per_s = request.cap_bytes_per_s();
  context.print(view_of(request.name(), Steward<Rollout>(context.zone(), any_of(parts)).set(limits)));
}

v1::TakeRolloutHostResponse take_across_cells(Context& context, const v1::TakeRolloutHostRequest& request) {
  const Parts<Rollout> parts =
      Steward<Rollout>(context.zone(), any_of(find_shared(context, request.rollout()))).settle().require_some();
  for (const auto& [name, part] : parts.answers) {
    if (!may_hand_out_host(name, parts)) continue;
    Context cell = context.in_cell(name);
    v1::TakeRolloutHostResponse taken = cell.client().call(&Stub::TakeRolloutHost, cell.dated(request));
    if (taken.host().empty()) continue;
    context.flags.cells = {name};
    context.enter_cell();
    return taken;
  }
  v1::TakeRolloutHostResponse none;
  none.mutable_rollout()->set_name(request.rollout());
  const std::vector<std::string> at_work = cells_at_work(parts);
  if (!at_work.empty()) *none.mutable_rollout() = parts.answers.at(at_work.front());
  if (at_work.empty() && parts.missing.empty()) *none.mutable_rollout() = any_of(parts);
  return none;
}

void require_every_part(Context& context, const std::string& name) {
  if (!context.spans_cells() || name.empty()) return;
  const std::vector<std::string> without = cells_without(find(context, name));
  if (without.empty()) return;
  throw Error(Exit::kPartial,
              fmt::format("this answer is incomplete: cell {} has no record of the rollout", without[0]));
}

void tell_other_cells(Context& context, const std::string& name) {
  if (context.cells().size() < 2) return;
  const Rollout part = context.client().get(&Stub::GetRollout, name);
  if (!part.has_zone()) return;
  const auto cells = context.cells() | std::views::keys;
  const Missing missing = Steward<Rollout>(context.zone_of({cells.begin(), cells.end()}), part).settle().missing;
  if (!missing.empty()) fmt::print(stderr, "baton: the rollout may go on where {}\n", printable(describe(missing)));
}

}  // namespace baton::cli
