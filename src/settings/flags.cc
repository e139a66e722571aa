// Declares each kind of flag to CLI11.
#include "settings/flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <charconv>
#include <optional>
#include <set>

#include "base/address.h"
#include "base/ids.h"
#include "base/version.h"
#include "settings/config_file.h"
#include "settings/quantities.h"

namespace baton::settings {
namespace {

absl::string_view without_byte_order_mark(absl::string_view text) {
  return absl::StripPrefix(text, "\xEF\xBB\xBF");
}

// CLI11 would read 010 as 8, and make what it can of a number that does not fit.
template <typename Number>
CLI::Validator decimal() {
  const auto rewrite = [](std::string& text) -> std::string {
    Number number = 0;
    const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    if (error != std::errc{} || rest != text.data() + text.size()) return "'" + text + "' is not a number that fits";
    text = std::to_string(number);
    return "";
  };
  return {rewrite, ""};
}

void read_numbers_as_decimal(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("UINT") || type == "PERCENT") option->transform(decimal<uint64_t>());
    if (type.starts_with("INT")) option->transform(decimal<int64_t>());
  }
  for (CLI::App* command : app.get_subcommands({})) read_numbers_as_decimal(*command);
}

template <typename Quantity>
CLI::Option* add_quantity(CLI::App& command, const std::string& name, Quantity (*parse)(std::string_view),
                          const std::function<void(Quantity)>& set, const std::string& help) {
  const auto take = [name, parse, set](const std::string& text) {
    try {
      set(parse(text));
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, take, help);
}

constexpr char kSeparators[] = ", \t\r";

absl::string_view without_separators(absl::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kSeparators), text.size()));
  return text.substr(0, text.find_last_not_of(kSeparators) + 1);
}

// After a label, a '#' by itself may begin a comment, or be part of a value such as "hall # 2".
bool has_lone_hash(absl::string_view line) {
  const std::vector<absl::string_view> words = absl::StrSplit(line, absl::ByAnyChar(kSeparators), absl::SkipEmpty());
  return std::ranges::count(words, absl::string_view("#")) > 0 && words.front().front() != '#';
}

// How much of `rest`, which follows a label's '=', comes before the next label's key.
size_t length_of_value(absl::string_view rest) {
  for (size_t equals = rest.find('='); equals != absl::string_view::npos; equals = rest.find('=', equals + 1)) {
    const size_t gap = absl::StripTrailingAsciiWhitespace(rest.substr(0, equals)).find_last_of(kSeparators);
    if (gap != absl::string_view::npos) return gap;
  }
  return rest.size();
}

// Takes what a pair of quotes encloses off the front of `rest`. Nothing if it does not begin with a quote.
std::optional<absl::string_view> take_quoted(absl::string_view& rest) {
  for (const char* curly : {"\u201c", "\u201d", "\u2018", "\u2019", "\u201e"}) {
    if (absl::StartsWith(rest, curly)) throw std::invalid_argument("has curly quotes; use straight ones, or none");
  }
  if (rest.empty() || (rest.front() != '"' && rest.front() != '\'')) return std::nullopt;
  const size_t end = rest.find(rest.front(), 1);
  if (end == absl::string_view::npos) throw std::invalid_argument("has a quote that is not closed");
  const absl::string_view quoted = rest.substr(1, end - 1);
  rest.remove_prefix(end + 1);
  return quoted;
}

using Label = std::pair<std::string, std::string>;

// Quotes may enclose its key, its value, or all of it.
Label take_label(absl::string_view& rest) {
  std::optional<absl::string_view> key = take_quoted(rest);
  if (const size_t equals = key ? key->find('=') : absl::string_view::npos; equals != absl::string_view::npos) {
    const absl::string_view value = key->substr(equals + 1);
    if (length_of_value(value) < value.size())
      throw std::invalid_argument("could be one label or several; put the quotes around each label, or around a value");
    return {std::string(without_separators(key->substr(0, equals))), std::string(without_separators(value))};
  }
  const size_t equals = rest.find('=');
  const absl::string_view before = without_separators(rest.substr(0, equals));
  if (equals == absl::string_view::npos || (key && !before.empty())) throw std::invalid_argument("is not KEY=VALUE");
  rest.remove_prefix(equals + 1);
  absl::string_view after = absl::StripLeadingAsciiWhitespace(rest);
  std::optional<absl::string_view> value = take_quoted(after);
  if (value) {
    rest = after;
  } else {
    const size_t length = length_of_value(rest);
    value = without_separators(rest.substr(0, length));
    rest.remove_prefix(length);
  }
  return {std::string(key.value_or(before)), std::string(*value)};
}

void add_labels_of_line(absl::string_view line, std::vector<Label>& labels) {
  for (line = without_separators(line); !line.empty() && line.front() != '#'; line = without_separators(line)) {
    const std::string& key = labels.emplace_back(take_label(line)).first;
    if (key.empty() || key.find(',') != std::string::npos) throw std::invalid_argument("is not KEY=VALUE");
  }
}

