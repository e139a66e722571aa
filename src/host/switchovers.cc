// No promise rests on quiet, so every wait for it has a limit.
#include "host/switchovers.h"

#include <numeric>

namespace baton::host {

void Switchovers::follow(Time now, const VmName& vm, std::optional<LinkId> link,
                         const migration::Destination& destination, bool may_have_turn) {
  const auto wish = destination.turn_wish();
  Arrival& arrival = arrivals_[vm];
  const bool joins_a_pause = std::exchange(arrival.link, link) != link && !needs_.empty();
  arrival.in_precopy = !wish && !destination.in_pause();
  if (wish && may_have_turn) {
    turns_.wish(vm, wish->number, wish->transfer, wish->budget, wish->stop_time);
  } else {
    turns_.drop(vm);
  }
  const std::optional<Time> until = destination.quiet_until();
  if (until) needs_[vm] = {link.value_or(LinkId{}), *until, destination.awaits_quiet()};
  if (until || needs_.erase(vm) > 0 || joins_a_pause) tell_sources(now);
}

void Switchovers::remove(Time now, const VmName& vm) {
  if (arrivals_.erase(vm) == 0) return;
  turns_.drop(vm);
  if (needs_.erase(vm) > 0) tell_sources(now);
}

void Switchovers::on_quieted(LinkId link, const peer::Quieted& quieted) {
  const auto hold = holds_.find(link);
  if (hold != holds_.end() && hold->second.number == quieted.number()) hold->second.chunks_before = quieted.chunks();
}

std::vector<VmName> Switchovers::grant(Time now) {
  bool silencing = false;
  bool rest_is_of_use = false;
  for (auto& [vm, arrival] : arrivals_) {
    const bool is_silenced = is_held_up(arrival);
    silencing |= is_silenced;
    arrival.was_silenced |= is_silenced;
    rest_is_of_use |= arrival.was_silenced && arrival.in_precopy;
  }
  share_.advance(now, silencing);
  return share_.resting() && rest_is_of_use ? std::vector<VmName>{} : turns_.grant(now);
}

std::vector<VmName> Switchovers::cleared(Time now) const {
  std::vector<VmName> cleared;
  for (const auto& [vm, need] : needs_) {
    const auto is_out_of_the_way = [&, own = need.link](const auto& entry) {
      const std::optional<LinkId>& link = entry.second.link;
      return !link || link == own || is_quiet(now, *link);
    };
    if (need.waits && std::ranges::all_of(arrivals_, is_out_of_the_way)) cleared.push_back(vm);
  }
  return cleared;
}

void Switchovers::tell_sources(Time now) {
  std::erase_if(holds_, [this](const auto& entry) { return !links_.find(entry.first); });
  for (const auto& [id, link] : links_.all()) {
    if (link.dialled() || link.version < transport::kQuietSince) continue;
    Time until{};
    for (const auto& [vm, need] : needs_) {
      if (need.link != id) until = std::max(until, need.until);
    }
    Hold& hold = holds_[id];
    const Time earlier = std::exchange(hold.until, until);
    if (earlier == until) continue;
    peer::Frame frame;
    if (earlier <= now && now < until) {
      hold.chunks_before.reset();
      hold.asked_at = link.heard_at > hold.asked_at ? now : std::min(hold.asked_at, now);
      frame.mutable_quiet()->set_number(++hold.number);
    }
    frame.mutable_quiet()->set_for_us(to_us(std::max(until, now) - now));
    peers_.send(id, frame);
  }
}

// Whether all that its source sent before it was told to be quiet has arrived. True if it cannot say.
bool Switchovers::is_quiet(Time now, LinkId id) const {
  const Links::Link* link = links_.find(id);
  const auto found = holds_.find(id);
  if (!link || found == holds_.end()) return true;
  const Hold& hold = found->second;
  // It has been waited for once in vain. A wait at every turn could cost each attempt of a legacy source its answer.
  if (link->heard_at <= hold.asked_at && hold.asked_at <= now - migration::Destination::kLongestHold) return true;
  return hold.chunks_before &&
         *hold.chunks_before <= std::reduce(link->chunks_received.begin(), link->chunks_received.end());
}

bool Switchovers::is_held_up(const Arrival& arrival) const {
  const auto is_of_another_link = [&](const auto& need) { return need.second.link != arrival.link; };
  return arrival.in_precopy && arrival.link && std::ranges::any_of(needs_, is_of_another_link);
}

}  // namespace baton::host
