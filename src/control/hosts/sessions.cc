// Greets hosts, relays their writes, and pushes them the records that name them.
#include "control/hosts/sessions.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "control/hosts/fenced_runs.h"
#include "control/placement/pools/host_storage.h"
#include "control/requests/validation.h"
#include "control/state/canonical_bytes.h"
#include "hypervisor/backends.h"

namespace baton::control {
namespace {

// A VM has two writes outstanding, and repeats them while the store is slow. More would only keep other hosts waiting.
constexpr size_t kWritesForEachVm = 8;
constexpr size_t kOtherWrites = 32;
constexpr Duration kRedirectAgainAfter = 10s;
constexpr Duration kLookAtStorageEvery = 10s;
constexpr Duration kRebalanceEvery = 100ms;
// Each costs another controller a TLS handshake, which takes milliseconds of CPU. Guests are in no hurry.
constexpr size_t kRedirectsAtOnce = 200;
// From all controllers together, since they may all be sending to one that has just returned.
constexpr size_t kGuestsAtOnce = 30;
// What it takes a controller to greet one host of a crowd, its handshake included.
constexpr Duration kGreeting = 2ms;
constexpr size_t kLookedAtOnce = 1000;
// How long the store must have been out of this controller's reach before it sends its own hosts away.
constexpr Duration kGiveUpHostsAfter = 1500ms;
// A refused agent asks again twice a second.
constexpr Duration kRefusedAgentSilence = 10s;
// A disk that takes longer is too slow for a voter, even if it works.
constexpr Duration kLongestSync = 3s;
// In bytes. An honest agent's evidence and answer together take about half as much.
constexpr size_t kLargestEvidence = 1024;

size_t most_writes(const Host& host) {
  return kOtherWrites + kWritesForEachVm * host.vms.size();
}

size_t evidence_bytes(const cluster::Hello& hello) {
  return hello.machine().ByteSizeLong() + hello.answer().ByteSizeLong();
}

}  // namespace

// gRPC answers every message with a window update, so a controller pays to hear each heartbeat that it sends, too.
// The limits are the slowest with which all the hosts of a paused controller have called another within 5.5 s.
// The first of them calls after the silence less a heartbeat, and greeting them all takes most of 10 s.
Pulse Pulse::for_fleet(size_t hosts, bool busy) {
  const Duration brisk = std::clamp(from_ms(hosts), Duration{500ms}, Duration{2s});
  const Duration heartbeat = busy ? brisk : std::clamp(from_us(hosts * 100), brisk, Duration{4s});
  const Duration idle = std::clamp(from_ms(hosts * 2), heartbeat, Duration{10s});
  const auto missed = [](Duration interval) { return 1200ms + scaled(interval, 1.6); };
  return {.heartbeat = heartbeat,
          .silence = std::min<Duration>({missed(heartbeat), heartbeat + 2s, 5500ms}),
          .spread = std::min<Duration>(from_us(hosts * 200), 4s),
          .idle = idle,
          .patience = missed(idle)};
}

Sessions::Session::Session(Sessions& sessions, SessionId id)
    : id(id), alarm(sessions.context_.timers, [&sessions, this] { sessions.on_pulse(*this); }) {}

Sessions::Sessions(Context& context, const Membership& membership, Barrier& barrier, Listener& listener)
    : context_(context),
      membership_(membership),
      barrier_(barrier),
      listener_(listener),
      writes_(
          context, [&listener](const cluster::VmRecord& record) { return listener.next_owner(record); },
          [&listener] { return listener.has_quorum(); }),
      unrecorded_(context),
      flush_(context.timers, [this] { send_records(); }),
      rebalance_(context.timers, [this] { send_guests_home(); }) {
  context.fleet.add_listener(*this);
}

Sessions::Session* Sessions::session(SessionId id) {
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : &found->second;
}

Sessions::Session* Sessions::session_of(const std::string& host) {
  const auto found = by_host_.find(host);
  return found == by_host_.end() ? nullptr : found->second;
}

void Sessions::on_message(SessionId id, const cluster::HostMessage& message) {
  Session* from = session(id);
  if (!from && message.has_hello()) return on_hello(id, message.hello());
  if (!from && message.has_standby()) return standbys_.on_standby(id, message.standby(), sessions_.size());
  if (!from) {
    standbys_.remove(id);
    return context_.network.hang_up(id);
  }
  from->heard = context_.now();
  if (!from->host) return on_message_before_welcome(*from, message);
  if (message.has_heartbeat()) {
    if (const uint64_t sent_at = message.heartbeat().sent_at_us())
      from->clock_offset_us = sent_at - to_us(context_.now().time_since_epoch());
    follow_levels(*from, message.heartbeat());
    return listener_.on_heartbeat(*from->host, message.heartbeat());
  }
  if (message.has_unrecorded()) {
    from->lists_nothing = message.unrecorded().copies().empty();
    return unrecorded_.on_list(*from->host, message.unrecorded());
  }
  if (message.has_synced_revision()) return on_synced(*from, message.synced_revision());
  if (message.has_fence_question()) return answer_fence_question(*from, message.fence_question());
  if (message.has_beats()) return listener_.on_beats(*from->host, message.beats());
  if (message.has_storage_probed()) return listener_.on_storage_probed(*from->host, message.storage_probed());
  if (message.has_console()) return listener_.on_console_answer(*from->host, message.console());
  if (message.has_storage_found()) return on_storage_found(*from, message.storage_found(), message.registration());
  relay_write(*from, message);
}

void Sessions::on_storage_found(Session& session, const v1::HostStorage& found, uint64_t registration) {
  if (session.writes_in_flight >= most_writes(*session.host)) return;
  if (listener_.checks_storage(*session.host, found, registration)) return;
  record_storage(*session.host, found, context_, [reply = relay_to(session)] { reply(std::nullopt); });
}

// A host that is at rest does not use its storage, so it would never notice that the new one had replaced its own.
void Sessions::follow_storage(const Host& host) {
  const std::string& id = host.record.storage().id();
  if (id.empty() || !storages_.insert(id).second || storages_.size() == 1) return;
  cluster::ControllerMessage message;
  message.mutable_probe_storage();
  for (const auto& [name, session] : by_host_) send(*session, message);
}

// No VM is sent to a host that is in the wrong pool, so nothing else would make it notice that its mount was repaired.
void Sessions::ask_empty_host_for_its_storage(Session& session) {
  if (storages_.size() < 2 || !session.host->vms.empty() || context_.now() < session.next_look_at_storage) return;
  session.next_look_at_storage = context_.now() + kLookAtStorageEvery;
  cluster::ControllerMessage message;
  message.mutable_probe_storage();
  send(session, std::move(message));
}

// If the write fails, the next heartbeat has it tried again.
void Sessions::follow_levels(Session& session, const cluster::HostHeartbeat& heartbeat) {
  if (heartbeat.levels().empty() || session.writes_in_flight >= most_writes(*session.host)) return;
  const auto& recorded = session.host->spec().levels();
  const auto is_recorded = [&](const auto& level) {
    return recorded.contains(level.first) && recorded.at(level.first) == level.second;
  };
  if (std::all_of(heartbeat.levels().begin(), heartbeat.levels().end(), is_recorded)) return;
  writes_.set_levels(*session.host, session.run, heartbeat, relay_to(session));
}

void Sessions::on_synced(Session& session, uint64_t revision) {
  const bool awaited = session.owes_sync();
  session.synced = static_cast<Revision>(std::min<uint64_t>(revision, session.shown));
  session.owing_since = context_.now();
  if (awaited) listener_.on_synced();
}

// Whatever is dropped here, a host sends again after its Welcome.
void Sessions::on_message_before_welcome(Session& session, const cluster::HostMessage& message) {
  if (!message.has_hello() || !std::exchange(session.challenged, false)) return;
  *session.hello.mutable_machine() = message.hello().machine();
  *session.hello.mutable_answer() = message.hello().answer();
  admit_when_fresh(session.id, true);
}

// The host may have heard of the fence's effect from a controller that was ahead of this one.
void Sessions::answer_fence_question(Session& session, const cluster::HostRun& run) {
  if (session.writes_in_flight >= most_writes(*session.host)) return;
  barrier_.await([this, run, reply = relay_to(session)](bool fresh) {
    if (!fresh) return reply(std::nullopt);
    const Host* host = context_.fleet.host(run.host());
    cluster::ControllerMessage message;
    *message.mutable_fence_answer()->mutable_run() = run;
    message.mutable_fence_answer()->set_fenced(host && is_covered_by_a_fence(*host, run.run()));
    reply(std::move(message));
  });
}

void Sessions::relay_write(Session& session, const cluster::HostMessage& message) {
  if (session.writes_in_flight >= most_writes(*session.host)) return;
  const HostWrites::Author author{HostName{session.host->name}, session.run};
  if (message.has_change() && is_valid_name(message.change().vm())) {
    writes_.change(author, message.change(), relay_to(session));
  } else if (message.has_append() && is_valid_name(message.append().vm())) {
    writes_.append(author, message.append(), relay_to(session));
  }
}

HostWrites::Done Sessions::relay_to(Session& session) {
  ++session.writes_in_flight;
  return [this, id = session.id](std::optional<cluster::ControllerMessage> reply) {
    Session* to = this->session(id);
    if (!to) return;
    --to->writes_in_flight;
    if (!reply) return;
    const bool last = reply->has_superseded();
    // The transaction cannot tell whether this run was fenced before it was replaced. The next Hello finds that out.
    if (last && !reply->superseded().fenced()) return close(*to);
    send(*to, std::move(*reply));
    if (last) close(*to);
  };
}

void Sessions::on_hello(SessionId id, const cluster::Hello& hello) {
  const bool stood_by = standbys_.remove(id);
  if (const absl::Status status = validate(hello.spec()); !status.ok()) {
    context_.observer.on_note("host_refused", hello.spec().name().substr(0, 64), std::string(status.message()));
    return context_.network.hang_up(id);
  }
  if (!hello.cluster_id().empty() && !context_.options.cluster.is(hello.cluster_id())) {
    context_.observer.on_note("host_refused", hello.spec().name(), "it belongs to another cluster");
    cluster::ControllerMessage refusal;
    refusal.set_other_cluster(context_.options.cluster.value);
    context_.network.send(id, std::move(refusal));
    return context_.network.hang_up(id);
  }
  if (!context_.fleet.ready() || context_.now() < hellos_from_) return context_.network.hang_up(id);
  Session& session = sessions_.try_emplace(id, *this, id).first->second;
  session.hello = hello;
  session.heard = context_.now();
  standbys_.make_room(sessions_.size());
  // Its controller may have crashed so lately that it still looks well.
  if (stood_by) redirected_[hello.spec().name()] = context_.now();
  const bool full = sessions_.size() > context_.options.most_hosts;
  if (redirect(session, full || has_lost_store(0s))) return;
  full ? close(session) : admit_when_fresh(id, true);
}

void Sessions::admit_when_fresh(SessionId id, bool may_register) {
  barrier_.await([this, id, may_register](bool fresh) {
    Session* waiting = session(id);
    if (waiting) fresh ? check_position(*waiting, may_register) : close(*waiting);
  });
}

// A position that a controller signed, and that the store lacks, proves a rollback. The host is not welcomed until that
// is on record, since it then replaces the proof.
void Sessions::check_position(Session& session, bool may_register) {
  const cluster::StorePosition& seen = session.hello.seen();
  const Continuity found = continuity(seen, context_.store.record(), context_.store.position().revision());
  session.outdated = seen.timeline() != 0 && found != Continuity::kKept;
  const bool of_the_past = session.outdated && found == Continuity::kOutdated;
  if (of_the_past && lost_revocations_.restore_from(seen, session.hello.spec().name())) return close(session);
  if (of_the_past && listener_.restore_hold_from(session.hello)) return close(session);
  const bool dissents = session.outdated && found == Continuity::kLost;
  session.remembers = seen.timeline() != 0 && !seen.provisional() && !dissents;
  if (!dissents) return admit(session, may_register);
  if (!context_.network.is_signed(seen)) {
    const std::string& name = session.hello.spec().name();
    if (dissenters_.insert(name).second) {
      context_.observer.on_note("unproven_rollback", name,
                                "it says that the store has lost writes, but its signer is not trusted");
    }
    // It may be right. So until it has been outvoted it keeps what it saw, and does nothing that these records say.
    const bool may_be_right = context_.awaits_majority() && !context_.fleet.quorum().voters().empty();
    return may_be_right ? close(session) : admit(session, may_register);
  }
  // The host may have come from a controller that knows more.
  context_.commit({}, [this, seen, host = session.hello.spec().name()](const store::Outcome& outcome) {
    if (unknown(outcome) || continuity(seen, context_.store.record(), outcome.revision) != Continuity::kLost) return;
    context_.store.begin_generation(host, seen, context_.clock.now_ms());
  });
  close(session);
}

// A Hello registers at most once. If it were tried again later, a dead agent's could supersede its successor.
void Sessions::admit(Session& session, bool may_register) {
  const cluster::Hello& hello = session.hello;
  const Host* host = context_.fleet.host(hello.spec().name());
  if (host && is_cut_pending(*host, context_)) {
    refuse(session, *host, "a cut of its power may yet take effect. It is let in within two minutes");
    return close(session);
  }
  const auto& instances = (host ? host->record : cluster::HostRecord::default_instance()).instances();
  if (hello.run() == 0 && std::ranges::count(instances, hello.instance()) == 0) {
    if (!may_register || evidence_bytes(hello) > kLargestEvidence) return close(session);
    if (host && !may_replace(session, *host)) return;
    const Host* former = !host || host->record.removed() ? listener_.latest_name_of(hello.machine()) : nullptr;
    return writes_.register_run(hello, former, [this, id = session.id] { admit_when_fresh(id, false); });
  }
  // Not by the run's number, which a restored store gives out again.
  const bool latest = !instances.empty() && *instances.rbegin() == hello.instance();
  if (latest && !host->record.fenced()) return welcome(session, *host);
  cluster::ControllerMessage message;
  if (session.outdated || instances.empty() || hello.run() > host->record.run()) {
    message.mutable_start_again();
  } else {
    message = superseded(was_fenced(*host, hello.run()));
  }
  context_.network.send(session.id, std::move(message));
  close(session);
}

bool Sessions::may_replace(Session& session, const Host& host) {
  const cluster::Hello& hello = session.hello;
  const cluster::HostRecord& record = host.record;
  // A host of another make may describe no machine, and so leaves nothing to check.
  const bool nothing_to_ask = !record.has_machine() || (record.fenced() && !hello.has_machine());
  const bool answered = hello.answer().revision() == static_cast<uint64_t>(host.revision);
  // Since that fence, any machine may have had the name, and none can show that it was the last.
  const bool old_fence = record.fenced() && !host.accounted_for;
  const bool proven = !old_fence && (nothing_to_ask || (answered && hello.answer().obstacle().empty()));
  // Virtual machines can be cloned with all their identifiers. One that is still heard has not rebooted.
  const bool contradicted = attached(host.name) && hello.machine().boot_id() != record.machine().boot_id();
  if (proven && !contradicted) return true;
  if (proven) {
    refuse(session, host, "the host's agent is still connected. Give a clone a name and a certificate of its own");
  } else if (answered && old_fence) {
    refuse(session, host,
           "the host's fence is from before the store was restored, and another machine may have had the name since. "
           "If every other machine of this name is powered off, fence the host again");
  } else if (answered) {
    refuse(hello, host, hello.answer().obstacle());
  } else if (!hello.has_machine()) {
    refuse(session, host, "it cannot tell whether VMs of the last run are left. If that run is powered off, fence it");
    close(session);
    return false;
  }

  cluster::ControllerMessage message;
  session.challenged = true;
  cluster::Challenge& challenge = *message.mutable_challenge();
  challenge.set_revision(host.revision);
  challenge.set_run(record.run());
  challenge.set_fenced(is_name_free(host));
  challenge.set_may_lack_later_run(!host.accounted_for || session.outdated || !session.remembers);
  if (record.has_machine()) *challenge.mutable_machine() = record.machine();
  // The store may have lost a later run, whose VMs an agent with this scope cannot see.
  const bool may_be_old = !host.accounted_for || context_.awaits_majority();
  if (record.has_machine() && may_be_old) challenge.mutable_machine()->clear_process_scope();
  context_.network.send(session.id, std::move(message));
  session.heard = context_.now();
  session.alarm.ring_within(kRefusedAgentSilence);
  return false;
}

// A rollback may have brought the fence back, after the name was given to a machine that still runs.
bool Sessions::is_name_free(const Host& host) const {
  return host.record.fenced() && host.accounted_for &&
         (!context_.awaits_majority() || host.record.fenced_in() == context_.store.position().timeline());
}

void Sessions::refuse(const Session& session, const Host& host, std::string_view why) {
  cluster::ControllerMessage message;
  message.set_refused(std::string(why));
  context_.network.send(session.id, std::move(message));
  refuse(session.hello, host, why);
}

void Sessions::refuse(const cluster::Hello& hello, const Host& host, std::string_view why) {
  cluster::RefusedAgent agent;
  agent.set_host(host.name);
  agent.set_run(host.record.run());
  // A host that the backup has as removed may have joined again since. Nothing else waits for its report.
  agent.set_holds_vms(hello.processes() > 0 || (host.record.removed() && !host.accounted_for));
  agent.set_why(fmt::format("the agent at {} may not run as {}: {}", hello.spec().peer_address(), host.name, why));
  listener_.on_agent_refused(agent);
}

void Sessions::welcome(Session& session, const Host& host) {
  if (Session* earlier = session_of(host.name)) close(*earlier);
  session.host = &host;
  session.rollout_hold = session.hello.seen().rollout_hold();
  session.storage = host.record.storage();
  session.run = RunNumber{host.record.run()};
  session.pulse = Pulse::for_fleet(context_.fleet.hosts().size());
  // Its silence counts from its last message. An agent answers its Welcome at once, and one that died while its Hello
  // waited must not keep its successor out for longer.
  session.alarm.ring_within(context_.jittered(session.pulse.heartbeat));
  by_host_[host.name] = &session;
  if (!membership_.serves(host.spec().rack())) guests_.insert(host.name);

  cluster::ControllerMessage greeting;
  greeting.mutable_welcome()->set_run(session.run.value);
  greeting.mutable_welcome()->set_heartbeat_ms(to_ms(session.pulse.heartbeat));
  greeting.mutable_welcome()->set_silence_ms(to_ms(session.pulse.silence));
  greeting.mutable_welcome()->set_cluster_id(context_.options.cluster.value);
  greeting.mutable_welcome()->set_forget_records(session.outdated);
  greeting.mutable_welcome()->set_list_unrecorded(needs_list_from(host, context_) || !session.remembers);
  *greeting.mutable_welcome()->mutable_storage() = host.record.storage();
  *greeting.mutable_welcome()->mutable_storage_terms() = listener_.storage_terms(host);
  *greeting.mutable_welcome()->mutable_time() = context_.clock.now();
  if (const Host* former = context_.fleet.host(host.record.former().host()); former && former->in_service())
    *greeting.mutable_welcome()->mutable_former() = host.record.former();
  send(session, std::move(greeting));
  session.hello.clear_seen();

  send_cap(session);
  cluster::ControllerMessage records;
  records.mutable_records()->set_everything(true);
  for (const Vm* vm : host.vms) {
    *records.mutable_records()->add_views() = record_view(vm->name, &vm->record, vm->revision, context_);
  }
  send(session, std::move(records));
  announce_cordon(session);
  listener_.on_attached(host);
}

// In a large fleet it may only be busy, and sending its hosts away would make the others so too.
bool Sessions::has_lost_store(Duration at_least) const {
  const Duration patience = at_least + Pulse::for_fleet(context_.fleet.hosts().size()).spread;
  return !context_.healthy() && context_.now() > last_healthy_ + patience;
}

bool Sessions::redirect(Session& session, bool anywhere) {
  const v1::HostSpec& spec = session.hello.spec();
  const auto* home = anywhere ? membership_.best_colleague(spec.rack()) : membership_.better_home(spec.rack());
  if (!home) return false;
  // Its handshake is paid for, and at home it would join the crowd for another.
  if (!anywhere && session.hello.run() != 0 && context_.now() < takeover_until_) return false;
  const auto [last, first] = redirected_.try_emplace(spec.name(), context_.now());
  if (!first && !anywhere && context_.now() < last->second + kRedirectAgainAfter) return false;
  last->second = context_.now();

  cluster::ControllerMessage message;
  message.mutable_redirect()->set_address(home->address);
  context_.network.send(session.id, std::move(message));
  close(session);
  return true;
}

void Sessions::on_lost(SessionId id) {
  standbys_.remove(id);
  const auto node = sessions_.extract(id);
  if (!node || !node.mapped().host) return;
  const Host& host = *node.mapped().host;
  by_host_.erase(host.name);
  guests_.erase(host.name);
  unrecorded_.on_detached(host);
  listener_.on_detached(host);
}

void Sessions::close(Session& session) {
  context_.network.hang_up(session.id);
  on_lost(session.id);
}

void Sessions::on_woken() {
  // Long enough to learn which of the streams that were opened meanwhile have been given up.
  hellos_from_ = context_.now() + 200ms;
  std::vector<Session*> unwelcomed;
  for (auto& [id, session] : sessions_) {
    session.heard = context_.now();
    if (!session.host) unwelcomed.push_back(&session);
  }
  for (Session* session : unwelcomed) close(*session);
  last_healthy_ = context_.now();
}

void Sessions::on_shards_changed() {
  // All the controllers may have started together, as they do after a restore. Then the whole fleet is calling.
  if (live_controllers_ == 0) takeover_until_ = context_.now() + kGreeting * std::ssize(context_.fleet.hosts());
  if (const size_t before = std::exchange(live_controllers_, membership_.live()); live_controllers_ < before) {
    const Pulse pulse = Pulse::for_fleet(context_.fleet.hosts().size());
    takeover_until_ = std::max(takeover_until_, context_.now() + 2 * (pulse.silence + pulse.spread));
  }
  standbys_.on_controllers_changed();
  guests_.clear();
  for (const auto& [name, session] : by_host_) {
    if (!membership_.serves(session->host->spec().rack())) guests_.insert(name);
  }
  rebalance_.ring_soon();
}

void Sessions::send_guests_home() {
  rebalance_.ring_within(kRebalanceEvery);
  if (context_.healthy()) last_healthy_ = context_.now();
  const bool leaving = has_lost_store(kGiveUpHostsAfter);
  if (!leaving && (!context_.healthy() || guests_.empty())) return;
  // It goes round all the hosts, a few at a time.
  const size_t senders = std::clamp<size_t>(membership_.live() - 1, 1, kGuestsAtOnce);
  const size_t most = leaving ? kRedirectsAtOnce : kGuestsAtOnce / senders;
  size_t sent = 0;
  for (size_t looked_at = 0; looked_at < kLookedAtOnce && sent < most; ++looked_at) {
    const auto next = by_host_.upper_bound(last_looked_at_);
    if (next == by_host_.end()) return last_looked_at_.clear();
    last_looked_at_ = next->first;
    if (leaving || guests_.contains(last_looked_at_)) sent += redirect(*next->second, leaving);
  }
}

bool Sessions::remembers(const std::string& host) const {
  return attached(host) && by_host_.at(host)->remembers;
}

bool Sessions::lists_nothing(const std::string& host) const {
  return attached(host) && by_host_.at(host)->lists_nothing;
}

bool Sessions::has_synced(const std::string& host, Revision revision) {
  Session* session = session_of(host);
  if (!session) return false;
  const Revision present = context_.store.position().revision();
  if (session->asked_to_sync < revision && revision <= present) {
    if (!session->owes_sync()) session->owing_since = context_.now();
    session->asked_to_sync = present;
    cluster::ControllerMessage message;
    message.set_sync_position(true);
    send(*session, std::move(message));
  }
  return session->synced >= revision;
}

bool Sessions::fails_to_sync(const std::string& host) const {
  return attached(host) && by_host_.at(host)->owes_sync() &&
         context_.now() > by_host_.at(host)->owing_since + kLongestSync;
}

std::vector<std::string> Sessions::hosts_to_vouch_for() const {
  if (context_.healthy()) return {guests_.begin(), guests_.end()};
  // The others may have taken this controller for dead, and its racks for their own.
  const auto names = by_host_ | std::views::keys;
  return {names.begin(), names.end()};
}

void Sessions::on_host(const Host& host) {
  follow_storage(host);
  Session* session = session_of(host.name);
  if (!session) return;
  if (host.record.removed() || is_cut_pending(host, context_)) return close(*session);
  if (session->run.is(host.record.run()) && !host.record.fenced()) {
    // Its agent uses no new storage, and boots no guest, until it hears this.
    const v1::HostStorage& storage = host.record.storage();
    const bool is_replaced = !session->storage.id().empty() && session->storage.id() != storage.id();
    const bool has_guests = hypervisor::has_backend(host.spec(), hypervisor::kQemuBackend);
    if (is_replaced || (has_guests && !same(session->storage, storage))) send_heartbeat(*session);
    return announce_cordon(*session);
  }
  context_.network.send(session->id, superseded(was_fenced(host, session->run.value)));
  close(*session);
}

void Sessions::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) {
  if (by_host_.empty()) return;
  Names hosts;
  for (auto& host : hosts_named(before)) hosts.insert(std::move(host));
  for (auto& host : hosts_named(vm ? vm->record : before)) hosts.insert(std::move(host));
  const bool opened = vm && vm->record.has_attempt() && vm->record.attempt().number() != before.attempt().number();
  if (Session* source = opened ? session_of(vm->owner->name) : nullptr) source->needs_cap = true;
  for (const auto& host : hosts) send_soon(host, vm ? vm->name : before.name(), vm ? &vm->record : nullptr, revision);
}