std::vector<Label> split_labels(const std::string& flag, const std::string& text) {
  std::vector<Label> labels;
  for (const absl::string_view line : absl::StrSplit(without_byte_order_mark(text), '\n')) {
    if (has_lone_hash(line)) {
      throw CLI::ValidationError(flag, "the '#' in '" + absl::CHexEscape(line) +
                                           "' could begin a comment or be part of a value; give a comment its own "
                                           "line, and write a value like 'hall #2'");
    }
    try {
      add_labels_of_line(line, labels);
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(flag, "'" + absl::CHexEscape(line) + "' " + error.what());
    }
  }
  if (labels.empty()) throw CLI::ValidationError(flag, "'" + absl::CHexEscape(text) + "' is not KEY=VALUE");
  return labels;
}

}  // namespace

void add_standard_flags(CLI::App& app) {
  app.set_version_flag("--version", version_line(app.get_name()));
  add_config_file(app);
  read_numbers_as_decimal(app);
}

CLI::Option* add_duration(CLI::App& command, const std::string& name, const std::function<void(Duration)>& set,
                          const std::string& help) {
  return add_quantity(command, name, parse_duration, set, help)->type_name("TIME");
}

CLI::Option* add_size(CLI::App& command, const std::string& name, const std::function<void(Bytes)>& set,
                      const std::string& help) {
  return add_quantity(command, name, parse_size, set, help)->type_name("SIZE");
}

CLI::Option* add_rate(CLI::App& command, const std::string& name, const std::function<void(Rate)>& set,
                      const std::string& help) {
  return add_quantity(command, name, parse_rate, set, help)->type_name("SIZE/s");
}

CLI::Validator default_unit(const std::string& unit) {
  const auto complete = [unit](std::string& text) {
    if (!text.empty() && absl::ascii_isdigit(text.back())) text += unit;
    return std::string();
  };
  return {complete, ""};
}

std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> items;
  for (const absl::string_view line : absl::StrSplit(without_byte_order_mark({text.data(), text.size()}), '\n')) {
    bool is_first = true;
    for (const absl::string_view item : absl::StrSplit(line, absl::ByAnyChar(kSeparators), absl::SkipEmpty())) {
      if (item.front() == '#') break;
      if (std::exchange(is_first, false) || (item.front() != '=' && items.back().back() != '=')) items.emplace_back();
      items.back().append(item.data(), item.size());
    }
  }
  return items;
}

CLI::Option* add_each(CLI::App& command, const std::string& name, const std::function<void(const std::string&)>& take,
                      const std::string& help, const Check& problem_with) {
  const auto take_all = [=](const std::vector<std::string>& lists) {
    for (const std::string& list : lists) {
      const std::vector<std::string> items = split_list(list);
      // A script's variable may be empty by mistake, and to leave a flag out often means "any" or "all".
      if (items.empty()) throw CLI::ValidationError(name, "it may not be empty");
      for (const std::string& item : items) {
        if (const std::string problem = problem_with(item); !problem.empty()) throw CLI::ValidationError(name, problem);
        take(item);
      }
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, take_all, help);
}

CLI::Option* add_list(CLI::App& command, const std::string& name, std::vector<std::string>& items,
                      const std::string& help, const Check& problem_with) {
  const auto append = [&items](const std::string& item) { items.push_back(item); };
  return add_each(command, name, append, help, problem_with);
}

CLI::Option* add_labels(CLI::App& command, const std::string& name, const TakeLabel& take, const std::string& help) {
  const auto take_all = [name, take](const std::vector<std::string>& lists) {
    std::set<std::string> keys;
    for (const std::string& list : lists) {
      for (const auto& [key, value] : split_labels(name, list)) {
        if (!keys.insert(key).second)
          throw CLI::ValidationError(name, "a host has one value for '" + key + "', and it is given twice");
        take(key, value);
      }
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, take_all, help)->type_name("KEY=VALUE");
}

std::string problem_with_name(const std::string& text) {
  if (is_valid_name(text)) return "";
  return "'" + absl::CHexEscape(text) + "' is not a name: use up to 63 letters, digits, '-', '_' and '.'";
}

CLI::Option* add_listen_address(CLI::App& app, const std::string& name, std::string& address, const std::string& help) {
  return app.add_option(name, address, help)
      ->type_name("HOST:PORT")
      ->transform(trimmed())
      ->check(problem_with_listening_at);
}

CLI::Option* add_address(CLI::App& app, const std::string& name, std::string& address, const std::string& help) {
  return app.add_option(name, address, help)
      ->type_name("HOST:PORT")
      ->transform(trimmed())
      ->check(problem_with_dialling);
}

CLI::Option* add_addresses(CLI::App& app, const std::string& name, std::vector<std::string>& addresses,
                           const std::string& help) {
  return add_list(app, name, addresses, help, problem_with_dialling)->type_name("HOST:PORT");
}

CLI::Validator trimmed() {
  const auto trim = [](std::string& text) {
    text = std::string(absl::StripAsciiWhitespace(without_byte_order_mark(text)));
    return std::string();
  };
  return {trim, ""};
}

}  // namespace baton::settings
