// Under ThreadSanitizer, Protobuf's header of this name adds two members to every map field. Debian's library was built
// without them, so reflection on a map would crash. This includes that header as the library saw it.
#pragma once

// The standard library must still be told of the sanitizer, and looks only once.
#include <version>

#pragma push_macro("__SANITIZE_THREAD__")
#undef __SANITIZE_THREAD__
#include_next <google/protobuf/map_field.h>
#pragma pop_macro("__SANITIZE_THREAD__")
