// Tells a disk image's format by its first bytes.
#pragma once

#include <string>
#include <string_view>

namespace baton::qemu {

// So many are enough.
inline constexpr size_t kImageHeaderSize = 512;

// Each of these three says why the image cannot be used, and what to do; or nothing if it can.

// Its name ends in ".qcow2" if `is_named_qcow2`, and it counts as raw otherwise.
std::string problem_with_qcow2(std::string_view header, const std::string& name, bool is_named_qcow2);
// As a raw disk it would have the other format's tables where the guest looks for its data.
std::string problem_with_foreign_format(std::string_view header, const std::string& name);
std::string problem_with_archive(std::string_view header, const std::string& name);

}  // namespace baton::qemu
