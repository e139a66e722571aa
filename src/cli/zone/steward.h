// Tends a drain or a rollout across cells for as long as it lives: moves places between them (shares.h), and halts the
// rollout in all once it has halted in one. It keeps nothing that matters, so any number may run, and any may die.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "cli/zone/shares.h"
#include "cli/zone/zone.h"

namespace baton::cli {

// A cell whose places have been idle for so long cannot use them. A new planner takes over in less.
inline constexpr Duration kLongestIdle = 5s;

// Why these parts of one rollout must all halt, or empty.
std::string reason_to_halt(const std::map<std::string, v1::Rollout>& parts);

// While more hosts are out than the zone's limit, workers get one at a time, as they do in a cluster.
bool may_hand_out_host(const std::string& cell, const Gathered<v1::Rollout>& parts, size_t held_by_caller = 0);

// `Work` is v1::Drain or v1::Rollout. Each cell has a thread, so a silent one holds up no other.
template <typename Work>
class Steward {
 public:
  // `part` is any one cell's. A cell that `zone` lacks counts as silent.
  Steward(Zone zone, const Work& part);
  ~Steward();

  // The latest reading of each cell that has the work or has ended it, even if it is silent now. It first waits until
  // each cell has been tried.
  Gathered<Work> look();
  // Returns once each cell that answers has the limit that follows from how the others stood at this call.
  void catch_up();
  // As look(), once the cells that answer have nothing more to pass between them.
  Gathered<Work> settle();
  // Settles with these. Throws unless every cell has taken them.
  Gathered<Work> set(const NewLimits& limits);

 private:
  // Whether a cell uses the places that it has. One may lack room, or wait for tenants, while another could go on.
  struct Appetite {
    // Since when some of its places have been idle, and the most that were taken meanwhile.
    Time idle_since = kNever;
    uint32_t most_taken = 0;
    Time sated_until{};

    // For Holding::sated_at. It lasts for `rest`.
    std::optional<uint32_t> sated_at(const Holding& holding, bool is_running, Duration rest);
  };

  struct Tended {
    std::optional<Work> work;
    Holding holding;
    bool is_gone = false;
    // Why it gave no answer, or took no write, when it was last tried.
    std::string trouble;
    Time read_at{};
    // When the last try that has ended began.
    Time tried_at{};
    // Since when every reading has had it running.
    Time running_since = kNever;
    Appetite appetite;
    NewLimits limits;
    // The caller may only look.
    std::optional<Error> forbidden;
  };

  void run(const std::stop_token& stop, const std::string& cell, Client& client);
  void tend(const std::string& cell, Client& client);
  void note(Tended& tended, Work work, Time began);
  std::string reason_to_halt_in(const Tended& tended) const;
  Holdings holdings() const;
  bool are_all_tried() const;
  void await_round(std::unique_lock<std::mutex>& lock);

  Zone zone_;
  const Work first_part_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<std::string, Tended> cells_;
  uint64_t writes_ = 0;
  // Each cell is tried at once unless it has been since.
  Time wanted_after_{};
  std::list<std::jthread> threads_;
};

}  // namespace baton::cli
