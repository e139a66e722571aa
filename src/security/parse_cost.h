// What parsing a message would take, found before it is parsed. Two bytes on the wire can become an object of
// hundreds, so a limit on a message's size is no limit on that.
#pragma once

#include <google/protobuf/descriptor.h>

#include <string_view>

#include "base/units.h"

namespace baton::security {

// Whether `bytes` would take at most about `most` of memory as a message of that type. It stops as soon as it knows.
// False, too, if they are garbled.
bool parses_within(std::string_view bytes, const google::protobuf::Descriptor& type, Bytes most);

}  // namespace baton::security
