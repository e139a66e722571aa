// Serves a program's Prometheus metrics at /metrics, with its version as baton_build_info.
#pragma once

#include <prometheus/registry.h>

#include "http/http_server.h"

namespace baton::http {

// Null if the address is empty. Throws std::runtime_error if it cannot listen there.
std::unique_ptr<HttpServer> serve_metrics(const std::string& address, std::shared_ptr<prometheus::Registry> registry);

}  // namespace baton::http
