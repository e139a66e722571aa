// Splits the text into words. The controller checks what they say.
#include "cli/fencing/device_text.h"

#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <sstream>

#include "cli/error.h"

namespace baton::cli {

v1::PowerMethod parse_method(const std::string& text) {
  const auto malformed = [] {
    return Error(Exit::kBadInput, "write each device in quotes, as 'AGENT KEY=VALUE... [trusted]', with no key twice");
  };
  v1::PowerMethod method;
  v1::PowerDevice* device = nullptr;
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    const size_t equals = word.find('=');
    if (!device) {
      if (equals != std::string::npos) throw malformed();
      (device = method.add_devices())->set_agent(word);
    } else if (word == "+") {
      device = nullptr;
    } else if (word == "trusted") {
      device->set_trusted(true);
    } else if (word.starts_with("credentials=") && device->credentials().empty()) {
      device->set_credentials(word.substr(equals + 1));
    } else if (equals == std::string::npos ||
               !device->mutable_options()->insert({word.substr(0, equals), word.substr(equals + 1)}).second) {
      throw malformed();
    }
  }
  if (!device) throw malformed();
  return method;
}

MethodsByHost parse_device_file(std::istream& file) {
  MethodsByHost methods;
  int number = 1;
  for (std::string line; std::getline(file, line); ++number) {
    std::istringstream words(std::string(absl::StripPrefix(line.substr(0, line.find('#')), "\xEF\xBB\xBF")));
    std::string host;
    std::string method;
    if (!(words >> host)) continue;
    std::getline(words, method);
    try {
      methods[host].push_back(parse_method(method));
    } catch (const Error&) {
      throw Error(Exit::kBadInput, fmt::format("line {} is not 'HOST AGENT KEY=VALUE... [trusted]'", number));
    }
  }
  return methods;
}

}  // namespace baton::cli
