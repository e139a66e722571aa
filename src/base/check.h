// A programmer's error crashes the process, in every build.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace baton {

[[noreturn]] inline void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace baton

#define BATON_CHECK(condition) \
  (static_cast<bool>(condition) ? void() : ::baton::check_failed(#condition, __FILE__, __LINE__))
