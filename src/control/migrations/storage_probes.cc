// An answer counts only for the question whose id it has, and only from the host that was asked.
#include "control/migrations/storage_probes.h"

namespace baton::control {
namespace {

// Gossip may be lost, and a host may be changing controllers.
constexpr Duration kRepeatEvery = 500ms;
constexpr Duration kRelayedFor = 10s;

}  // namespace

StorageProbes::StorageProbes(Context& context, Sessions& sessions, Gossiper& gossiper)
    : context_(context), sessions_(sessions), gossiper_(gossiper), alarm_(context.timers, [this] { repeat(); }) {}

std::shared_ptr<const StorageProbes::Probe> StorageProbes::ask(const std::string& host, const std::string& vm,
                                                               bool for_blocker) {
  cluster::StorageProbe question;
  question.set_host(host);
  question.set_vm(vm);
  if (for_blocker) question.mutable_blocker();
  return ask(std::move(question), [] {});
}

std::shared_ptr<const StorageProbes::Probe> StorageProbes::ask(cluster::StorageProbe question,
                                                               std::function<void()> on_answer) {
  auto probe = std::make_shared<Probe>(
      Probe{.message = std::move(question), .asked_at = context_.now(), .on_answer = std::move(on_answer)});
  probe->message.set_id(context_.new_id());
  asked_[probe->message.id()] = probe;
  send(probe->message);
  alarm_.ring_within(kRepeatEvery);
  return probe;
}

void StorageProbes::send(const cluster::StorageProbe& question) {
  if (sessions_.attached(question.host())) return sessions_.probe_storage(question);
  cluster::Gossip gossip;
  *gossip.add_probe_storage() = question;
  gossiper_.pass_on(gossip);
}

void StorageProbes::repeat() {
  std::erase_if(asked_, [](const auto& entry) { return entry.second.expired(); });
  std::erase_if(relayed_, [this](const auto& entry) { return entry.second + kRelayedFor < context_.now(); });
  for (const auto& [id, held] : asked_) {
    const std::shared_ptr<Probe> probe = held.lock();
    if (!probe->answered) send(probe->message);
  }
  if (!asked_.empty() || !relayed_.empty()) alarm_.ring_within(kRepeatEvery);
}

void StorageProbes::on_answer(const Host& host, const cluster::StorageProbe& answer) {
  if (answer.host() != host.name) return;
  if (relayed_.erase(answer.id()) == 0) return take(answer);
  cluster::Gossip gossip;
  *gossip.add_storage_probed() = answer;
  gossiper_.pass_on(gossip);
}

void StorageProbes::on_gossip(const cluster::Gossip& gossip) {
  for (const cluster::StorageProbe& answer : gossip.storage_probed()) take(answer);
  for (const cluster::StorageProbe& question : gossip.probe_storage()) {
    if (!sessions_.attached(question.host())) continue;
    relayed_[question.id()] = context_.now();
    alarm_.ring_within(kRepeatEvery);
    sessions_.probe_storage(question);
  }
}

void StorageProbes::take(const cluster::StorageProbe& answer) {
  const auto held = asked_.find(answer.id());
  const std::shared_ptr<Probe> probe = held == asked_.end() ? nullptr : held->second.lock();
  if (!probe || probe->message.host() != answer.host()) return;
  probe->message = answer;
  probe->answered = true;
  probe->on_answer();
}

}  // namespace baton::control
