// gRPC aborts if a key or a certificate that it watches is empty, as any is for a moment while it is overwritten.
#pragma once

#include <filesystem>

namespace baton::security {

// The path of a copy in memory, which follows the file within 100 ms whenever that can be read and is not empty.
// It lasts as long as the process. Where no such copy can be made, the file's own path.
std::filesystem::path never_empty(const std::filesystem::path& file);

}  // namespace baton::security
