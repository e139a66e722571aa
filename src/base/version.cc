// The build supplies BATON_VERSION and commit.inc.
#include "base/version.h"

#include <cstdio>
#include <cstdlib>

namespace baton {

std::string version() {
  return BATON_VERSION;
}

std::string commit() {
  return {
#include "commit.inc"
  };
}

std::string version_line(std::string_view program) {
  return std::string(program) + " " + version() + " (" + commit() + ")";
}

void answer_version_flag(std::string_view program, int argc, char** argv) {
  if (argc != 2 || std::string_view(argv[1]) != "--version") return;
  std::puts(version_line(program).c_str());
  std::exit(0);
}

}  // namespace baton
