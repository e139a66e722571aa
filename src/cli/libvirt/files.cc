// Follows each disk's backing files, and copies with cp and qemu-img.
#include "cli/libvirt/files.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <ranges>
#include <span>

#include "base/system_error.h"
#include "cli/error.h"
#include "cli/libvirt/users.h"
#include "qemu/disk/formats.h"
#include "qemu/hardware/firmware.h"
#include "qemu/process/tool.h"

namespace baton::cli::libvirt {
namespace {

namespace fs = std::filesystem;
using How = Files::Step::How;

// For base images and firmware, of which many domains have the same. No VM's name begins so.
const fs::path kSharedFolder = "@imported";
constexpr std::string_view kPartSuffix = ".part";
constexpr size_t kLongestChain = 64;

[[noreturn]] void refuse(const fs::path& file, std::string_view why) {
  throw Error(Exit::kRefused, fmt::format("{} {}", file.string(), why));
}

bool is_taken(const fs::path& path) {
  return fs::exists(fs::symlink_status(path));
}

bool succeeds(const std::vector<std::string>& command) try {
  qemu::run_tool(command);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

bool have_same_content(const fs::path& one, const fs::path& other) {
  return succeeds({"cmp", "--silent", one, other});
}

// Baton tells an image's format by its name, which may have no comma or space and no leading dot.
std::string name_for(std::string name, bool is_qcow2) {
  for (size_t at = 0; at < name.size(); ++at) {
    const bool begins_part = at == 0 || name[at - 1] == '/';
    if (absl::ascii_isspace(name[at]) || name[at] == ',' || (begins_part && name[at] == '.')) name[at] = '_';
  }
  return name.ends_with(".qcow2") == is_qcow2 ? name : name + (is_qcow2 ? ".qcow2" : ".raw");
}

// The agents' user must be able to use it, as it can the folder of images. Only root can give a file away.
void make_like(const fs::path& made, const fs::path& folder) {
  struct stat like {};
  if (::stat(folder.c_str(), &like) != 0) throw_system_error("cannot examine " + folder.string());
  std::ignore = ::chown(made.c_str(), like.st_uid, like.st_gid);
  constexpr mode_t kOfFiles = S_IRUSR | S_IWUSR | S_IRGRP | S_IWGRP;
  // Agents whose user ids differ share a folder that anybody may write.
  const mode_t for_others = (like.st_mode & S_IWOTH) != 0 ? S_IROTH | S_IWOTH : 0;
  fs::permissions(made, fs::perms(like.st_mode & (fs::is_directory(made) ? ALLPERMS : kOfFiles | for_others)));
}

std::optional<qemu::BackingFile> backing_file_of(const Descriptor& image, const fs::path& path) {
  std::string header(qemu::kImageHeaderSize, '\0');
  if (::pread(image.get(), header.data(), header.size(), 0) < 0) throw_system_error("cannot read " + path.string());
  if (!qemu::problem_with_qcow2(header, path, /*is_named_qcow2=*/true).empty())
    refuse(path, "should be a qcow2 image with no data file, and is not");
  std::optional<qemu::BackingFile> base = qemu::backing_file_in(header);
  // To guess the format would let a guest name any file of its host's.
  if (base && base->format != "raw" && base->format != "qcow2")
    refuse(path, "does not say that its backing file is raw or qcow2; set that with `qemu-img rebase -u -F`");
  return base;
}

void sync(const fs::path& path) {
  if (::fsync(Descriptor{::open(path.c_str(), O_RDONLY | O_CLOEXEC)}.get()) != 0)
    throw_system_error("cannot sync " + path.string());
}

// Those of imports that were killed. One that is under way has its own reserved.
void remove_abandoned_parts(const fs::path& folder) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, ignored)) {
    const fs::path& path = entry.path();
    if (!path.filename().native().starts_with('.') || path.extension() != kPartSuffix) continue;
    if (const Descriptor part = reserve_for_import(path); part && !is_reserved_by_another(part))
      fs::remove(path, ignored);
  }
}

