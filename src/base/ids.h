// Distinct types for the names and numbers of things.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

namespace baton {

template <typename Tag, typename Value>
struct Id {
  Value value{};

  Id() = default;
  explicit Id(Value value) : value(std::move(value)) {}

  bool operator==(const Id&) const = default;
  auto operator<=>(const Id&) const = default;
  // Messages hold bare values.
  bool is(const Value& bare) const { return value == bare; }
};

// Passes is_valid_name(). An operator chooses it, once, and gives it to every controller.
using ClusterId = Id<struct ClusterTag, std::string>;
using VmName = Id<struct VmTag, std::string>;
using HostName = Id<struct HostTag, std::string>;
// Rises with each attempt to move one VM.
using AttemptNumber = Id<struct AttemptTag, uint64_t>;
// Rises each time that a host's agent starts.
using RunNumber = Id<struct RunTag, uint64_t>;
// Never reused while an agent runs.
using LinkId = Id<struct LinkTag, uint64_t>;

// How logs and histories name an attempt: unique across VMs.
inline std::string attempt_label(const VmName& vm, AttemptNumber attempt) {
  return vm.value + "#" + std::to_string(attempt.value);
}

// Names become parts of paths and store keys, so they are short and plain.
inline bool is_valid_name(std::string_view name) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
  return !name.empty() && name.size() <= 63 && name[0] != '.' && name[0] != '-' &&
         name.find_first_not_of(kAllowed) == std::string_view::npos;
}

}  // namespace baton

template <typename Tag, typename Value>
struct std::hash<baton::Id<Tag, Value>> {
  size_t operator()(const baton::Id<Tag, Value>& id) const { return std::hash<Value>{}(id.value); }
};
