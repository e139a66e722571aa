// Batches the questions, and follows each beat.
#include "control/power/second_opinion.h"

namespace baton::control {
namespace {

constexpr Duration kAskEvery = 100ms;
constexpr int kHostsInOneQuestion = 100;
// After a longer break in the readings the storage may have been down, so that the host could not have written.
constexpr Duration kLongestBreak = 3s;

}  // namespace

SecondOpinion::SecondOpinion(Context& context, Sessions& sessions, Gossiper& gossiper)
    : context_(context),
      sessions_(sessions),
      gossiper_(gossiper),
      alarm_(context.timers, [this] { send_questions(); }) {}

SecondOpinion::Opinion SecondOpinion::on(const Host& host) {
  Watch& watch = watches_[host.name];
  if (!std::exchange(watch.queued, true)) queue_.push_back(host.name);
  alarm_.ring_within(kAskEvery);
  const bool is_read =
      watch.beat && watch.beat->run() == host.record.run() && context_.now() - watch.same_until <= kLongestBreak;
  const bool gave_notice = is_read && watch.beat->interval_ms() == 0;
  return {.alive_at = watch.alive_at,
          .has_stopped = is_read && !gave_notice &&
                         watch.same_until - watch.same_since >= time_to_tell(from_ms(watch.beat->interval_ms())),
          .gave_notice = gave_notice,
          .watched_for = watch.last_asked - watch.first_asked.value_or(watch.last_asked)};
}

void SecondOpinion::send_questions() {
  cluster::Gossip gossip;
  cluster::Beats& question = *gossip.add_read_beats();
  *question.mutable_asked_at() = context_.clock.now();
  for (; !queue_.empty() && question.beats_size() < kHostsInOneQuestion; queue_.pop_front()) {
    const auto watch = watches_.find(queue_.front());
    if (watch == watches_.end() || !std::exchange(watch->second.queued, false)) continue;
    watch->second.last_asked = context_.now();
    if (!watch->second.first_asked) watch->second.first_asked = context_.now();
    question.add_beats()->set_host(watch->first);
  }
  if (!queue_.empty()) alarm_.ring_within(kAskEvery);
  if (question.beats().empty()) return;
  ask_a_host(question);
  gossiper_.pass_on(gossip);
}

void SecondOpinion::ask_a_host(const cluster::Beats& question) {
  cluster::ControllerMessage message;
  *message.mutable_read_beats() = question;
  witnesses_.insert(last_witness_ = sessions_.send_to_next(last_witness_, std::move(message)));
}

void SecondOpinion::on_answer(const Host& witness, const cluster::Beats& answer) {
  if (witnesses_.erase(witness.name) == 0 || answer.beats_size() > kHostsInOneQuestion) return;
  take(answer);
  cluster::Gossip gossip;
  *gossip.add_beats() = answer;
  gossiper_.pass_on(gossip);
}

void SecondOpinion::on_gossip(const cluster::Gossip& gossip) {
  for (const cluster::Beats& question : gossip.read_beats()) ask_a_host(question);
  for (const cluster::Beats& answer : gossip.beats()) take(answer);
}

void SecondOpinion::take(const cluster::Beats& answer) {
  if (answer.asked_at().clock_id() != context_.clock.now().clock_id()) return;
  const Time now = context_.now();
  const Time asked = now - context_.clock.since(answer.asked_at().cluster_ms());
  for (const cluster::Beat& beat : answer.beats()) {
    const auto found = watches_.find(beat.host());
    if (found == watches_.end()) continue;
    Watch& watch = found->second;
    const bool has_changed = watch.beat && watch.beat->stamp() != beat.stamp();
    if (has_changed) watch.alive_at = now;
    if (!watch.beat || has_changed || now - watch.same_until > kLongestBreak) watch.same_since = now;
    watch.same_until = std::max(watch.same_until, asked);
    watch.beat = beat;
  }
}

}  // namespace baton::control