// A file that is being copied, under a name that no other has.
class PartialCopy {
 public:
  explicit PartialCopy(const fs::path& whole) {
    std::string name = whole.parent_path() / fmt::format(".import-XXXXXX{}", kPartSuffix);
    if (!Descriptor{::mkostemps(name.data(), kPartSuffix.size(), O_CLOEXEC)})
      throw_system_error("cannot create a file in " + whole.parent_path().string());
    path_ = name;
    reservation_ = reserve_for_import(path_);
  }
  PartialCopy(const PartialCopy&) = delete;
  PartialCopy& operator=(const PartialCopy&) = delete;
  ~PartialCopy() {
    // NFS renames a file that is removed while it is open.
    reservation_ = {};
    ::unlink(path_.c_str());
  }

  const fs::path& path() const { return path_; }

 private:
  fs::path path_;
  Descriptor reservation_;
};

}  // namespace

Files::Files(const fs::path& folder, Domain& domain, FindVm find_vm)
    : folder_(fs::canonical(folder)), vm_(domain.name), find_vm_(std::move(find_vm)) {
  v1::QemuSettings& settings = *domain.spec.mutable_qemu();
  for (v1::QemuDisk& disk : *settings.mutable_disks()) add_disk(disk, domain.disk_files.at(disk.image()));
  const auto add = [&](std::string& path, Use use, bool may_stay = true) {
    if (!path.empty()) path = place({hold(path, use)}, use, may_stay);
  };
  add(*settings.mutable_kernel(), Use::kRead);
  add(*settings.mutable_initrd(), Use::kRead);
  if (!settings.has_uefi()) return;
  add(*settings.mutable_uefi()->mutable_firmware(), Use::kShared);
  const int firmware = locks_.back().get();
  std::string& variables = *settings.mutable_uefi()->mutable_variables();
  const bool has_never_run = !is_taken(variables) && !domain.variables_template.empty();
  if (has_never_run) {
    // It may have run on another machine.
    domain.losses.push_back(
        {domain.variables, variables + " is not on this machine, so the guest gets UEFI's default variables"});
    variables = domain.variables_template;
  }
  const fs::path original = variables;
  add(variables, has_never_run ? Use::kRead : Use::kWritten, /*may_stay=*/!has_never_run);
  try {
    qemu::require_fitting_firmware(settings.uefi(), firmware, fs::file_size(original));
  } catch (const std::runtime_error& error) {
    throw Error(Exit::kRefused, error.what());
  }
}

bool Files::is_inside(const fs::path& path) const {
  return path.native().starts_with((folder_ / "").native());
}

// Returns its canonical path.
fs::path Files::hold(const fs::path& path, Use use) {
  if (path.is_relative() || !fs::is_regular_file(path))
    refuse(path, "is not a file on this machine; run the import where the domain's files are");
  fs::path found = fs::canonical(path);
  if (const fs::path owner = found.string() + ".owner"; fs::is_symlink(owner) && fs::read_symlink(owner) != vm_)
    refuse(path, fmt::format("belongs to VM {}; if that is deleted, remove {}", fs::read_symlink(owner).string(),
                             owner.string()));
  if (use == Use::kWritten && std::ranges::count(steps_, found, &Step::from) > 0)
    refuse(path, "is in the domain twice");
  locks_.push_back(keep_writers_off(found, use == Use::kWritten));
  return found;
}

