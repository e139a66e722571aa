// Power devices as operators write them: "AGENT KEY=VALUE... [trusted]", joined by " + " if all must be off.
#pragma once

#include <istream>
#include <map>

#include "baton/v1/power.pb.h"

namespace baton::cli {

using MethodsByHost = std::map<std::string, std::vector<v1::PowerMethod>>;

// Both throw Error. No message quotes the text, which may hold a password by mistake.
v1::PowerMethod parse_method(const std::string& text);
// Each line has a host's name and one of its methods. A word that begins with '#' begins a comment.
MethodsByHost parse_device_file(std::istream& file);

}  // namespace baton::cli
