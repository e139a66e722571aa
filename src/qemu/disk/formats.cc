// The signatures are those by which QEMU and file(1) know each format.
#include "qemu/disk/formats.h"

#include <endian.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>

namespace baton::qemu {
namespace {

using namespace std::string_view_literals;

// The start of a qcow2 file. Its numbers are big-endian.
struct Qcow2Header {
  static constexpr uint32_t kMagic = 0x514649fb;
  static constexpr uint64_t kExternalDataFile = 1 << 2;

  uint32_t magic;
  uint32_t version;
  uint64_t backing_file_offset;
  std::array<uint64_t, 7> other_fields;
  // From version 3.
  uint64_t incompatible_features;

  bool is_qcow2() const { return be32toh(magic) == kMagic; }
  bool names_another_file() const {
    return backing_file_offset != 0 ||
           (be32toh(version) >= 3 && (be64toh(incompatible_features) & kExternalDataFile) != 0);
  }
};

struct Signature {
  std::string_view format;
  std::string_view bytes;
  size_t offset = 0;
};

// A VHD of fixed size is not here, since it is a raw disk with a footer.
constexpr std::array<Signature, 9> kForeignFormats{{{"VMDK", "KDMV"},
                                                    {"VMDK", "COWD"},
                                                    {"VMDK", "# Disk DescriptorFile"},
                                                    {"VDI", "\x7f\x10\xda\xbe", 64},
                                                    {"VHDX", "vhdxfile"},
                                                    {"VHD", "conectix"},
                                                    {"QED", "QED\0"sv},
                                                    {"Parallels", "WithoutFreeSpace"},
                                                    {"Parallels", "WithouFreSpacExt"}}};
constexpr std::array<Signature, 8> kArchives{{{"gzip", "\x1f\x8b\x08"},
                                              {"xz", "\xfd\x37zXZ\0"sv},
                                              {"zstd", "\x28\xb5\x2f\xfd"},
                                              {"bzip2", "1AY&SY", 4},
                                              {"LZ4", "\x04\x22\x4d\x18"},
                                              {"zip", "PK\3\4"},
                                              {"7-Zip", "7z\xbc\xaf\x27\x1c"},
                                              {"tar or OVA", "ustar", 257}}};

// Empty if none matches.
std::string_view format_among(const auto& signatures, std::string_view header) {
  const auto match = std::ranges::find_if(signatures, [header](const Signature& signature) {
    return header.substr(std::min(header.size(), signature.offset)).starts_with(signature.bytes);
  });
  return match == signatures.end() ? "" : match->format;
}

}  // namespace

std::string problem_with_qcow2(std::string_view header, const std::string& name, bool is_named_qcow2) {
  Qcow2Header fields{};
  std::memcpy(&fields, header.data(), std::min(header.size(), sizeof fields));
  if (fields.is_qcow2() != is_named_qcow2) {
    return fmt::format("image {} is {}qcow2; a name must end in .qcow2 exactly if the image is one", name,
                       is_named_qcow2 ? "not " : "");
  }
  if (!is_named_qcow2 || !fields.names_another_file()) return "";
  return fmt::format("image {} needs a backing file or a data file; make it whole with qemu-img convert", name);
}

std::string problem_with_foreign_format(std::string_view header, const std::string& name) {
  const std::string_view format = format_among(kForeignFormats, header);
  if (format.empty()) return "";
  return fmt::format("image {} is in the {} format, and a disk must be raw or qcow2; use qemu-img convert -O qcow2",
                     name, format);
}

std::string problem_with_archive(std::string_view header, const std::string& name) {
  const std::string_view format = format_among(kArchives, header);
  if (format.empty()) return "";
  return fmt::format(
      "image {} is an archive ({}), and a disk must be raw or qcow2; unpack it, or give it as a later, read-only disk",
      name, format);
}

}  // namespace baton::qemu
