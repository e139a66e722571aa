// Splits the text into words. The controller checks what they say.
#include "cli/fencing/device_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <sstream>

#include "cli/error.h"
#include "control/power/agent_options.h"

namespace baton::cli {
namespace {

struct Malformed : Error {
  Malformed()
      : Error(Exit::kBadInput, "write each device in quotes, as 'AGENT KEY=VALUE... [trusted]', with no key twice") {}
};

std::string without_comment(absl::string_view line) {
  size_t hash = line.find('#');
  while (hash != absl::string_view::npos && hash > 0 && !absl::ascii_isspace(line[hash - 1]))
    hash = line.find('#', hash + 1);
  return std::string(line.substr(0, hash));
}

// Takes off one pair of quotes that encloses all of it.
std::string unquoted(absl::string_view text) {
  const bool is_quoted =
      text.size() > 1 && (text[0] == '"' || text[0] == '\'') && text.find(text[0], 1) == text.size() - 1;
  return std::string(is_quoted ? text.substr(1, text.size() - 2) : text);
}

// The controller would refuse these too, but could not say where they are, and some cannot be seen.
void check_word(const std::string& word) {
  if (!std::ranges::all_of(word, absl::ascii_isgraph))
    throw Error(Exit::kBadInput, "it has a character that is not ASCII, such as a no-break space or a curly quote");
  if (absl::StrContains(word, '#'))
    throw Error(Exit::kBadInput, "no name or value may have a '#'; give an outlet by its number");
  if (word.find_first_of("\"'") != std::string::npos)
    throw Error(Exit::kBadInput, "quotes may enclose only one whole method, or a value that has no space");
}

}  // namespace

v1::PowerMethod parse_method(const std::string& text) {
  v1::PowerMethod method;
  v1::PowerDevice* device = nullptr;
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    const size_t equals = word.find('=');
    if (equals != std::string::npos) word = word.substr(0, equals + 1) + unquoted(word.substr(equals + 1));
    // The controller says what is wrong with a secret, which is that it is here at all.
    if (std::ranges::count(control::kSecretOptions, word.substr(0, equals)) == 0) check_word(word);
    if (!device) {
      if (equals != std::string::npos) throw Malformed();
      (device = method.add_devices())->set_agent(word);
    } else if (word == "+") {
      device = nullptr;
    } else if (word == "trusted") {
      device->set_trusted(true);
    } else if (word.starts_with("credentials=") && device->credentials().empty()) {
      device->set_credentials(word.substr(equals + 1));
    } else if (equals == std::string::npos ||
               !device->mutable_options()->insert({word.substr(0, equals), word.substr(equals + 1)}).second) {
      throw Malformed();
    }
  }
  if (!device) throw Malformed();
  return method;
}

MethodsByHost parse_device_file(std::istream& file) {
  std::ostringstream text;
  text << file.rdbuf();
  if (absl::StrContains(text.str(), '\0')) throw Error(Exit::kBadInput, "the file is not UTF-8; save it as that");
  MethodsByHost methods;
  int number = 0;
  for (const absl::string_view line :
       absl::StrSplit(absl::StrReplaceAll(text.str(), {{"\r\n", "\n"}}), absl::ByAnyChar("\r\n"))) {
    ++number;
    std::istringstream words(without_comment(absl::StripPrefix(line, "\xEF\xBB\xBF")));
    std::string host;
    std::string method;
    if (!(words >> host)) continue;
    std::getline(words, method);
    try {
      check_word(host);
      methods[host].push_back(parse_method(unquoted(absl::StripAsciiWhitespace(method))));
    } catch (const Malformed&) {
      throw Error(Exit::kBadInput, fmt::format("line {} is not 'HOST AGENT KEY=VALUE... [trusted]'", number));
    } catch (const Error& error) {
      throw Error(Exit::kBadInput, fmt::format("line {}: {}", number, error.what()));
    }
  }
  return methods;
}

}  // namespace baton::cli
