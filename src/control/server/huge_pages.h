// Page faults are a quarter of the work of reading a large store, so that uses huge pages. At other times they would
// cost a third more memory. See journal/a-whole-zone.md.
#pragma once

#include <optional>

namespace baton::control {

// It does nothing on a machine that is set to use them always, or never.
class HugePages {
 public:
  HugePages() { set_wanted(false); }

  // For the memory that this process first touches from now on.
  void set_wanted(bool wanted);

 private:
  std::optional<bool> wanted_;
};

}  // namespace baton::control
