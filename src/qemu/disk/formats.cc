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
  uint32_t backing_file_size;
  uint32_t cluster_bits;
  uint64_t size;
  uint32_t crypt_method;
  uint32_t l1_size;
  uint64_t l1_table_offset;
  std::array<uint32_t, 3> refcount_fields;
  uint32_t nb_snapshots;
  uint64_t snapshots_offset;
  // From version 3.
  uint64_t incompatible_features;
  std::array<uint32_t, 5> more_fields;
  uint32_t header_length;

  static Qcow2Header at_start_of(std::string_view bytes) {
    Qcow2Header fields{};
    std::memcpy(&fields, bytes.data(), std::min(bytes.size(), sizeof fields));
    return fields;
  }
  bool is_qcow2() const { return be32toh(magic) == kMagic; }
  bool has_data_file() const {
    return be32toh(version) >= 3 && (be64toh(incompatible_features) & kExternalDataFile) != 0;
  }
  size_t length() const {
    return be32toh(version) >= 3 ? be32toh(header_length) : offsetof(Qcow2Header, incompatible_features);
  }
};

// As much of that range as there is.
std::string_view part_of(std::string_view bytes, uint64_t offset, uint64_t size) {
  return bytes.substr(std::min<uint64_t>(offset, bytes.size()), size);
}

// Each extension has a type, a length, and its data padded to 8 bytes. Type 0 ends them.
std::string_view backing_format_in(std::string_view extensions) {
  constexpr uint32_t kBackingFormat = 0xe2792aca;
  std::array<uint32_t, 2> head{};
  while (extensions.size() >= sizeof head) {
    std::memcpy(head.data(), extensions.data(), sizeof head);
    const uint64_t length = be32toh(head[1]);
    if (head[0] == 0) break;
    if (be32toh(head[0]) == kBackingFormat) return part_of(extensions, sizeof head, length);
    extensions = part_of(extensions, sizeof head + (length + 7) / 8 * 8, extensions.size());
  }
  return "";
}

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
  const Qcow2Header fields = Qcow2Header::at_start_of(header);
  if (fields.is_qcow2() != is_named_qcow2) {
    return fmt::format("image {} is {}qcow2; a name must end in .qcow2 exactly if the image is one", name,
                       is_named_qcow2 ? "not " : "");
  }
  if (!is_named_qcow2 || !fields.has_data_file()) return "";
  return fmt::format("image {} needs a data file; make it whole with qemu-img convert", name);
}

std::optional<BackingFile> backing_file_in(std::string_view header) {
  const Qcow2Header fields = Qcow2Header::at_start_of(header);
  const uint64_t offset = be64toh(fields.backing_file_offset);
  if (!fields.is_qcow2() || offset == 0) return std::nullopt;
  const std::string_view extensions = part_of(header.substr(0, offset), fields.length(), header.size());
  return BackingFile{.name = std::string(part_of(header, offset, be32toh(fields.backing_file_size))),
                     .format = std::string(backing_format_in(extensions))};
}

// The rest of the first cluster has the header's extensions and that name.
void erase_backing_file(std::string& start) {
  constexpr uint32_t kMostClusterBits = 21;
  const uint32_t bits = std::min(be32toh(Qcow2Header::at_start_of(start).cluster_bits), kMostClusterBits);
  const auto erase = [&](size_t from, size_t to) {
    for (size_t at = from; at < std::min(to, start.size()); ++at) start[at] = '\0';
  };
  erase(offsetof(Qcow2Header, backing_file_offset), offsetof(Qcow2Header, cluster_bits));
  erase(offsetof(Qcow2Header, incompatible_features), size_t{1} << bits);
}

std::optional<ByteRange> only_cluster_table_in(std::string_view header) {
  // QEMU opens no image that has more.
  constexpr uint64_t kLargestTable = 32 << 20;
  const Qcow2Header fields = Qcow2Header::at_start_of(header);
  const uint64_t size = be32toh(fields.l1_size) * sizeof(uint64_t);
  if (fields.nb_snapshots != 0 || size > kLargestTable) return std::nullopt;
  return ByteRange{be64toh(fields.l1_table_offset), size};
}

bool is_kernel(std::string_view header) {
  constexpr std::array<Signature, 2> kKernels{{{"Linux", "HdrS", 0x202}, {"ELF", "\177ELF"}}};
  constexpr std::string_view kMultiboot = "\x02\xb0\xad\x1b";
  return !format_among(kKernels, header).empty() || header.find(kMultiboot) != std::string_view::npos;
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