void Files::add_disk(v1::QemuDisk& disk, const DiskFile& file) {
  const Use use = disk.read_only() ? Use::kRead : Use::kWritten;
  std::vector<Source> chain{{hold(disk.image(), use), file.is_qcow2}};
  // A relative name in a header starts from the name by which the overlay was opened.
  for (fs::path opened = disk.image(); chain.back().is_qcow2;) {
    const std::optional<qemu::BackingFile> base = backing_file_of(locks_.back(), opened);
    if (!base) break;
    if (chain.size() == kLongestChain) refuse(disk.image(), "has a chain of backing files that does not end");
    opened = opened.parent_path() / base->name;
    const fs::path found = hold(opened, Use::kRead);
    // A host follows no link in that name, and takes a path outside the folder for where the base once was.
    const fs::path named = (chain.back().path.parent_path() / base->name).lexically_normal();
    const bool was_elsewhere = fs::path(base->name).is_absolute() && !is_inside(named) && !fs::is_symlink(opened);
    chain.push_back({found, base->format == "qcow2", named != found && !was_elsewhere});
  }
  const auto bases = std::span(chain).subspan(1);
  const auto is_stated = [](const std::string& stated, const Source& base) {
    return fs::weakly_canonical(stated) == base.path;
  };
  const auto [stated, found] = std::ranges::mismatch(file.bases, bases, is_stated);
  if (stated != file.bases.end() || (file.has_no_more_bases && found != bases.end()))
    refuse(disk.image(), "names other backing files than the XML does; set the right ones with `qemu-img rebase -u`");

  // An overlay can stay only if its header leads to its base's name in the folder.
  std::vector<std::string> names;
  for (bool may_stay = true; const Source& source : chain | std::views::reverse) {
    const Use its_use = &source == &chain.front() ? use : &source == &chain.back() ? Use::kShared : Use::kRead;
    names.insert(names.begin(), place(source, its_use, may_stay, names.empty() ? "" : names.front()));
    std::error_code absent;
    const bool stays = std::ranges::find(steps_, names.front(), &Step::name)->how == How::kLink ||
                       fs::equivalent(folder_ / names.front(), source.path, absent);
    may_stay = stays && !source.is_named_by_link;
  }
  disk.set_image(names.front());
  disk.mutable_bases()->Assign(names.begin() + 1, names.end());
}

std::string Files::place(const Source& source, Use use, bool may_stay, const std::string& base) {
  const auto is_same = [&](const Step& step) { return step.from == source.path; };
  if (const auto known = std::ranges::find_if(steps_, is_same); known != steps_.end()) return known->name;
  const auto is_planned = [&](const std::string& name) { return std::ranges::count(steps_, name, &Step::name) > 0; };
  Step step{.from = source.path, .how = How::kCopy, .base = base};
  if (may_stay && is_inside(source.path)) {
    step.name = name_for(source.path.lexically_relative(folder_), source.is_qcow2);
    std::error_code absent;
    step.how = fs::equivalent(folder_ / step.name, source.path, absent) ? How::kInPlace : How::kLink;
  } else if (const std::string shared = name_for(kSharedFolder / source.path.filename(), source.is_qcow2);
             use == Use::kShared && !is_planned(shared) &&
             (!is_taken(folder_ / shared) || have_same_content(source.path, folder_ / shared))) {
    step.name = shared;
    if (is_taken(folder_ / shared)) step.how = How::kInPlace;
  } else {
    for (int number = 1; step.name.empty() || is_planned(step.name); ++number) {
      const std::string prefix = number == 1 ? "" : fmt::format("{}-", number);
      step.name = name_for(fs::path(vm_) / (prefix + source.path.filename().string()), source.is_qcow2);
    }
  }
  if (step.how != How::kInPlace && is_taken(folder_ / step.name)) take_earlier_copy(step);
  return steps_.emplace_back(std::move(step)).name;
}

