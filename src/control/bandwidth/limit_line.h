// Those that wait for places under the fleet's limit on migrations: the most urgent first, and of those the oldest.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace baton::control {

class LimitLine {
 public:
  struct Position {
    int32_t urgency = 0;
    // As in a Moment. With 0, only urgency puts another ahead of it.
    uint64_t order = 0;

    bool operator<(const Position& other) const {
      return urgency != other.urgency ? urgency > other.urgency : order < other.order;
    }
  };

  void enter(const std::string& name, Position position, size_t places = 1) {
    leave(name);
    entries_[name] = line_.emplace(position, Waiter{name, places});
  }
  // Returns whether it was in the line.
  bool leave(const std::string& name) {
    const auto entry = entries_.extract(name);
    if (entry) line_.erase(entry.mapped());
    return !entry.empty();
  }
  void clear() {
    entries_.clear();
    line_.clear();
  }

  // What is left of `free` places once all who are ahead of `position` have theirs.
  size_t left_for(Position position, size_t free) const {
    for (auto next = line_.begin(); free > 0 && next != line_.end() && next->first < position; ++next)
      free -= std::min(free, next->second.places);
    return free;
  }
  std::vector<std::string> first(size_t count) const {
    std::vector<std::string> names;
    for (auto next = line_.begin(); names.size() < count && next != line_.end(); ++next)
      names.push_back(next->second.name);
    return names;
  }

 private:
  struct Waiter {
    std::string name;
    size_t places = 0;
  };
  using Line = std::multimap<Position, Waiter>;

  Line line_;
  std::map<std::string, Line::iterator> entries_;
};

}  // namespace baton::control