void Sessions::on_drain(const Drain& drain) {
  if (drain.stored().state() != v1::Drain::CANCELLED && drain.stored().hosts_undrained() == 0) return;
  const Fleet& fleet = context_.fleet;
  for (const std::string& name : fleet.migrations_of_drain(drain.name)) {
    const v1::Migration& migration = fleet.migration(name)->stored();
    const Vm* vm = fleet.vm(migration.vm());
    if (!vm || vm->record.attempt().migration() != name || !fleet.is_dropped_by_its_drain(migration)) continue;
    for (const auto& host : hosts_named(vm->record)) send_soon(host, vm->name, &vm->record, vm->revision);
  }
}

// A host hears of its lease at once, since the store may be lost before its next heartbeat.
void Sessions::on_rollout_step(const Host& host) {
  Session* session = session_of(host.name);
  if (session && session->rollout_hold != listener_.rollout_hold(host)) send(*session, {});
}

// Their hosts would find out by themselves, but later.
void Sessions::on_quorum() {
  const Fleet& fleet = context_.fleet;
  // A new timeline holds starts back again, until it is confirmed.
  const uint64_t confirmed = fleet.quorum().confirmed_timeline();
  if (std::exchange(confirmed_, confirmed) != confirmed) witnessed_ = 0;
  auto next = fleet.vms_to_witness().lower_bound({witnessed_ + 1, ""});
  witnessed_ = static_cast<Revision>(fleet.quorum().witnessed());
  for (; next != fleet.vms_to_witness().end() && next->first <= witnessed_; ++next) {
    const Vm& vm = *fleet.vm(next->second);
    send_soon(vm.owner->name, vm.name, &vm.record, vm.revision);
  }
  for (; next != fleet.vms_to_witness().end() && !fleet.quorum().own_witnesses().empty(); ++next) {
    const Vm& vm = *fleet.vm(next->second);
    if (context_.is_witnessed(vm.record, vm.revision)) send_soon(vm.owner->name, vm.name, &vm.record, vm.revision);
  }
}

