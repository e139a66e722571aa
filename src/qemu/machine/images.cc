// Checks an image's place, owner and header before QEMU sees it.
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

fs::path owner_link(const fs::path& image) {
  return image.string() + ".owner";
}

// The name says what format it is. If the contents did, a guest could rewrite its raw disk to name any file of the
// host.
bool check_format(const fs::path& path, const std::string& name) {
  const bool qcow2 = name.ends_with(".qcow2");
  // A guest may write what it likes to its raw disk, and must not make itself impossible to move.
  if (!qcow2 && fs::is_symlink(owner_link(path))) return false;
  const Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  Qcow2Header header{};
  if (!file || ::pread(file.get(), &header, sizeof header, 0) < 0) throw_system_error("cannot read image " + name);
  if (header.is_qcow2() != qcow2) {
    throw std::runtime_error(fmt::format("image {} is {}qcow2; a name must end in .qcow2 exactly if the image is one",
                                         name, qcow2 ? "not " : ""));
  }
  if (qcow2 && header.names_another_file()) {
    throw std::runtime_error(
        fmt::format("image {} needs a backing file or a data file; make it whole with qemu-img convert", name));
  }
  return qcow2;
}

// The VM's claim lets one host at a time run it. This link, which the storage creates only once, extends that to its
// disk. QEMU's own locks lapse while the VM is stopped or changes hosts.
void check_owner(const fs::path& path, const v1::QemuDisk& disk, const VmName& vm) {
  const fs::path link = owner_link(path);
  if (!disk.read_only() && ::symlink(vm.value.c_str(), link.c_str()) != 0 && errno != EEXIST) {
    throw_system_error("cannot create " + link.string());
  }
  if (disk.read_only() && !fs::is_symlink(link)) return;
  const std::string owner = fs::read_symlink(link);
  if (owner == vm.value) return;
  throw std::runtime_error(fmt::format("image {} belongs to VM {}; use a copy or, if that VM is deleted, remove {}",
                                       disk.image(), owner, link.string()));
}

// Without the page cache, no host can read what another has since overwritten. Where a file system cannot do without
// it, QEMU drops the cache when the guest arrives.
bool allows_direct_io(const fs::path& path) {
  return static_cast<bool>(Descriptor{::open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC)});
}

}  // namespace

fs::path Images::find(const std::string& name) const {
  std::error_code error;
  fs::path path = fs::canonical(folder_ / name, error);
  if (error && error != std::errc::no_such_file_or_directory)
    throw std::system_error(error, "cannot open image " + name);
  if (error || !is_regular_file(path)) {
    throw std::runtime_error(fmt::format("there is no image {} in {}; copy it there", name, folder_.string()));
  }
  if (!path.native().starts_with((fs::canonical(folder_) / "").native())) {
    throw std::runtime_error(
        fmt::format("image {} is a link that leads out of {}; copy it there", name, folder_.string()));
  }
  return path;
}

nlohmann::json Images::open_disk(const v1::QemuDisk& disk, const VmName& vm) const {
  const fs::path path = find(disk.image());
  const bool qcow2 = check_format(path, disk.image());
  check_owner(path, disk, vm);
  nlohmann::json options{{"driver", qcow2 ? "qcow2" : "raw"},
                         {"read-only", disk.read_only()},
                         {"cache", {{"direct", allows_direct_io(path)}}},
                         {"file", {{"driver", "file"}, {"filename", path.string()}}}};
  if (qcow2) options["backing"] = nullptr;
  return options;
}

}  // namespace baton::qemu
