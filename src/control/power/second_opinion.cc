// Batches the questions, and follows each beat.
#include "control/power/second_opinion.h"

#include "control/placement/need.h"
#include "control/power/table.h"
#include "host/beat/beat_file.h"

namespace baton::control {
namespace {

constexpr Duration kAskEvery = 100ms;
constexpr int kHostsInOneQuestion = 100;
// After a longer break in the readings the storage may have been down, so that the host could not have written.
constexpr Duration kLongestBreak = 3s;
// After this long without a question, as at a controller that was not the planner, the watch begins again.
constexpr Duration kLongestNeglect = 10s;
// A handshake that takes longer than this counts as no answer.
constexpr Duration kTimeToDial = 3500ms;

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
  const Time now = context_.now();
  if (std::exchange(watch.wanted_at, now) < now - kLongestNeglect) watch.first_asked.reset();
  Opinion opinion{.alive_at = watch.alive_at,
                  .is_withdrawn = watch.beat && watch.beat->run() != host.record.run(),
                  .watched_for = watch.last_asked - watch.first_asked.value_or(watch.last_asked)};
  if (!watch.beat || opinion.is_withdrawn) return opinion;
  opinion.gave_notice = watch.beat->interval_ms() == host::BeatFile::kNoticeMs;
  if (!opinion.gave_notice) opinion.interval = from_ms(watch.beat->interval_ms());
  opinion.has_stopped = now - watch.same_until <= kLongestBreak &&
                        watch.same_until - watch.same_since >=
                            time_to_tell(opinion.gave_notice ? kLongestBeatInterval : opinion.interval);
  opinion.has_been_dialled =
      watch.last_knock >= now - kLongestBreak && watch.first_knock <= watch.same_until - kTimeToDial;
  return opinion;
}

void SecondOpinion::knock_at(const Host& host) {
  Watch& watch = watches_[host.name];
  const Time now = context_.now();
  watch.peer_address = host.record.spec().peer_address();
  if (std::exchange(watch.last_knock, now) < now - kLongestBreak) watch.first_knock = now;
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
    cluster::Beat& asked = *question.add_beats();
    asked.set_host(watch->first);
    asked.set_peer_address(std::exchange(watch->second.peer_address, {}));
  }
  if (!queue_.empty()) alarm_.ring_within(kAskEvery);
  if (question.beats().empty()) return;
  ask_a_host(question);
  gossiper_.pass_on(gossip);
}

void SecondOpinion::ask_a_host(const cluster::Beats& question) {
  cluster::ControllerMessage message;
  *message.mutable_read_beats() = question;
  if (before_able_witness_) witnesses_[sessions_.send_to_next(*before_able_witness_, message)] = *before_able_witness_;
  const std::string before = last_witness_;
  last_witness_ = sessions_.send_to_next(before, std::move(message));
  witnesses_[last_witness_] = before;
  follow_up_dials(question, before);
}

// The first question only makes a witness dial. So it is asked about that host again, whoever's turn it is by then.
// `before`: the name after which this question's new witness was next.
void SecondOpinion::follow_up_dials(const cluster::Beats& question, const std::string& before) {
  const Time now = context_.now();
  std::erase_if(dials_, [&](const auto& entry) { return now - entry.second > kTimeToDial; });
  std::map<std::string, cluster::ControllerMessage> follow_ups;
  for (const cluster::Beat& asked : question.beats()) {
    if (asked.peer_address().empty()) continue;
    auto dial = dials_.lower_bound({asked.host(), ""});
    for (; dial != dials_.end() && dial->first.first == asked.host(); ++dial) {
      const std::string& earlier = dial->first.second;
      if (earlier == before || earlier == before_able_witness_) continue;
      *follow_ups[earlier].mutable_read_beats()->add_beats() = asked;
    }
    dials_[{asked.host(), before}] = now;
  }
  for (auto& [earlier, message] : follow_ups) {
    *message.mutable_read_beats()->mutable_asked_at() = question.asked_at();
    witnesses_[sessions_.send_to_next(earlier, std::move(message))] = earlier;
  }
}

void SecondOpinion::on_answer(const Host& witness, const cluster::Beats& read) {
  const auto asked = witnesses_.extract(witness.name);
  if (!asked || read.beats_size() > kHostsInOneQuestion) return;
  // A copy of a host's storage, or one that the host once had, has a beat of it that stands still whatever it does.
  cluster::Beats answer;
  *answer.mutable_asked_at() = read.asked_at();
  for (const cluster::Beat& beat : read.beats()) {
    const Host* host = context_.fleet.host(beat.host());
    if (host && !storages_differ(witness, *host) && !witness.record.storage().is_copy()) *answer.add_beats() = beat;
  }
  if (answer.beats().empty()) return;
  before_able_witness_ = asked.mapped();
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
    if (has_changed || beat.answers_peers()) watch.alive_at = now;
    if (!watch.beat || has_changed || now - watch.same_until > kLongestBreak) watch.same_since = now;
    watch.same_until = std::max(watch.same_until, asked);
    watch.beat = beat;
  }
}

}  // namespace baton::control
