// Knows a table by its shape or its heading, and a hosts file by its addresses.
#include "cli/certificate_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <set>

#include "base/address.h"
#include "cli/error.h"
#include "settings/flags.h"

namespace baton::cli {
namespace {

bool is_heading(const std::string& word) {
  static const std::set<std::string> headings{"name", "names", "host", "hosts", "hostname", "hostnames", "host_name"};
  return headings.contains(absl::AsciiStrToLower(word));
}

void refuse_table(const std::string& list) {
  const std::vector<std::string> words = settings::split_list(list);
  size_t number = 0;
  bool is_first = true;
  const std::string lines = absl::StrReplaceAll(list, {{"\r\n", "\n"}, {"\r", "\n"}});
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    ++number;
    const std::vector<std::string> row = settings::split_list(std::string(line));
    if (row.empty() || row.size() == words.size()) continue;
    const std::string where = fmt::format("line {}, '{}',", number, absl::CHexEscape(absl::StripAsciiWhitespace(line)));
    if (row.size() > 1) {
      throw Error(Exit::kBadInput, where + " has several words, as a table or a hosts file does; give one name a line");
    }
    if (std::exchange(is_first, false) && is_heading(row[0]))
      throw Error(Exit::kBadInput, where + " looks like a heading; remove it, or give that name by itself");
  }
}

}  // namespace

std::vector<std::string> certificate_names(const std::vector<std::string>& lists) {
  std::vector<std::string> names;
  for (const std::string& list : lists) {
    if (list.find('\0') != std::string::npos) throw Error(Exit::kBadInput, "the list is not UTF-8; save it as that");
    refuse_table(list);
    std::ranges::move(settings::split_list(list), std::back_inserter(names));
  }
  if (names.empty()) throw Error(Exit::kBadInput, "no names were given, as arguments or on standard input");
  if (const auto address = std::ranges::find_if(names, is_ip);
      address != names.end() && !std::ranges::all_of(names, is_ip)) {
    throw Error(Exit::kBadInput,
                fmt::format("{} is an address among names, as in a hosts file; give only the names", *address));
  }
  for (const std::string& name : names) {
    if (const std::string problem = settings::problem_with_name(name); !problem.empty())
      throw Error(Exit::kBadInput, problem);
  }
  return names;
}

}  // namespace baton::cli
