// Batches gossip.
#include "control/hosts/gossiper.h"

namespace baton::control {
namespace {

constexpr Duration kEvery = 100ms;
constexpr Duration kAtMostEvery = 5ms;
constexpr Duration kGuestsEvery = 1s;
// After an outage of the whole store, whoever notices its return first should not be sent every host.
constexpr Duration kSteadyAfter = 1s;
// With one more heartbeat of the largest size, it still fits a message. So one host cannot get the others' news lost.
constexpr Bytes kLargestBatch = 1_MiB;

}  // namespace

Gossiper::Gossiper(Context& context, Membership& membership, const Sessions& sessions)
    : context_(context), membership_(membership), sessions_(sessions), alarm_(context.timers, [this] { send(); }) {}

void Gossiper::pass_on(const Host& host, const cluster::HostHeartbeat& heartbeat, bool urgent) {
  if (membership_.colleagues().empty()) return;
  auto& report = *unsent_.add_reports();
  report.set_host(host.name);
  *report.mutable_heartbeat() = heartbeat;
  unsent_bytes_ += Bytes{report.ByteSizeLong()};
  if (unsent_bytes_ > kLargestBatch) return send();
  if (urgent) hurry();
}

void Gossiper::pass_on(const cluster::RefusedAgent& agent) {
  const auto same = [&](const auto& other) {
    return other.host() == agent.host() && other.holds_vms() == agent.holds_vms();
  };
  if (std::ranges::any_of(unsent_.refused_agents(), same)) return;
  *unsent_.add_refused_agents() = agent;
}

void Gossiper::pass_on(const cluster::Gossip::Weight& weight) {
  *unsent_.add_weights() = weight;
  hurry();
}

void Gossiper::ask_to_listen_for(const Host& host) {
  if (std::ranges::count(unsent_.listen_for(), host.name) == 0) unsent_.add_listen_for(host.name);
}

void Gossiper::hurry() {
  alarm_.ring_by(sent_ + kAtMostEvery);
}

void Gossiper::send() {
  sent_ = context_.now();
  alarm_.ring_within(kEvery);
  cluster::Gossip gossip;
  gossip.Swap(&unsent_);
  unsent_bytes_ = {};
  gossip.set_from(context_.options.name);
  const bool has_room = sessions_.size() < context_.options.most_hosts;
  gossip.set_healthy(has_room && context_.fleet.ready() && context_.healthy_for() >= kSteadyAfter);
  gossip.set_stamp(membership_.stamp());
  if (sent_ >= guests_due_) {
    guests_due_ = sent_ + kGuestsEvery;
    std::vector<std::string> guests = sessions_.hosts_to_vouch_for();
    gossip.mutable_guests()->Add(guests.begin(), guests.end());
    if (context_.healthy()) membership_.vouch_for(std::move(guests));
  }
  // One that looks dead may only have lost the store, and needs to hear where to send its hosts.
  for (const auto& [name, colleague] : membership_.colleagues()) {
    gossip.clear_echo();
    if (colleague.stamp) gossip.set_echo(*colleague.stamp);
    context_.network.gossip(colleague.address, gossip);
  }
}

}  // namespace baton::control
