// Whether a silent host still runs, by its beat on the shared storage (host/beat/beat_file.h).
//
// Controllers have no mount. So the planner asks every controller, and each asks two of its hosts: a different one each
// time, and the last that could read a beat. Any change that any of those witnesses sees is a sign of life. So is
// an answer to their dialling it, for a host that has lost the storage too.
#pragma once

#include <deque>

#include "control/hosts/gossiper.h"

namespace baton::control {

class SecondOpinion {
 public:
  struct Opinion {
    // When its beat was last seen to change, or its agent last answered a peer.
    Time alive_at = Time::min();
    // Its present run has a beat, which has been read without a break until now, and has missed five turns.
    bool has_stopped = false;
    // Its witnesses have been dialling it for long enough to have reported a link.
    bool has_been_dialled = false;
    // Its beat can be read, but has been withdrawn, or is of another run.
    bool is_withdrawn = false;
    // Its beat has given notice of a reboot.
    bool gave_notice = false;
    // As the host last heard it, which the policy may no longer say. 0 if that is not known.
    Duration interval{};
    // From the first question to the latest, whether or not any was answered.
    Duration watched_for{};
  };

  SecondOpinion(Context& context, Sessions& sessions, Gossiper& gossiper);

  static Duration time_to_tell(Duration beat_interval) { return std::max<Duration>(5 * beat_interval, 5s); }

  // Also has the beat read again. Call it about once a second, until forget().
  Opinion on(const Host& host);
  // Has the witnesses of the next question dial it too.
  void knock_at(const Host& host);
  void forget(const Host& host) { watches_.erase(host.name); }

  void on_answer(const Host& witness, const cluster::Beats& read);
  void on_gossip(const cluster::Gossip& gossip);

 private:
  struct Watch {
    bool queued = false;
    std::string peer_address;
    // The first and the latest of a run of calls of knock_at().
    Time first_knock = kNever;
    Time last_knock = Time::min();
    std::optional<Time> first_asked;
    Time last_asked;
    Time wanted_at;
    std::optional<cluster::Beat> beat;
    // The beat was the same at some moment before the first of these, and at some moment after the second.
    Time same_since;
    Time same_until;
    Time alive_at = Time::min();
  };

  void send_questions();
  void ask_a_host(const cluster::Beats& question);
  void follow_up_dials(const cluster::Beats& question, const std::string& before);
  void take(const cluster::Beats& answer);

  Context& context_;
  Sessions& sessions_;
  Gossiper& gossiper_;
  std::map<std::string, Watch> watches_;
  std::deque<std::string> queue_;
  std::string last_witness_;
  // Only these are listened to. Each has the name after which it was next, by which it can be asked again.
  std::map<std::string, std::string> witnesses_;
  std::optional<std::string> before_able_witness_;
  // When each recent dial was asked for: by the silent host, and the name after which its witness was next.
  std::map<std::pair<std::string, std::string>, Time> dials_;
  Alarm alarm_;
};

}  // namespace baton::control
