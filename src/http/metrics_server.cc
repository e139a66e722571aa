// prometheus-cpp has a server of its own, but Debian builds that without IPv6.
#include "http/metrics_server.h"

#include <prometheus/gauge.h>
#include <prometheus/text_serializer.h>

#include "base/version.h"

namespace baton::http {

std::unique_ptr<HttpServer> serve_metrics(const std::string& address, std::shared_ptr<prometheus::Registry> registry) {
  if (address.empty()) return nullptr;
  prometheus::BuildGauge()
      .Name("baton_build_info")
      .Help("1, with this program's version and commit.")
      .Register(*registry)
      .Add({{"version", version()}, {"commit", commit()}})
      .Set(1);
  const auto answer = [registry = std::move(registry)](const Request& request, const Respond& respond) {
    respond([registry, path = request.target.substr(0, request.target.find('?'))]() -> Response {
      if (path != "/metrics") return {404, "text/plain", "The metrics are at /metrics.\n"};
      return {200, "text/plain; version=0.0.4; charset=utf-8",
              prometheus::TextSerializer().Serialize(registry->Collect())};
    });
  };
  return std::make_unique<HttpServer>(HttpServer::Place{address, "metrics", "--metrics"}, nullptr, answer);
}

}  // namespace baton::http
