// Shows output that changes: in place on a terminal, and as a plain log anywhere else.
#pragma once

#include <cstddef>
#include <string>

namespace baton::cli {

bool output_is_terminal();
// Writes to standard output at once, so that a pipe sees progress too.
void print(const std::string& text);

class Screen {
 public:
  explicit Screen(bool in_place) : in_place_(in_place) {}

  // Does nothing if the frame is the one showing.
  void draw(const std::string& frame);
  // The frame that stays, which is never clipped to the terminal.
  void finish(const std::string& frame);

 private:
  std::string replacing() const;

  bool in_place_;
  std::string showing_;
  size_t lines_ = 0;
};

}  // namespace baton::cli
