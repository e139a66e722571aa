// Appends events to a history file (workloads/README.md), for checkers outside the service.
#pragma once

#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "base/descriptor.h"
#include "base/units.h"

namespace baton {

class History {
 public:
  struct Field {
    std::string_view name;
    std::variant<std::string_view, uint64_t, double, bool, Time> value;
  };

  // An empty path records nothing. Throws std::system_error if the file cannot be opened.
  explicit History(const std::string& path);

  // One write to the file, so many processes can share it and the event survives the writer being killed.
  void record(Time at, std::string_view event, std::span<const Field> fields) const;
  void record(Time at, std::string_view event, std::initializer_list<Field> fields) const {
    record(at, event, std::span{fields});
  }

 private:
  Descriptor file_;
};

}  // namespace baton
