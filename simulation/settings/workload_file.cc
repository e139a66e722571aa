// Maps the keys of [[vms]] onto a VmSpec, with the defaults of docs/workloads.md.
#include "simulation/settings/workload_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <cmath>
#include <set>

#include "cli/error.h"
#include "simulation/settings/variety.h"

namespace baton::sim {
namespace {

using cli::Error;
using cli::Exit;
using cli::kMostVmsInGroup;
using cli::VmGroup;

constexpr double kKiB = 0x1p10;
constexpr double kMiB = 0x1p20;

// One table. It remembers which keys were asked for, so that a misspelt one can be refused.
class Keys {
 public:
  explicit Keys(const toml::table& table) : table_(table) {}

  template <typename Value>
  Value value(std::string_view key, Value fallback, std::string_view kind) {
    known_.insert(key);
    const toml::node* node = table_.get(key);
    if (node == nullptr) return fallback;
    if (const auto value = node->value<Value>()) return *value;
    refuse(key, fmt::format("must be {}", kind));
  }

  std::string text(std::string_view key, const std::string& fallback) { return value(key, fallback, "a string"); }
  uint32_t count(std::string_view key, uint32_t fallback) { return value(key, fallback, "a whole number, 0 or more"); }

  double number(std::string_view key, double fallback, double least = 0) {
    constexpr double kLargest = 1e9;
    const double number = value(key, fallback, "a number");
    if (number >= least && number <= kLargest) return number;
    refuse(key, fmt::format("must be between {} and {}", least, kLargest));
  }

  uint64_t bytes(std::string_view key, double fallback, double unit) {
    return static_cast<uint64_t>(number(key, fallback) * unit);
  }

  // The position of its value among `options`, the first of which is the default.
  int choice(std::string_view key, const std::vector<std::string>& options) {
    const auto chosen = std::ranges::find(options, text(key, options.front()));
    if (chosen == options.end()) refuse(key, fmt::format("must be one of: {}", fmt::join(options, ", ")));
    return static_cast<int>(chosen - options.begin());
  }

  template <typename Read>
  void each_table(std::string_view key, Read read) {
    known_.insert(key);
    const toml::node* node = table_.get(key);
    if (node == nullptr) return;
    if (!node->is_array()) refuse(key, "must be an array of tables");
    for (const toml::node& element : *node->as_array()) {
      if (!element.is_table()) refuse(key, "must be an array of tables");
      Keys keys(*element.as_table());
      read(keys);
      keys.refuse_unknown();
    }
  }

  void ignore(std::initializer_list<std::string_view> keys) { known_.insert(keys); }

  [[noreturn]] void refuse(std::string_view key, std::string_view problem) const {
    const toml::source_region& where = table_.contains(key) ? table_.get(key)->source() : table_.source();
    throw Error(Exit::kBadInput, fmt::format("{}:{}: '{}' {}", *where.path, where.begin.line, key, problem));
  }

 private:
  void refuse_unknown() const {
    for (const auto& [key, node] : table_) {
      if (!known_.contains(key.str())) refuse(key.str(), "is not a key of this table; docs/workloads.md lists them");
    }
  }

