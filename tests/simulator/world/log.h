// What one simulated run has to say: a trace, the branches that it reached, and the first broken promise.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ostream>
#include <span>
#include <string>

#include "simulation/model/environment.h"

namespace baton::simulator {

// How often each named branch was reached.
using Coverage = std::map<std::string, uint64_t, std::less<>>;

struct Tracing {
  // Null: no trace.
  std::ostream* out = nullptr;
  // Every message too, and not only what came of them.
  bool messages = false;
  // Findings of these kinds, such as "listing", are passed over, so that the run goes on to whatever follows.
  std::span<const std::string> ignored;
};

class Log {
 public:
  Log(const model::Scheduler& clock, Tracing tracing) : clock_(clock), start_(clock.now()), tracing_(tracing) {}

  bool traces() const { return tracing_.out != nullptr; }

  template <typename... Arguments>
  void trace(std::string_view who, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!tracing_.out || violation_) return;
    *tracing_.out << fmt::format("{:11.6f} {:8} {}", to_seconds(clock_.now() - start_), who,
                                 fmt::format(format, std::forward<Arguments>(arguments)...))
                  << std::endl;
  }

  template <typename Message>
  void trace_message(std::string_view from, std::string_view to, const Message& message) {
    if (tracing_.messages) trace(to, "  <- {}: {}", from, message.ShortDebugString());
  }

  void reach(std::string_view group, std::string_view branch) { ++coverage_[fmt::format("{}/{}", group, branch)]; }

  // `promise` is as in "promise 2", or "progress".
  template <typename... Arguments>
  void violate(std::string_view promise, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (violation_ || promise == waived_ || std::ranges::count(tracing_.ignored, promise) > 0) return;
    std::string text = fmt::format("{}: {}", promise, fmt::format(format, std::forward<Arguments>(arguments)...));
    trace("checker", "VIOLATION {}", text);
    violation_ = std::move(text);
  }

  // For a trial in which that promise cannot be kept.
  void waive(std::string promise) { waived_ = std::move(promise); }

  const Coverage& coverage() const { return coverage_; }
  const std::optional<std::string>& violation() const { return violation_; }

 private:
  const model::Scheduler& clock_;
  Time start_;
  Tracing tracing_;
  Coverage coverage_;
  std::string waived_;
  std::optional<std::string> violation_;
};

}  // namespace baton::simulator
