// Checks each image's users and header before QEMU sees it.
#include "qemu/machine/images.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/descriptor.h"
#include "base/system_error.h"
#include "qemu/disk/formats.h"
#include "qemu/hardware/firmware.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

// Text from a header, for a message.
std::string printable(std::string text) {
  constexpr size_t kLongest = 100;
  std::ranges::replace_if(
      text, [](unsigned char letter) { return letter < ' ' || letter > '~'; }, '?');
  return text.substr(0, kLongest);
}

// The storage is not asked. A path outside the folder is where the base once was, or is on another host.
bool means(const fs::path& backing_name, const ImageFile& overlay, const ImageFile& base, const fs::path& folder) {
  const auto is_base = [&](const fs::path& path) { return path == base.path || path == folder / base.name; };
  const auto from = [&](const fs::path& image) { return (image.parent_path() / backing_name).lexically_normal(); };
  if (is_base(from(overlay.path)) || is_base(from(folder / overlay.name))) return true;
  if (backing_name.is_relative() || backing_name.native().starts_with((folder / "").native())) return false;
  return backing_name.filename() == base.path.filename() || backing_name.filename() == fs::path(base.name).filename();
}

// Over any other base, or none, the guest would read wrong data.
std::string problem_with_base(std::string_view header, const ImageFile& disk, const ImageFile* base,
                              const fs::path& folder) {
  const std::optional<BackingFile> named = backing_file_in(header);
  if (!named) return base ? fmt::format("image {} has no backing file; leave out base={}", disk.name, base->name) : "";
  if (!base) {
    return fmt::format("image {} needs a backing file, {}; add ,base=IMAGE to its disk, or use qemu-img convert",
                       disk.name, printable(named->name));
  }
  const std::string format = base->is_qcow2() ? "qcow2" : "raw";
  if (!means(named->name, disk, *base, folder)) {
    return fmt::format("image {} was made over {}, not {}; if that is the same image, say so with qemu-img rebase -u",
                       disk.name, printable(named->name), base->name);
  }
  if (named->format.empty() || named->format == format) return "";
  return fmt::format("image {} was made over a {} image, and by its name {} is {}", disk.name, printable(named->format),
                     base->name, format);
}

// `is_data`: the guest only reads it, and does not boot from it.
void check_format(const ImageFile& disk, const ImageFile* base, const fs::path& folder, const ImageUsers& users,
                  bool incoming, bool is_data) {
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
  if (problem.empty()) problem = problem_with_base(header, disk, base, folder);
  if (!problem.empty()) throw std::runtime_error(problem);
}

// Without the page cache, no host can read what another has since overwritten. Where a file system cannot do without
// it, QEMU drops the cache when the guest arrives.
bool allows_direct_io(const ImageFile& disk) {
  return static_cast<bool>(Descriptor{::open(disk.lasting_path().c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC)});
}

Bases::Files open_all(const fs::path& folder, const v1::QemuSettings& settings, bool copies_boot_files) {
  auto files = std::make_shared<std::vector<ImageFile>>();
  for (const NamedImage& image : images_of(settings)) {
    ImageFile& file = files->emplace_back(ImageFile::open(folder, image.name, image.use));
    if (!file.is_disk() && copies_boot_files) file.boot_file.emplace(file.open_to_read(), file.name);
  }
  return files;
}

// Of the first of these. Null if it has none.
const ImageFile* base_of(std::span<const ImageFile> images) {
  return images.size() > 1 && images[1].use == ImageUse::kBase ? &images[1] : nullptr;
}

}  // namespace

// With "backing" given, even as null, QEMU ignores the name in the header.
nlohmann::json block_device(std::span<const ImageFile> images) {
  const ImageFile& disk = images.front();
  nlohmann::json options{{"driver", disk.is_qcow2() ? "qcow2" : "raw"},
                         {"read-only", !disk.is_written()},
                         {"cache", {{"direct", allows_direct_io(disk)}}},
                         {"file", {{"driver", "file"}, {"filename", disk.lasting_path()}}}};
  if (disk.is_written()) options["discard"] = "unmap";
  if (disk.is_qcow2()) options["backing"] = base_of(images) ? block_device(images.subspan(1)) : nullptr;
  return options;
}

Images::Images(fs::path folder, const VmName& vm, const v1::QemuSettings& settings, bool incoming)
    : folder_(std::move(folder)),
      incoming_(incoming),
      settings_(settings),
      users_(fs::weakly_canonical(folder_), vm),
      digests_(std::make_shared<ImageDigests>(fs::weakly_canonical(folder_))),
      files_(open_all(fs::weakly_canonical(folder_), settings_, /*copies_boot_files=*/true)),
      bases_(check(files_, incoming)) {
  if (incoming) std::ranges::transform(*files_, std::back_inserter(arrivals_), &ImageFile::identity);
}

std::shared_ptr<Bases> Images::check(const Bases::Files& files, bool incoming) const {
  const fs::path canonical_folder = fs::weakly_canonical(folder_);
  for (std::span rest(*files); !rest.empty(); rest = rest.subspan(1)) {
    const ImageFile& image = rest.front();
    if (const std::string conflict = incoming ? "" : users_.conflict_over(image); !conflict.empty()) {
      throw std::runtime_error(conflict);
    }
    // The variables follow the firmware. A guest that runs with the wrong ones may still move.
    if (image.use == ImageUse::kFirmware && !incoming)
      require_fitting_firmware(settings_.uefi(), image.open_to_read().get(), rest[1].first_size);
    const bool is_data = image.use == ImageUse::kReadOnlyDisk && &image != &files->front();
    if (image.is_disk()) check_format(image, base_of(rest), canonical_folder, users_, incoming, is_data);
  }
  return std::make_shared<Bases>(files, users_, digests_);
}

void Images::check_next_boot() const {
  check(open_all(fs::weakly_canonical(folder_), settings_, /*copies_boot_files=*/false), /*incoming=*/false);
}

void Images::take() {
  if (!incoming_) {
    users_.record(*files_);
    bases_->record();
  }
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
