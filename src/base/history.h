// Appends events to a history file (workloads/README.md), for checkers outside the service.
//
// Many processes share the file, and the kernel's lock on it passes no priority on. So no thread that a pause depends
// on writes to it: a thread of its own does, and `record` waits for that only briefly. An event that takes longer is
// kept in a file of this process's, PATH.late-XXXXXX, until it has been written. If the process is killed first, that
// file stays, and is part of the history. That costs two wake-ups an event, so the commonest events avoid it.
#pragma once

#include <initializer_list>
#include <memory>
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

  // Once this returns, the event survives the process being killed. Any thread may call it.
  void record(Time at, std::string_view event, std::span<const Field> fields) const;
  void record(Time at, std::string_view event, std::initializer_list<Field> fields) const {
    record(at, event, std::span{fields});
  }
  // For an event that matters only if this process records a later one. It is written with that one, and is lost if the
  // process is killed first.
  void record_with_next(Time at, std::string_view event, std::initializer_list<Field> fields) const;
  // While no pause can be waiting for the threads that record, they may write to the shared file themselves.
  void allow_waiting(bool allowed) const;
  // Waits until the shared file has every event, however long that takes. Never call it in a pause.
  void flush() const;

 private:
  class Writer;

  std::shared_ptr<Writer> writer_;
};

}  // namespace baton
