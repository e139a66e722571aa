// The files are compiled in.
#include "monitoring/page_files.h"

#include <map>
#include <nlohmann/json.hpp>

namespace baton::monitoring {
namespace {

using http::Response;

const std::map<std::string_view, std::string_view> kFiles = {
#include "page_files.inc"
};

const std::map<std::string, std::string> kContentTypes = {
    {".css", "text/css"},
    {".html", "text/html; charset=utf-8"},
    {".js", "text/javascript"},
    {".svg", "image/svg+xml"},
};

Response file_at(const std::string& path) {
  const auto file = kFiles.find(path == "/" ? "/index.html" : path);
  if (file == kFiles.end()) return refusal(404, "there is no such page");
  return {.content_type = kContentTypes.at(std::filesystem::path{file->first}.extension()),
          .body = std::string{file->second}};
}

}  // namespace

Response refusal(unsigned status, std::string_view why) {
  using nlohmann::json;
  return {.status = status, .body = json{{"error", why}}.dump(-1, ' ', false, json::error_handler_t::replace)};
}

std::optional<Response> file_or_refusal(const http::Request& request) {
  if (!request.target.starts_with("/api/")) return file_at(request.target.substr(0, request.target.find('?')));
  if (!request.caller.empty()) return std::nullopt;
  return refusal(401,
                 "this needs a viewer's or an operator's pass that is current by this controller's clock: "
                 "run `baton web`");
}

}  // namespace baton::monitoring