// An import that got no answer has left its copies, and its repeat uses them. Anything else of that name is in the way.
void Files::take_earlier_copy(Step& step) {
  const fs::path path = folder_ / step.name;
  // In this order, since an import lets go of its copies only once its VM has them.
  Descriptor copy = reserve_for_import(path);
  if (copy && is_reserved_by_another(copy)) refuse(path, "is being imported by another command; choose another --name");
  if (const std::string vm = find_vm_(path); !vm.empty())
    refuse(path, fmt::format("exists already, and VM {} has it; choose another --name", vm));
  if (step.how != How::kCopy || !copy || !is_copy_for(step, copy))
    refuse(path, "exists already, though no VM has it; move it away, or choose another --name");
  step.how = How::kInPlace;
  reserved_.push_back(std::move(copy));
}

bool Files::is_copy_for(const Step& step, const Descriptor& copy) const {
  const fs::path path = folder_ / step.name;
  // The guest would otherwise write to the original, or to a file that has other uses.
  if (!fs::is_regular_file(fs::symlink_status(path)) || fs::equivalent(path, step.from)) return false;
  if (step.base.empty()) return have_same_content(step.from, path);
  const std::optional<qemu::BackingFile> base = backing_file_of(copy, path);
  return base && base->name == base_in_header(step) &&
         succeeds({"qemu-img", "compare", "-s", "-f", "qcow2", "-F", "qcow2", step.from, path});
}

std::string Files::base_in_header(const Step& step) const {
  return (folder_ / step.base).lexically_relative((folder_ / step.name).parent_path());
}

// Under its name, a copy is whole and on the storage.
void Files::copy(const Step& step) {
  const fs::path path = folder_ / step.name;
  remove_abandoned_parts(path.parent_path());
  const PartialCopy partial(path);
  qemu::run_tool({"cp", "--sparse=always", "--reflink=auto", step.from, partial.path()});
  if (!step.base.empty()) {
    qemu::run_tool({"qemu-img", "rebase", "-u", "-f", "qcow2", "-F", step.base.ends_with(".qcow2") ? "qcow2" : "raw",
                    "-b", base_in_header(step), partial.path()});
  }
  make_like(partial.path(), folder_);
  sync(partial.path());
  std::error_code error;
  fs::create_hard_link(partial.path(), path, error);
  // Another import may have brought the same base meanwhile.
  const bool is_shared = fs::path(step.name).parent_path() == kSharedFolder;
  if (error && is_shared && have_same_content(partial.path(), path)) return;
  if (error == std::errc::file_exists) refuse(path, "was made by another command meanwhile; look, and try again");
  if (error) throw_system_error("cannot create " + path.string(), error.value());
  if (is_shared) return;
  made_.push_back(path);
  reserved_.push_back(reserve_for_import(path));
}

void Files::bring_in() {
  for (const Step& step : steps_) {
    if (step.how == How::kInPlace) continue;
    const fs::path path = folder_ / step.name;
    if (fs::create_directories(path.parent_path())) make_like(path.parent_path(), folder_);
    if (step.how == How::kCopy) {
      copy(step);
    } else {
      fs::create_symlink(step.from.lexically_relative(path.parent_path()), path);
      made_.push_back(path);
    }
    sync(path.parent_path());
    sync(folder_);
  }
  locks_.clear();
}

void Files::undo() try {
  for (const fs::path& path : std::exchange(made_, {})) {
    if (find_vm_(path).empty()) fs::remove(path);
  }
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "baton: the copies in {} are kept: {}\n", (folder_ / vm_).string(), error.what());
}

void take_image_names(v1::QemuSettings& settings, const v1::QemuSettings& imported) {
  for (int index = 0; index < std::min(settings.disks_size(), imported.disks_size()); ++index) {
    settings.mutable_disks(index)->set_image(imported.disks(index).image());
    *settings.mutable_disks(index)->mutable_bases() = imported.disks(index).bases();
  }
  settings.set_kernel(imported.kernel());
  settings.set_initrd(imported.initrd());
  if (!settings.has_uefi()) return;
  settings.mutable_uefi()->set_firmware(imported.uefi().firmware());
  settings.mutable_uefi()->set_variables(imported.uefi().variables());
}

}  // namespace baton::cli::libvirt
