// Checks each image's users and header before QEMU sees it.
#include "qemu/machine/images.h"

#include <endian.h>
#include <fcntl.h>
#include <fmt/core.h>

#include "base/descriptor.h"
#include "base/system_error.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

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

void check_format(const ImageFile& disk, const ImageUsers& users) {
  const bool qcow2 = disk.is_qcow2();
  // A guest may write what it likes to its raw disk, and must not make itself impossible to move.
  if (!qcow2 && users.is_written_as_raw(disk)) return;
  const Descriptor file = disk.open_to_read();
  Qcow2Header header{};
  if (::pread(file.get(), &header, sizeof header, 0) < 0) throw_system_error("cannot read image " + disk.name);
  if (header.is_qcow2() != qcow2) {
    throw std::runtime_error(fmt::format("image {} is {}qcow2; a name must end in .qcow2 exactly if the image is one",
                                         disk.name, qcow2 ? "not " : ""));
  }
  if (qcow2 && header.names_another_file()) {
    throw std::runtime_error(
        fmt::format("image {} needs a backing file or a data file; make it whole with qemu-img convert", disk.name));
  }
}

// Without the page cache, no host can read what another has since overwritten. Where a file system cannot do without
// it, QEMU drops the cache when the guest arrives.
bool allows_direct_io(const ImageFile& disk) {
  return static_cast<bool>(Descriptor{::open(disk.lasting_path().c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC)});
}

std::shared_ptr<const std::vector<ImageFile>> open_all(const fs::path& folder, const v1::QemuSettings& settings) {
  using Use = ImageFile::Use;
  auto files = std::make_shared<std::vector<ImageFile>>();
  if (!settings.kernel().empty()) files->push_back(ImageFile::open(folder, settings.kernel(), Use::kKernel));
  if (!settings.initrd().empty()) files->push_back(ImageFile::open(folder, settings.initrd(), Use::kInitrd));
  for (const v1::QemuDisk& disk : settings.disks()) {
    files->push_back(ImageFile::open(folder, disk.image(), disk.read_only() ? Use::kReadOnlyDisk : Use::kDisk));
  }
  return files;
}

}  // namespace

nlohmann::json block_device(const ImageFile& disk) {
  nlohmann::json options{{"driver", disk.is_qcow2() ? "qcow2" : "raw"},
                         {"read-only", !disk.is_written()},
                         {"cache", {{"direct", allows_direct_io(disk)}}},
                         {"file", {{"driver", "file"}, {"filename", disk.lasting_path()}}}};
  if (disk.is_qcow2()) options["backing"] = nullptr;
  return options;
}

Images::Images(fs::path folder, const VmName& vm, const v1::QemuSettings& settings, bool incoming)
    : folder_(std::move(folder)),
      incoming_(incoming),
      users_(fs::weakly_canonical(folder_), vm),
      files_(open_all(fs::weakly_canonical(folder_), settings)) {
  for (const ImageFile& image : *files_) {
    if (incoming) {
      arrivals_.push_back(image.identity());
    } else if (const std::string conflict = users_.conflict_over(image); !conflict.empty()) {
      throw std::runtime_error(conflict);
    }
    if (image.is_disk()) check_format(image, users_);
  }
}

void Images::take() {
  if (!incoming_) users_.record(*files_);
  taken_ = true;
}

void Images::require_same(const FileIdentities& sources) const {
  for (int number = 0; number < std::ssize(arrivals_); ++number) {
    if (number < sources.size() && is_same_file(sources[number], arrivals_[number])) continue;
    throw std::runtime_error(fmt::format(
        "image {} is not the file that the guest has open on its source; put that file back under its name, and check "
        "that both hosts mount the same folder",
        files_->at(number).name));
  }
}

}  // namespace baton::qemu
