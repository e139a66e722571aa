// Writes history events as lines of JSON.
#include "base/history.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/system_error.h"

namespace baton {

History::History(const std::string& path) {
  if (path.empty()) return;
  file_ = Descriptor{::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600)};
  if (!file_) throw_system_error("cannot open the history file " + path);
}

void History::record(Time at, std::string_view event, std::span<const Field> fields) const {
  if (!file_) return;
  nlohmann::ordered_json object{{"t", to_seconds(at.time_since_epoch())}, {"ev", event}};
  for (const Field& field : fields) {
    std::visit(
        [&slot = object[std::string(field.name)]]<typename Value>(const Value& value) {
          if constexpr (std::is_same_v<Value, Time>) {
            slot = to_seconds(value.time_since_epoch());
          } else {
            slot = value;
          }
        },
        field.value);
  }
  const std::string line = object.dump() + '\n';
  // A history that cannot be written must not harm the VM. The checker will notice the gap.
  [[maybe_unused]] const ssize_t written = ::write(file_.get(), line.data(), line.size());
}

}  // namespace baton
