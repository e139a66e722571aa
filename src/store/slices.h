// Keys that cut a large prefix into slices, so that it can be listed many pages at a time.
//
// They are only a hint: any keys, or none, give the same listing. Whoever writes under a prefix may store them.
#pragma once

#include <set>
#include <string>

namespace baton::store {

// Under the prefix. Its value has a key on each line.
inline constexpr char kSlicesKey[] = "slices";

// Picks about one key in a few thousand.
class KeySample {
 public:
  void on_key(const std::string& key, bool exists);
  // For kSlicesKey. Empty if there are too few keys for slices to help.
  std::string slices() const;

 private:
  std::set<std::string> keys_;
};

}  // namespace baton::store