void Sessions::send_soon(const std::string& host, const std::string& vm, const cluster::VmRecord* record,
                         Revision revision) {
  Session* session = session_of(host);
  if (!session) return;
  if (session->unsent.views().empty()) with_unsent_.push_back(session->id);
  *session->unsent.add_views() = record_view(vm, record, revision, context_);
  flush_.ring_soon();
}

void Sessions::send_records() {
  for (const SessionId id : std::exchange(with_unsent_, {})) {
    Session* to = session(id);
    if (!to) continue;
    if (std::exchange(to->needs_cap, false)) send_cap(*to);
    cluster::ControllerMessage message;
    message.mutable_records()->Swap(&to->unsent);
    send(*to, std::move(message));
  }
}

// Ahead of an attempt, so that a cap which is newer than the last heartbeat holds from the first byte.
void Sessions::send_cap(Session& session) {
  cluster::ControllerHeartbeat heartbeat;
  listener_.add_bandwidth(*session.host, heartbeat);
  if (heartbeat.allowance().cap_bytes_per_s() != 0) send_heartbeat(session);
}

void Sessions::send(Session& session, cluster::ControllerMessage message) {
  const cluster::StorePosition& position = context_.store.position();
  session.remembers |= !context_.awaits_majority() || context_.fleet.quorum().voters().empty();
  const std::string hold = listener_.rollout_hold(*session.host);
  const bool hold_changed = std::exchange(session.rollout_hold, hold) != hold;
  if (std::exchange(session.shown, position.revision()) != position.revision() || hold_changed) {
    *message.mutable_position() = position;
    message.set_provisional(!session.remembers);
  }
  if (hold_changed) {
    message.mutable_position()->set_rollout_hold(hold);
    // It has to outlast the reboots of the maintenance.
    message.set_sync_position(true);
  }
  context_.network.send(session.id, std::move(message));
}

