// The flags with which a host says what it has for VMs.
#pragma once

#include <CLI/App.hpp>

#include "baton/v1/api.pb.h"

namespace baton::host {

// `app` writes into `spec` when it parses.
void add_resource_flags(CLI::App& app, v1::HostSpec& spec);

}  // namespace baton::host
