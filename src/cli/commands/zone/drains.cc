// A drain across cells. Its name is its ZoneShare.id; each part has a name of its own as well.
#include <fmt/core.h>

#include <ranges>

#include "cli/commands/zone/parts.h"

namespace baton::cli {
namespace {

using v1::Drain;

Drain part_in(Client& client, const std::string& id) {
  return client.get(&Stub::GetDrain, drain_with_id(client, id).name());
}

Parts<Drain> find(Zone& zone, const std::string& id) {
  const auto ask = [&](const std::string&, Client& client) { return part_in(client, id); };
  return narrowed(zone.gather(ask).require_some(), zone);
}

Parts<Drain> find(Context& context, const std::string& id) {
  Zone zone = context.zone();
  return find(zone, id);
}

View view_of(const std::string& id, const Parts<Drain>& parts) {
  Drain sum;
  for (const auto& [cell, part] : parts.answers) {
    sum.set_vms_total(sum.vms_total() + part.vms_total());
    sum.set_vms_moved(sum.vms_moved() + part.vms_moved());
    sum.set_vms_moving(sum.vms_moving() + part.vms_moving());
    sum.set_vms_blocked(sum.vms_blocked() + part.vms_blocked());
    sum.set_percent_done(sum.percent_done() + part.percent_done() * part.vms_total());
  }
  sum.set_percent_done(sum.vms_total() == 0 ? 100 : sum.percent_done() / sum.vms_total());
  View view = view_of_parts(id, parts, progress(sum));
  view.last = parts.missing.empty() && cells_at_work(parts).empty();
  return view;
}

std::string outcomes(const Parts<Drain>& parts) {
  std::string text;
  for (const auto& [cell, part] : parts.answers) text += fmt::format("In cell {}:\n{}", cell, outcome(part));
  return text;
}

void follow(Context& context, const std::string& id, Steward<Drain>& steward) {
  Parts<Drain> parts;
  Time complete_at = Time::clock::now();
  context.follow([&] {
    parts = steward.look().require_some();
    View view = view_of(id, parts);
    const auto is_awaited = [&](const std::string& cell) { return !parts.missing.contains(cell); };
    if (parts.missing.empty() || std::ranges::any_of(cells_at_work(parts), is_awaited))
      complete_at = Time::clock::now();
    const bool never_starts =
        parts.answers.begin()->second.zone().stage() == v1::ZoneShare::STARTING && !cells_without(parts).empty();
    view.last |= never_starts || Time::clock::now() - complete_at > context.flags.timeout;
    if (!view.last) context.limit_wait(fmt::format("the drain goes on; see 'baton drain show {}'", id));
    if (view.last) view.text = outcomes(parts) + lines_on_absent(parts.missing, cells_without(parts));
    return view;
  });
  if (!parts.missing.empty())
    throw Error(Exit::kUnreachable,
                fmt::format("{}; carry on with 'baton drain watch {}'", describe(parts.missing), id));
  const auto is_finished = [](const Drain& part) { return part.state() == Drain::FINISHED; };
  if (!cells_without(parts).empty() || !std::ranges::all_of(parts.answers | std::views::values, is_finished)) {
    context.exit = Exit::kFailed;
    return;
  }
  for (const auto& [name, part] : parts.answers) {
    Context cell = context.in_cell(name);
    require_safe_to_reboot(cell, part);
  }
}

void dry_run(Context& context, const v1::StartDrainRequest& request, const Selectors& selectors) {
  const auto cells = selectors | std::views::keys;
  Parts<Drain> parts;
  for (const auto& [cell, selector] : selectors) parts.answers[cell];
  call_in_cells(context, {cells.begin(), cells.end()}, "Nothing was changed",
                [&](Context& cell, const std::string& name) {
                  v1::StartDrainRequest own = request;
                  *own.mutable_selector() = selectors.at(name);
                  own.mutable_limits()->set_cap_bytes_per_s(first_cap(request.limits().cap_bytes_per_s(), selectors));
                  parts.answers.at(name) = cell.client().call(&Stub::StartDrain, own);
                });
  if (std::ranges::any_of(parts.answers | std::views::values, &Drain::vms_blocked)) context.exit = Exit::kFailed;
  context.print({outcomes(parts), view_of("", parts).json});
}

}  // namespace

bool start_across_cells(Context& context, const v1::StartDrainRequest& request, bool no_wait) {
  Zone zone = context.zone();
  const Selectors selectors = split(zone, request.selector());
  if (selectors.size() == 1 &&
      std::cmp_equal(selectors.begin()->second.racks_size(), request.selector().racks_size())) {
    context.flags.cells = {selectors.begin()->first};
    return false;
  }
  if (request.dry_run()) return dry_run(context, request, selectors), true;

  if (context.flags.idempotency_key.empty()) context.flags.idempotency_key = new_idempotency_key();
  const std::string& key = context.flags.idempotency_key;
  const std::string id = zone_id_of(key);
  const v1::ZoneShare share =
      first_share(id, selectors, request.limits().parallel(), request.limits().cap_bytes_per_s());
  const std::string advice = fmt::format(
      "Repeat this command with --idempotency-key {}, or undo it with 'baton host undrain --drain {}'", key, id);
  call_in_cells(context, {share.cells().begin(), share.cells().end()}, advice,
                [&](Context& cell, const std::string& name) {
                  v1::StartDrainRequest own = request;
                  *own.mutable_selector() = selectors.at(name);
                  *own.mutable_zone() = share;
                  own.mutable_zone()->set_cell(name);
                  own.mutable_limits()->set_parallel(0);
                  own.mutable_limits()->set_cap_bytes_per_s(first_cap(share.cap_bytes_per_s(), selectors));
                  own = cell.dated(own);
                  const Drain part = no_wait ? cell.client().call(&Stub::StartDrain, own)
                                             : cell.client().call_until_stored(&Stub::StartDrain, own);
                  const bool is_pending = !part.has_selector();
                  if (part.has_zone() || is_over(part) || is_pending) return;
                  v1::ChangeRequest cancel;
                  cancel.set_name(part.name());
                  cancel.set_idempotency_key(new_idempotency_key());
                  cancel.set_etag(cell.client().get(&Stub::GetCluster, "").etag());
                  cell.client().call(&Stub::CancelDrain, cancel);
                  throw Error(Exit::kRefused,
                              fmt::format("its controllers are of 0.3.0, and keep no share of a zone's limits, so "
                                          "drain {} was cancelled; upgrade them, and undrain its hosts",
                                          part.name()));
                });
  await_own_work([&] {
    Steward<Drain> steward(context.zone(), find(zone, id).answers.begin()->second);
    const std::string started = fmt::format("Started drain {} in {}.", id, counted(selectors.size(), "cell"));
    if (no_wait) {
      const Parts<Drain> parts = steward.settle();
      const bool has_limits = share.limit() > 0 || share.cap_bytes_per_s() > 0;
      const auto more = has_limits ? " Each keeps its share of the limits unless 'baton drain watch' runs.\n" : "\n";
      if (!parts.answers.empty()) context.print({started + more, view_of(id, parts).json});
      if (parts.missing.empty()) return;
      throw Error(Exit::kUnreachable, fmt::format("{}; run 'baton drain watch {}'", describe(parts.missing), id));
    }
    context.say(started + " Ctrl-C stops watching, and each cell then keeps its share of the limits.\n");
    follow(context, id, steward);
  });
  return true;
}

bool is_across_cells(Context& context, const std::string& drain) {
  return drain.starts_with(kZoneDrainPrefix) && !context.cells().empty();
}

std::string name_in_cell(Client& client, const std::string& drain) {
  return drain.starts_with(kZoneDrainPrefix) ? drain_with_id(client, drain).name() : drain;
}

std::vector<std::string> cells_of_drain(Context& context, const std::string& drain) {
  Zone zone = context.zone();
  Parts<Drain> parts = find(zone, drain);
  std::vector<std::string> cells;
  for (const auto& [cell, client] : zone.clients()) {
    if (parts.answers.contains(cell) || parts.missing.contains(cell)) cells.push_back(cell);
  }
  return cells;
}

void show_drain_across_cells(Context& context, const std::string& drain) {
  Zone zone = context.zone();
  Parts<Drain> parts;
  context.show([&] {
    View view = view_of(drain, parts = find(zone, drain));
    for (const auto& [cell, part] : parts.answers) {
      if (!part.waiting_for().empty())
        view.text += printable(fmt::format("In cell {}: {}", cell, part.waiting_for())) + "\n";
    }
    return view;
  });
  if (!parts.missing.empty()) context.exit = Exit::kPartial;
}

void follow_drain_across_cells(Context& context, const std::string& drain) {
  Steward<Drain> steward(context.zone(), find(context, drain).answers.begin()->second);
  follow(context, drain, steward);
}

void change_across_cells(Context& context, const std::string& drain, Client::Method<v1::ChangeRequest, Drain> call) {
  Parts<Drain> parts = find(context, drain);
  // After a restore, that is how a cell learns again which places it has given away.
  if (call == &Stub::ResumeDrain) {
    require_no_missing(silent_among(parts.missing, context));
    Steward<Drain>(context.zone(), parts.answers.begin()->second).settle();
  }
  call_in_cells(context, cells_at_work(parts), "Repeat this command", [&](Context& cell, const std::string& name) {
    Drain& part = parts.answers.at(name);
    part = cell.client().call(call, cell.dated(cell.change(part.name())));
  });
  context.print(view_of(drain, parts));
  require_no_missing(silent_among(parts.missing, context));
}

void update_across_cells(Context& context, const v1::UpdateDrainRequest& request) {
  Parts<Drain> parts = find(context, request.name());
  require_no_missing(parts.missing);
  if (cells_at_work(parts).empty()) throw Error(Exit::kRefused, fmt::format("drain {} is over", request.name()));
  if (request.has_per_host() || request.has_per_rack()) {
    call_in_cells(context, cells_at_work(parts), "Repeat this command", [&](Context& cell, const std::string& name) {
      v1::UpdateDrainRequest own = request;
      own.set_name(parts.answers.at(name).name());
      own.clear_parallel();
      own.clear_cap_bytes_per_s();
      cell.client().call(&Stub::UpdateDrain, cell.dated(own));
    });
  }
  NewLimits limits;
  if (request.has_parallel()) limits.limit = request.parallel();
  if (request.has_cap_bytes_per_s()) limits.cap_bytes_per_s = request.cap_bytes_per_s();
  context.print(view_of(request.name(), Steward<Drain>(context.zone(), parts.answers.begin()->second).set(limits)));
}

}  // namespace baton::cli
