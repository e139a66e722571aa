// Logs to standard error, one JSON object a line:
//
//   log::info("attempt began", {{"attempt", label}, {"bytes", 4096}});
//   {"time":"2027-01-04T14:36:05.123Z","level":"info","program":"baton-host","name":"a1","message":"attempt began",...}
//
// A message is a fixed phrase, and whatever varies is a field. Any thread may log.
#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <variant>

namespace baton::log {

enum class Level { kDebug, kInfo, kWarning, kError };

struct Field {
  Field(std::string_view name, std::string_view text) : name(name), value(text) {}
  template <std::same_as<bool> Bool>
  Field(std::string_view name, Bool truth) : name(name), value(truth) {}
  template <std::signed_integral Number>
  Field(std::string_view name, Number number) : name(name), value(int64_t{number}) {}
  template <std::unsigned_integral Number>
  requires(!std::same_as<Number, bool>) Field(std::string_view name, Number number)
      : name(name), value(uint64_t{number}) {}
  Field(std::string_view name, double number) : name(name), value(number) {}

  std::string_view name;
  std::variant<std::string_view, bool, int64_t, uint64_t, double> value;
};
using Fields = std::initializer_list<Field>;

// Call once, before any thread starts. `level` is debug, info, warning or error; another throws std::invalid_argument.
void start(std::string_view program, std::string_view name, std::string_view level);

// From now on lines are written by another thread, so that a slow disk or a full pipe cannot hold up the caller.
// If too many are waiting, the oldest are dropped. Call it after `start`, and before any thread starts.
void write_in_background();
// Waits for that thread to write what it has, but only for a moment. Call it before the process ends.
void flush();

bool enabled(Level level);
void write(Level level, std::string_view message, std::span<const Field> fields);

inline void debug(std::string_view message, Fields fields = {}) {
  write(Level::kDebug, message, fields);
}
inline void info(std::string_view message, Fields fields = {}) {
  write(Level::kInfo, message, fields);
}
inline void warning(std::string_view message, Fields fields = {}) {
  write(Level::kWarning, message, fields);
}
inline void error(std::string_view message, Fields fields = {}) {
  write(Level::kError, message, fields);
}

}  // namespace baton::log