void Sessions::send_heartbeat(const std::string& host) {
  if (Session* session = session_of(host)) send_heartbeat(*session);
}

std::string Sessions::send_to_next(const std::string& last, cluster::ControllerMessage message) {
  if (by_host_.empty()) return {};
  const auto later = by_host_.upper_bound(last);
  const auto& [name, session] = later == by_host_.end() ? *by_host_.begin() : *later;
  send(*session, std::move(message));
  return name;
}

void Sessions::probe_storage(const cluster::StorageProbe& probe) {
  Session& session = *by_host_.at(probe.host());
  if (!session.hello.probes_storage()) return listener_.on_storage_probed(*session.host, probe);
  cluster::ControllerMessage message;
  *message.mutable_probe_storage() = probe;
  send(session, std::move(message));
}

bool Sessions::call_console(const cluster::ConsoleCall& call) {
  Session& session = *by_host_.at(call.host());
  if (!session.hello.serves_consoles()) return false;
  cluster::ControllerMessage message;
  *message.mutable_console() = call;
  send(session, std::move(message));
  return true;
}

void Sessions::on_pulse(Session& session) {
  if (!session.host) {
    const Time given_up = session.heard + kRefusedAgentSilence;
    return context_.timers.due() >= given_up ? close(session) : session.alarm.ring_by(given_up);
  }
  if (context_.timers.due() > session.heard + session.pulse.patience) return close(session);
  // Another controller may have the store, even if this one knows of none. In a large fleet it may only be busy.
  if (barrier_.out_of_touch(2 * session.pulse.spread)) return close(session);
  const bool busy = std::ranges::any_of(session.host->vms, [](const Vm* vm) { return vm->record.has_attempt(); });
  session.pulse = Pulse::for_fleet(context_.fleet.hosts().size(), busy);
  send_heartbeat(session);
  send_orders_to_end(session);
  ask_empty_host_for_its_storage(session);
  // On a grid, so that heartbeats go out in batches: waking a thread costs more than sending one.
  const Time due = context_.now() + session.pulse.heartbeat;
  session.alarm.ring_by(due - due.time_since_epoch() % std::min<Duration>(session.pulse.heartbeat / 20, 100ms));
}

