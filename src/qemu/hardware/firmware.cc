// Reads as much of the firmware's volumes as tells how it was built. OvmfPkgX64.fdf, in edk2, has their layout.
#include "qemu/hardware/firmware.h"

#include <fmt/core.h>
#include <lzma.h>
#include <unistd.h>

#include <string_view>
#include <tuple>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

using namespace std::string_view_literals;

// A build's firmware and variables fill a flash chip of 1, 2 or 4 MiB, and it looks for the variables at its start.
constexpr uint64_t kChipSizeUnit = 1 << 20;
// QEMU maps no more than this.
constexpr size_t kLargestFirmware = 8 << 20;
// In a volume's header.
constexpr size_t kKindAt = 16;
constexpr size_t kSignatureAt = 40;
// From the GUID of a compressed section, past its offset and attributes.
constexpr size_t kCompressedDataAt = 20;
// The list of the drivers that start first follows the first megabyte or so.
constexpr size_t kEnoughToUnpack = 4 << 20;
constexpr uint64_t kMostMemoryToUnpack = 128 << 20;

// GUIDs, as they are stored: gEfiSystemNvDataFvGuid, gLzmaCustomDecompressGuid, and that of FvbServicesRuntimeDxe.
constexpr auto kVolumeOfVariables = "\x8d\x2b\xf1\xff\x96\x76\x8b\x4c\xa9\x85\x27\x47\x07\x5b\x4f\x50"sv;
constexpr auto kCompressedSection = "\x98\x58\x4e\xee\x14\x39\x59\x42\x9d\x6e\xdc\x7b\xd7\x94\x03\xcf"sv;
constexpr auto kFlashDriverWithoutSmm = "\xc2\xba\x3c\x73\x3f\xb2\x92\x4b\xbc\x8e\xfb\x01\xce\x59\x07\xb7"sv;

std::string contents_of(int file, const std::string& name) {
  std::string bytes(kLargestFirmware, '\0');
  const ssize_t size = ::pread(file, bytes.data(), bytes.size(), 0);
  if (size < 0) throw_system_error("cannot read image " + name);
  bytes.resize(size);
  return bytes;
}

// As much as can be unpacked.
std::string start_of_drivers(std::string_view firmware) {
  const size_t section = firmware.find(kCompressedSection);
  if (section == std::string_view::npos || firmware.size() - section < kCompressedDataAt) return "";
  const std::string_view packed = firmware.substr(section + kCompressedDataAt);
  std::string drivers(kEnoughToUnpack, '\0');
  lzma_stream stream{};
  if (lzma_alone_decoder(&stream, kMostMemoryToUnpack) != LZMA_OK) throw std::bad_alloc();
  stream.next_in = reinterpret_cast<const uint8_t*>(packed.data());
  stream.avail_in = packed.size();
  stream.next_out = reinterpret_cast<uint8_t*>(drivers.data());
  stream.avail_out = drivers.size();
  std::ignore = lzma_code(&stream, LZMA_RUN);
  drivers.resize(stream.total_out);
  lzma_end(&stream);
  return drivers;
}

std::string problem_with(const v1::QemuUefi& uefi, std::string_view bytes, uint64_t variables_bytes) {
  const auto has_at = [&](size_t offset, std::string_view text) {
    return bytes.size() > offset && bytes.substr(offset).starts_with(text);
  };
  if (!has_at(kSignatureAt, "_FVH")) return "";
  if (has_at(kKindAt, kVolumeOfVariables)) {
    return fmt::format(
        "firmware {} has variables within it, and would never save any to {}; use a file of OVMF's code "
        "alone, such as OVMF_CODE_4M.fd",
        uefi.firmware(), uefi.variables());
  }
  if ((bytes.size() + variables_bytes) % kChipSizeUnit != 0) {
    return fmt::format(
        "firmware {} would not find its variables in {}, which has {} bytes, and not {}; use two files "
        "from one build of OVMF",
        uefi.firmware(), uefi.variables(), variables_bytes, kChipSizeUnit - bytes.size() % kChipSizeUnit);
  }
  // With `secure`, only code in SMM can write the flash.
  if (uefi.secure() && start_of_drivers(bytes).find(kFlashDriverWithoutSmm) != std::string::npos) {
    return fmt::format(
        "firmware {} was built without SMM, so with ,secure it could never save its variables; use one "
        "such as OVMF_CODE_4M.secboot.fd, or leave that out",
        uefi.firmware());
  }
  return "";
}

}  // namespace

void require_fitting_firmware(const v1::QemuUefi& uefi, int firmware, uint64_t variables_bytes) {
  const std::string problem = problem_with(uefi, contents_of(firmware, uefi.firmware()), variables_bytes);
  if (!problem.empty()) throw std::runtime_error(problem);
}

}  // namespace baton::qemu
