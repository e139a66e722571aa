// The size of every field that a client or a host can send. One walk over the schema enforces it where messages
// come in, so a field that is added later is bounded too, by a default.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message.h>

#include <cstddef>

namespace baton::control {

struct Bound {
  // For a string or bytes field, or each element of a list of them. For a message, its whole size, or 0 for no
  // bound but those of its fields.
  size_t bytes = 0;
  // For a list or a map.
  int elements = 0;
  // The field only explains or illustrates, so what is over is cut off and the message is still acted on.
  bool truncate = false;
};

Bound bound_of(const google::protobuf::FieldDescriptor& field);

// Drops unknown fields and truncates, at any depth. INVALID_ARGUMENT names a field that is over its bound.
absl::Status enforce_bounds(google::protobuf::Message& message);

}  // namespace baton::control
