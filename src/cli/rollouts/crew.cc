// The workers share one table, and read the rollout from the steward.
#include "cli/rollouts/crew.h"

#include <ranges>

#include "cli/commands/zone/parts.h"

namespace baton::cli {
namespace {

using v1::Rollout;

struct Shared {
  struct Seat {
    size_t hosts = 0;
    bool is_idle = false;
  };

  Steward<Rollout>& steward;
  const std::string& rollout;
  const WorkerFlags& flags;
  std::mutex mutex{};
  // By cell.
  std::map<std::string, Seat> seats{};
  Time all_idle_since = kNever;
  bool is_ending = false;
};

class Member final : public Crew {
 public:
  Member(Shared& shared, std::string cell) : shared_(shared), cell_(std::move(cell)) {}

  void on_holding(size_t hosts) override {
    const std::lock_guard lock(shared_.mutex);
    seat().hosts = hosts;
    seat().is_idle &= hosts == 0;
  }

  bool may_take() override {
    parts_ = shared_.steward.look();
    const std::lock_guard lock(shared_.mutex);
    size_t held = 0;
    for (const auto& [cell, each] : shared_.seats) held += each.hosts;
    if (shared_.is_ending || held >= shared_.flags.parallel || !may_hand_out_host(cell_, parts_, held)) return false;
    ++seat().hosts;
    seat().is_idle = false;
    return true;
  }

  void before_reports() override { shared_.steward.catch_up(); }

  Rollout rollout() override {
    if (parts_.answers.contains(cell_)) return parts_.answers.at(cell_);
    Rollout unknown;
    unknown.set_name(shared_.rollout);
    return unknown;
  }

  // A cell that has no place stands still too. So all must have done so for long enough to have been offered one.
  bool may_leave(bool has_nothing_to_wait_for) override {
    const bool is_silent = parts_.missing.contains(cell_);
    const bool has_no_work = is_over(rollout()) || (!is_silent && !parts_.answers.contains(cell_));
    const std::lock_guard lock(shared_.mutex);
    seat().is_idle = has_no_work || (has_nothing_to_wait_for && !is_silent);
    const Time now = Time::clock::now();
    const bool are_all_idle = std::ranges::all_of(shared_.seats | std::views::values, &Shared::Seat::is_idle);
    shared_.all_idle_since = are_all_idle ? std::min(shared_.all_idle_since, now) : kNever;
    const Duration patience = cells_at_work(parts_).empty() ? 0s : kLongestIdle * (std::ssize(shared_.seats) + 1);
    shared_.is_ending |= are_all_idle && now - shared_.all_idle_since >= patience;
    // A halt may be ended while another cell's command still runs, so the workers leave together.
    const auto holds_none = [](const Shared::Seat& each) { return each.hosts == 0; };
    shared_.is_ending |=
        !reason_to_halt(parts_.answers).empty() && std::ranges::all_of(shared_.seats | std::views::values, holds_none);
    return shared_.is_ending;
  }

  // The others finish the hosts that they hold, and take no more.
  void on_failure() {
    const std::lock_guard lock(shared_.mutex);
    shared_.is_ending = true;
  }

 private:
  Shared::Seat& seat() { return shared_.seats.at(cell_); }

  Shared& shared_;
  const std::string cell_;
  Parts<Rollout> parts_ = shared_.steward.look();
};

}  // namespace

void run_crew(Context& context, Steward<Rollout>& steward, const Rollout& any_part, const WorkerFlags& flags) {
  Shared shared{steward, any_part.name(), flags};
  std::vector<std::string> cells;
  for (const std::string& cell : any_part.zone().cells()) {
    if (!context.cells().contains(cell) || silent_among({{cell, ""}}, context).empty()) continue;
    cells.push_back(cell);
    shared.seats[cell];
  }
  call_in_cells(context, cells, "Repeat this command to carry on", [&](Context& cell, const std::string& name) {
    Member member(shared, name);
    try {
      work(cell, any_part.name(), flags, &member);
    } catch (...) {
      member.on_failure();
      throw;
    }
  });
}

}  // namespace baton::cli