// The agent answers with an inventory, without which the host is not safe to reboot.
void Sessions::announce_cordon(Session& session) {
  const Host& host = *session.host;
  if (has_cordon(host, session.cordon)) return;
  const std::string cordon = host.cordoned() ? (*host.cordons.begin())->name : "";
  if (std::exchange(session.cordon, cordon) != cordon) send_heartbeat(session);
}

void Sessions::send_orders_to_end(Session& session) {
  for (const cluster::Copy& copy : unrecorded_on(*session.host, context_)) {
    if (!copy.end()) continue;
    cluster::ControllerMessage message;
    *message.mutable_end_copy() = copy;
    send(session, std::move(message));
  }
}

void Sessions::send_heartbeat(Session& session) {
  cluster::ControllerMessage message;
  cluster::ControllerHeartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_cordon(session.cordon);
  if (session.clock_offset_us)
    heartbeat.set_echo_us(to_us(context_.now().time_since_epoch()) + *session.clock_offset_us);
  *heartbeat.mutable_storage() = session.host->record.storage();
  session.storage = heartbeat.storage();
  *heartbeat.mutable_storage_terms() = listener_.storage_terms(*session.host);
  *heartbeat.mutable_time() = context_.clock.now();
  listener_.add_bandwidth(*session.host, heartbeat);
  heartbeat.set_heartbeat_ms(to_ms(session.pulse.heartbeat));
  heartbeat.set_silence_ms(to_ms(session.pulse.silence));
  heartbeat.set_spread_ms(to_ms(session.pulse.spread));
  heartbeat.set_idle_ms(to_ms(session.pulse.idle));
  if (const auto* next = membership_.best_colleague(session.host->spec().rack())) heartbeat.set_fallback(next->address);
  if (context_.fleet.hosts().size() >= context_.options.standbys_from_hosts) {
    heartbeat.set_controller(context_.options.name);
    if (const auto* next = membership_.standby_for(session.host->spec().rack())) heartbeat.set_standby(next->address);
  }
  send(session, std::move(message));
}

}  // namespace baton::control