  const toml::table& table_;
  std::set<std::string_view> known_;
};

void read_regrowth(Keys& keys, v1::Regrowth& regrowth) {
  regrowth.set_bytes(keys.bytes("mib", 1, kMiB));
  regrowth.set_on(static_cast<v1::Regrowth::Trigger>(keys.choice("on", {"timer", "ack_in_flight", "pause"})));
  regrowth.set_chance(keys.number("chance", 1));
  regrowth.set_times(keys.count("times", 0));
  regrowth.set_first_ms(keys.number("first_ms", 0));
  regrowth.set_every_ms(keys.number("every_ms", 1000));
  regrowth.set_stagger_ms(keys.number("stagger_ms", 0));
  regrowth.set_jitter_ms(keys.number("jitter_ms", 0));
  regrowth.set_device_driven(keys.choice("driven_by", {"guest", "device"}) == 1);
}

void read_shrink(Keys& keys, v1::Shrink& shrink) {
  shrink.set_bytes(keys.bytes("mib", 1, kMiB));
  shrink.set_initial(keys.choice("part", {"bulk", "initial"}) == 1);
  shrink.set_first_ms(keys.number("first_ms", 0));
  shrink.set_every_ms(keys.number("every_ms", 1000));
  shrink.set_times(keys.count("times", 1));
}

void read_devices(Keys& keys, v1::DeviceGroup& devices) {
  devices.set_count(keys.count("count", 1));
  devices.set_model(keys.text("model", "a1"));
  devices.set_initial_bytes(keys.bytes("initial_mib", 1, kMiB));
  devices.set_state_bytes(keys.bytes("state_mib", 0, kMiB));
  devices.set_final_bytes(keys.bytes("final_kib", 4, kKiB));
  devices.set_stop_ms(keys.number("stop_ms", 0));
  devices.set_resume_ms(keys.number("resume_ms", 0));
  v1::DeviceBehaviour& behaviour = *devices.mutable_behaviour();
  behaviour.set_bulk_load_bytes_per_s(keys.number("bulk_load_mib_s", 0) * kMiB);
  behaviour.set_load_ms(keys.number("load_ms", 0));
  behaviour.set_load_bytes_per_s(keys.number("load_mib_s", 0) * kMiB);
  behaviour.set_dirty_bytes_per_s(keys.number("dirty_mib_s", 0) * kMiB);
  keys.each_table("regrow", [&](Keys& table) { read_regrowth(table, *behaviour.add_regrow()); });
  keys.each_table("shrink", [&](Keys& table) { read_shrink(table, *behaviour.add_shrink()); });
  devices.set_can_regrow(!behaviour.regrow().empty());
}

void read_last_resort(Keys& keys, v1::VmPolicy& policy) {
  policy.set_when_stuck(static_cast<v1::VmPolicy::WhenStuck>(keys.choice("when_stuck", {"wait", "pause", "restart"})));
  const double longest_pause_ms = std::round(keys.number("longest_pause_s", 60) * 1000);
  if (policy.when_stuck() == v1::VmPolicy::PAUSE)
    policy.set_longest_pause_ms(static_cast<uint32_t>(std::min<double>(longest_pause_ms, UINT32_MAX)));
}

VmGroup read_group(Keys& keys, uint64_t seed) {
  VmGroup group{.name = keys.text("group", ""),
                .count = keys.count("count", 1),
                .on = keys.text("on", ""),
                .seed = seed,
                .host_skew = keys.number("host_skew", 0),
                .vary = variety(keys.number("size_spread", 1, 1))};
  if (group.name.empty()) keys.refuse("group", "is missing");
  if (group.count > kMostVmsInGroup) keys.refuse("count", fmt::format("must be at most {}", kMostVmsInGroup));
  if (keys.value("spread", false, "true or false")) group.policy.set_group(group.name);
  read_last_resort(keys, group.policy);
  if (keys.text("backend", "simulated") != "simulated")
    keys.refuse("backend", "must be \"simulated\", since a file names no images; create a real guest with --disk");
  group.spec.set_memory_bytes(keys.bytes("memory_mib", 64, kMiB));
  v1::GuestBehaviour& behaviour = *group.spec.mutable_behaviour();
  behaviour.set_zero_fraction(keys.number("zero_fraction", 0));
  behaviour.set_text_fraction(keys.number("text_fraction", 0));
  behaviour.set_dirty_bytes_per_s(keys.number("dirty_mib_s", 0) * kMiB);
  behaviour.set_hot_fraction(keys.number("hot_fraction", 0.1));
  behaviour.set_page_skew(keys.number("page_skew", 0));
  behaviour.set_period_ms(keys.number("period_s", 0) * 1000);
  if (const double share = keys.number("busy_share", 1); behaviour.period_ms() > 0) behaviour.set_busy_share(share);
  behaviour.set_packed(keys.value("packed", false, "true or false"));
  keys.each_table("devices", [&](Keys& table) { read_devices(table, *group.spec.add_devices()); });
  // These are for the workload runner's clients and checker.
  keys.ignore({"client_writes_s", "expect", "reasons", "needs_throttle", "abort_within_s"});
  return group;
}

toml::table parse(const std::string& path) {
  try {
    return toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    throw Error(Exit::kBadInput, fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
}

}  // namespace

std::vector<VmGroup> read_vm_groups(const std::string& path) {
  const toml::table file = parse(path);
  Keys keys(file);
  const auto seed = keys.value<int64_t>("seed", 1, "a whole number");
  std::vector<VmGroup> groups;
  keys.each_table("vms", [&](Keys& table) { groups.push_back(read_group(table, seed)); });
  if (groups.empty()) throw Error(Exit::kBadInput, path + " has no [[vms]] table; docs/workloads.md describes them");
  return groups;
}

}  // namespace baton::sim
