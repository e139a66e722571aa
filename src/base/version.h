// Which version of Baton a program is, and which commit it was built from.
#pragma once

#include <string>
#include <string_view>

namespace baton {

// "0.2.0"
std::string version();
// "dec5fe2", "dec5fe2-dirty" if files differed from it, or "unknown".
std::string commit();
// "baton-host 0.2.0 (dec5fe2)"
std::string version_line(std::string_view program);

// For a program that parses no flags: prints that line and exits, if its only argument is --version.
void answer_version_flag(std::string_view program, int argc, char** argv);

}  // namespace baton
