// Checks each image's users and header before QEMU sees it.
#include "qemu/machine/images.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/descriptor.h"
#include "base/system_error.h"
#include "qemu/disk/formats.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

// `is_data`: the guest only reads it, and does not boot from it.
void check_format(const ImageFile& disk, const ImageUsers& users, bool incoming, bool is_data) {
  // A guest may write what it likes to its raw disk, and must not make itself impossible to move.
  if (!disk.is_qcow2() && users.is_written_as_raw(disk)) return;
  std::string header(kImageHeaderSize, '\0');
  if (::pread(disk.open_to_read().get(), header.data(), header.size(), 0) < 0) {
    throw_system_error("cannot read image " + disk.name);
  }
  std::string problem = problem_with_foreign_format(header, disk.name);
  if (problem.empty() && !is_data) problem = problem_with_archive(header, disk.name);
  // A guest that has had it as a raw disk keeps it.
  if (!problem.empty() && !disk.is_qcow2() && (incoming || users.is_recorded(disk))) problem.clear();
  if (problem.empty()) problem = problem_with_qcow2(header, disk.name, disk.is_qcow2());
  if (!problem.empty()) throw std::runtime_error(problem);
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
  for (ImageFile& file : *files) file.boot_file.emplace(file.open_to_read(), file.name);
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
  if (disk.is_written()) options["discard"] = "unmap";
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
    const bool is_data = !image.is_written() && &image != &files_->front();
    if (image.is_disk()) check_format(image, users_, incoming, is_data);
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
