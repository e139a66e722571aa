// Lists of processors, and this process's affinity.
#include "base/cpu/cores.h"

#include <fmt/format.h>

#include <charconv>
#include <cstdlib>
#include <stdexcept>

#include "base/system_error.h"

namespace baton {
namespace {

// It reaches every VM's process, and an agent that replaces its own program.
constexpr const char* kGuestsCores = "BATON_GUESTS_CORES";

// Takes it from the front of `text`. -1 if there is none that can name a processor.
int take_number(std::string_view& text) {
  int number = -1;
  text.remove_prefix(std::from_chars(text.data(), text.data() + text.size(), number).ptr - text.data());
  return number < CPU_SETSIZE ? number : -1;
}

bool take(std::string_view& text, char mark) {
  const bool found = text.starts_with(mark);
  if (found) text.remove_prefix(1);
  return found;
}

}  // namespace

cpu_set_t parse_cores(std::string_view list) {
  cpu_set_t cores{};
  for (std::string_view rest = list;;) {
    const int first = take_number(rest);
    const int last = take(rest, '-') ? take_number(rest) : first;
    if (first < 0 || last < first) break;
    for (int core = first; core <= last; ++core) CPU_SET(core, &cores);
    if (rest.empty()) return cores;
    if (!take(rest, ',')) break;
  }
  throw std::invalid_argument(fmt::format("'{}' is not a list of processors, such as 0-3,8", list));
}

std::string format_cores(const cpu_set_t& cores) {
  std::string list;
  for (int last = 0; last < CPU_SETSIZE; ++last) {
    if (!CPU_ISSET(last, &cores)) continue;
    const int first = last;
    while (last + 1 < CPU_SETSIZE && CPU_ISSET(last + 1, &cores)) ++last;
    list += fmt::format("{}{}", list.empty() ? "" : ",", first);
    if (last > first) list += fmt::format("-{}", last);
  }
  return list;
}

cpu_set_t usable_cores() {
  cpu_set_t cores{};
  // It fails only on a machine with more processors than the set holds.
  if (::sched_getaffinity(0, sizeof cores, &cores) != 0) return parse_cores(fmt::format("0-{}", CPU_SETSIZE - 1));
  return cores;
}

int count_usable_cores() {
  const cpu_set_t cores = usable_cores();
  return CPU_COUNT(&cores);
}

void keep_migrations_to(const cpu_set_t& cores) {
  const cpu_set_t all = guests_cores();
  cpu_set_t both{};
  CPU_AND(&both, &cores, &all);
  if (!CPU_EQUAL(&both, &cores)) {
    throw std::runtime_error(fmt::format("--migration-cores is {}, but the agent may use only processors {}",
                                         format_cores(cores), format_cores(all)));
  }
  ::setenv(kGuestsCores, format_cores(all).c_str(), /*overwrite=*/1);
  if (::sched_setaffinity(0, sizeof cores, &cores) != 0) throw_system_error("cannot keep to --migration-cores");
}

cpu_set_t guests_cores() {
  const char* list = std::getenv(kGuestsCores);
  return list ? parse_cores(list) : usable_cores();
}

}  // namespace baton
