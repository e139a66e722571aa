// The same bytes for equal messages. SerializeAsString() gives a map's entries in an order that varies between copies.
#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/message_lite.h>

#include <string>

namespace baton::control {

inline std::string canonical_bytes(const google::protobuf::MessageLite& message) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    message.SerializeToCodedStream(&coded);
  }
  return bytes;
}

inline bool same(const google::protobuf::MessageLite& left, const google::protobuf::MessageLite& right) {
  return canonical_bytes(left) == canonical_bytes(right);
}

}  // namespace baton::control
