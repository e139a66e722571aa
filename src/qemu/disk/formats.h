// Tells a disk image's format by its first bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace baton::qemu {

// So many are enough. A qcow2 image has its backing file's name after its header's extensions.
inline constexpr size_t kImageHeaderSize = 8192;

// What a qcow2 image says of its backing file. Whoever made the image chose both, so the name is never opened.
struct BackingFile {
  std::string name;
  // Empty if it does not say.
  std::string format;
};
// The header must have passed problem_with_qcow2().
std::optional<BackingFile> backing_file_in(std::string_view header);

// Of a qcow2 image's first bytes, leaves only what `qemu-img rebase -u` would not change.
void erase_backing_file(std::string& start);

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};
// A qcow2 image's L1 table, which is all zeros while the image has no data. Nothing if its snapshots have others.
std::optional<ByteRange> only_cluster_table_in(std::string_view header);

// It has the signature of a kind that QEMU boots: Linux's, Multiboot or ELF.
bool is_kernel(std::string_view header);

// Each of these three says why the image cannot be used, and what to do; or nothing if it can.

// Its name ends in ".qcow2" if `is_named_qcow2`, and it counts as raw otherwise.
std::string problem_with_qcow2(std::string_view header, const std::string& name, bool is_named_qcow2);
// As a raw disk it would have the other format's tables where the guest looks for its data.
std::string problem_with_foreign_format(std::string_view header, const std::string& name);
std::string problem_with_archive(std::string_view header, const std::string& name);

}  // namespace baton::qemu
