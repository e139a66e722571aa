// Reads and replaces small files. Failures throw std::system_error, naming the file.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

namespace baton::security {

inline constexpr mode_t kPublic = 0644;
inline constexpr mode_t kPrivate = 0600;

std::string read_file(const std::filesystem::path& path);

// A reader sees the old contents or the new, never a mixture.
void replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode);
// The same, and it outlasts a power cut, as do the folders that lead to it.
void replace_file_durably(const std::filesystem::path& path, std::string_view contents, mode_t mode);

}  // namespace baton::security
