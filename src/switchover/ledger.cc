// Decides which answers count.
#include "switchover/ledger.h"

namespace baton::switchover {

Ledger::Ledger(uint64_t attempt, uint32_t devices) : attempt_(attempt), lines_(devices), outstanding_(devices) {}

void Ledger::on_regrowth(uint32_t device) {
  Line& line = lines_.at(device);
  if (line.answered) ++outstanding_;
  line = Line{.number = line.number + 1};
}

std::optional<Request> Ledger::on_initial_read(uint32_t device, uint64_t offset) {
  Line& line = lines_.at(device);
  if (line.offset) return std::nullopt;
  line.offset = offset;
  return latest(device);
}

Verdict Ledger::on_answer(const Request& answer) {
  if (answer.attempt < attempt_) return Verdict::kStale;
  if (answer.attempt > attempt_ || answer.device >= lines_.size() || answer.number == 0) return Verdict::kNeverAsked;
  Line& line = lines_[answer.device];
  // The device has regrown since this was asked, so the destination has not loaded its newest state.
  if (answer.number < line.number) return Verdict::kStale;
  if (answer.number > line.number || answer.offset != line.offset) return Verdict::kNeverAsked;
  if (line.answered) return Verdict::kStale;
  line.answered = true;
  --outstanding_;
  return Verdict::kAccepted;
}

std::optional<Request> Ledger::latest(uint32_t device) const {
  const Line& line = lines_.at(device);
  if (!line.offset) return std::nullopt;
  return Request{attempt_, device, line.number, *line.offset};
}

}  // namespace baton::switchover
