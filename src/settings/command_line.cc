// CLI11 reads "--reason=" as "--reason", and takes the next word for a flag's value even if that word is a flag. So
// each flag is paired with its value here first.
#include "settings/command_line.h"

#include <string>
#include <vector>

namespace baton::settings {
namespace {

// The flag that `word` gives, of that command or of one around it. Null if it gives none.
const CLI::Option* flag_given_by(const std::string& word, const CLI::App* command) {
  if (!word.starts_with('-')) return nullptr;
  const std::string name = word.starts_with("--") ? word.substr(0, word.find('=')) : word;
  for (; command != nullptr; command = command->get_parent()) {
    if (const CLI::Option* flag = command->get_option_no_throw(name)) return flag;
  }
  return nullptr;
}

const CLI::App* command_after(const std::string& word, const CLI::App* command) {
  const auto named = command->get_subcommands([&](const CLI::App* inner) { return inner->check_name(word); });
  return named.empty() ? command : named.front();
}

// Every value is a word of its own in the result.
std::vector<std::string> with_values_apart(const CLI::App& app, const std::vector<std::string>& given) {
  std::vector<std::string> words;
  const CLI::App* command = &app;
  for (auto word = given.begin(); word != given.end(); ++word) {
    words.push_back(*word);
    const CLI::Option* flag = flag_given_by(*word, command);
    if (flag == nullptr) {
      command = command_after(*word, command);
      continue;
    }
    const size_t equals = word->find('=');
    const bool has_empty_value = equals == word->size() - 1;
    if (flag->get_items_expected_max() == 0) {
      if (has_empty_value) throw CLI::ArgumentMismatch(flag->get_name() + " takes no value");
      continue;
    }
    if (has_empty_value) {
      words.back().pop_back();
      words.emplace_back();
    } else if (equals == std::string::npos && word + 1 != given.end()) {
      if (flag_given_by(*++word, command) != nullptr)
        throw CLI::ArgumentMismatch(flag->get_name() + " needs a value, and '" + *word + "' is a flag");
      words.push_back(*word);
    }
    // CLI11 would go on with no file.
    if (flag == app.get_config_ptr() && words.back().empty())
      throw CLI::ValidationError(flag->get_name(), "it may not be empty");
  }
  return words;
}

}  // namespace

void parse_command_line(CLI::App& app, int argc, const char* const* argv) {
  const std::vector<std::string> words = with_values_apart(app, std::vector<std::string>(argv + 1, argv + argc));
  std::vector<const char*> arguments{argv[0]};
  for (const std::string& word : words) arguments.push_back(word.c_str());
  app.parse(static_cast<int>(arguments.size()), arguments.data());
}

std::optional<int> parse_or_explain(CLI::App& app, int argc, const char* const* argv) try {
  parse_command_line(app, argc, argv);
  return std::nullopt;
} catch (const CLI::ParseError& error) {
  return app.exit(error);
}

}  // namespace baton::settings
