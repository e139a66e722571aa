// What every server of the web page answers alike: the files in web/, and refusals.
#pragma once

#include <optional>

#include "http/http_server.h"

namespace baton::monitoring {

http::Response refusal(unsigned status, std::string_view why);

// Nothing if the request is for data, under /api/, and its caller may have that.
std::optional<http::Response> file_or_refusal(const http::Request& request);

}  // namespace baton::monitoring
