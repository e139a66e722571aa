// The fixture of the tests of drains: two controllers, and hosts "a" and "b" in the rack "old".
#pragma once

#include <fmt/core.h>

#include "tests/control/rig.h"

namespace baton::control {

inline const std::string kOld = "selector { racks: 'old' } ";
inline const std::string kAllAtOnce = kOld + "limits { at_once: true }";

class DrainTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2, options);
    add_host("a", {.rack = "old", .models = {"a1", "b2"}});
    add_host("b", {.rack = "old"});
  }

  void add_destinations(int racks, int hosts_each) {
    for (int i = 0; i < racks * hosts_each; ++i) {
      add_host(fmt::format("n{}", i), {.rack = fmt::format("new{}", i % racks)});
    }
  }
  // With room for them elsewhere.
  void add_two_thousand_vms() {
    add_destinations(4, 10);
    for (int host = 0; host < 40; ++host) {
      add_host(fmt::format("o{}", host), {.rack = "old"});
      std::string request;
      for (int vm = 0; vm < 50; ++vm) {
        request += fmt::format("vms {{ name: 'o{0}-vm{1}' host: 'o{0}' spec {{ memory_bytes: 1 }} }} ", host, vm);
      }
      call(&Api::create_vms, request).value();
    }
    wait(1500ms);
  }
  size_t open_from(const std::string& source) const {
    return std::ranges::count(open_attempts(), source, &cluster::VmRecord::owner);
  }
  void report_backlog(const std::string& source, const std::string& backlog) {
    host(source).backlog = parse<cluster::Backlog>(backlog);
    wait(150ms);
  }

  Options options;
};

}  // namespace baton::control
