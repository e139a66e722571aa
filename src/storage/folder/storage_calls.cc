// Each call opens the folder afresh, and checks through that descriptor that it is the right one.
#include "storage/folder/storage_calls.h"

#include <sstream>

#include "base/system_error.h"
#include "storage/folder/folder.h"
#include "storage/folder/shared_files.h"
#include "storage/storage.h"

namespace baton::storage {
namespace {

namespace fs = std::filesystem;
using hypervisor::DiskCall;
using hypervisor::RehearsalTimes;
using hypervisor::StorageAnswer;
using enum Result::Status;

struct Request {
  Request(const DiskCall& call, std::string_view given)
      : kind(call.kind), number(call.number), sound(call.offset != 0) {
    const auto take = [&] {
      std::string word(given.substr(0, given.find('\0')));
      given = given.substr(word.size() + 1);
      return word;
    };
    root = take();
    std::istringstream expected(take());
    std::getline(std::getline(std::getline(expected, cluster.value, '/'), storage_id, '/'), expected_file);
    path = take();
    content = given;
  }

  DiskCall::Kind kind;
  uint64_t number;
  bool sound;
  fs::path root;
  ClusterId cluster;
  std::string storage_id;
  std::string expected_file;
  fs::path path;
  std::string_view content;
};

template <typename Struct>
std::string bytes_of(const Struct& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Returns how the folder or its mount differs from what the agent expects, if it does. Throws if it is not the
// cluster's.
std::string check_folder(const Folder& folder, const Request& request) {
  // A draft's name is on no other storage.
  if (request.kind == DiskCall::kStoragePublish || request.kind == DiskCall::kStorageDiscard) return "";
  if (request.kind == DiskCall::kStorageRead && request.path == kClusterIdFile) return "";
  // Whether a folder has been used decides which id it is given.
  const bool is_for_a_folder = request.kind == DiskCall::kStorageLookFor && !request.path.has_filename();
  const bool is_exempt =
      request.path == kStorageIdFile || is_for_a_folder || request.kind == DiskCall::kStorageExamineMount;
  if (request.storage_id.empty() || is_exempt) {
    folder.require(request.cluster);
    return "";
  }
  // The agent has seen that id beside the cluster's, so one read stands for both.
  if (const std::string found = folder.storage_id(); found != request.storage_id) {
    folder.require(request.cluster);
    return describe_wrong_storage(found.empty() ? "without an id" : found, request.storage_id);
  }
  const bool searches =
      request.kind == DiskCall::kStorageReadNewest || request.kind == DiskCall::kStorageReadNewestClaim;
  const bool takes_a_vm_on = (searches || request.kind == DiskCall::kStorageWriteDraft) && request.number == 0;
  const bool may_sign = takes_a_vm_on || request.kind == DiskCall::kStorageCreateClaim;
  if (may_sign && !request.expected_file.empty() && !fs::exists(request.root / request.expected_file))
    return "--storage-dir has been replaced by a folder that lacks " + request.expected_file;
  return request.sound && takes_a_vm_on ? folder.mount_refusal() : "";
}

Result read_newest(const Folder& folder, const Request& request) {
  if (request.number == 0) folder.require_writable(request.path);
  const Folder::Numbered series = folder.series(request.path);
  auto [number, content] = request.kind == DiskCall::kStorageReadNewest ? series.newest(request.number)
                                                                        : series.newest_claim(request.number);
  if (number == 0) return {kAbsent};
  if (content) return {kOk, number, std::move(*content)};
  const fs::path path = request.path / std::to_string(number);
  return {.error = path.string() + " has gone from the storage, or its mount answers from a cache"};
}

Result write_draft(const Folder& folder, const Request& request) {
  std::optional<std::string> known = "";
  if (request.number != 0) known = folder.read_constant(request.path.parent_path() / std::to_string(request.number));
  if (!known) return {kAbsent};
  folder.write_draft(request.path, request.content);
  return {.status = kOk, .content = std::move(*known)};
}

Result result_of(const Folder::Claimed& claimed) {
  return {claimed.is_new ? kOk : kExists, claimed.floor};
}

Result publish(const Folder& folder, const Request& request) {
  const Folder::Claimed claimed = folder.publish(request.content, request.path);
  const bool in_pause = request.number != 0;
  if (!in_pause) folder.discard(request.content);
  return result_of(claimed);
}

Result rehearse(const Folder& folder, const fs::path& path, Time began) {
  const Folder::Rehearsal took = folder.rehearse(path);
  const RehearsalTimes times{to_us(Time::clock::now() - began - took.publishing), to_us(took.one_lock)};
  return {.status = kOk, .content = bytes_of(times)};
}

// An image that is another VM's, or cannot be opened, is for the start to report. See qemu/images/image_users.h.
Result look_for_lock(const fs::path& image, std::string_view vm) {
  std::error_code ignored;
  const fs::path owner = fs::canonical(image, ignored).concat(".owner");
  forget_absent_names_beside(owner);
  if (fs::read_symlink(owner, ignored) != vm) return {kAbsent};
  const Descriptor file{::open(image.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (!file) return {kAbsent};
  const std::optional<bool> is_locked = is_locked_by_a_writer(file);
  if (!is_locked) throw_system_error("cannot look for a lock on " + image.string());
  return {*is_locked ? kOk : kAbsent};
}

Result look_for(const fs::path& file) {
  const Descriptor folder{::open(file.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)};
  if (folder && !file.has_filename()) return {kOk};
  const std::optional<uint64_t> size = folder ? fresh_size(folder, file.filename(), 0) : std::nullopt;
  if (!size && errno != ENOENT && errno != ENOTDIR && errno != EINVAL)
    throw_system_error("cannot look for " + file.string());
  if (!size) return {kAbsent};
  struct statx status {};
  if (::statx(folder.get(), file.filename().c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
    throw_system_error("cannot look for " + file.string());
  const int64_t born_ns =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime.tv_sec * std::nano::den + status.stx_btime.tv_nsec : 0;
  return {kOk, *size, std::to_string(status.stx_ino) + ' ' + std::to_string(born_ns)};
}

// The images' folder is the operator's, and may be a link.
uint64_t extend(const Folder& folder, const Request& request) {
  const fs::path images = "images";
  if (*request.path.begin() != images) return folder.extend(request.path, request.number);
  return Folder(request.root / images).extend(request.path.lexically_relative(images), request.number);
}

Result carry_out(const Request& request) {
  const Folder folder(request.root);
  const Time began = Time::clock::now();
  if (std::string change = check_folder(folder, request); !change.empty())
    return {.number = StorageAnswer::kMountHasChanged, .error = std::move(change)};
  switch (request.kind) {
    case DiskCall::kStorageCreate:
      return {folder.create(request.path, request.content) ? kOk : kExists};
    case DiskCall::kStorageCreateClaim:
      return result_of(folder.create_claim(request.path, request.content));
    case DiskCall::kStorageDeleteClaims:
      folder.series(request.path).delete_claims_before(request.number);
      return {kOk};
    case DiskCall::kStorageReadNewest:
    case DiskCall::kStorageReadNewestClaim:
      return read_newest(folder, request);
    case DiskCall::kStorageLookFor:
      return look_for(request.root / request.path);
    case DiskCall::kStorageOverwrite:
      folder.overwrite(request.path, request.content);
      return {kOk};
    case DiskCall::kStorageExtend:
      return {kOk, extend(folder, request)};
    case DiskCall::kStoragePublish:
      return publish(folder, request);
    case DiskCall::kStorageWriteDraft:
      return write_draft(folder, request);
    case DiskCall::kStorageDiscard:
      folder.discard(request.path);
      return {kOk};
    case DiskCall::kStorageRehearse:
      return rehearse(folder, request.path, began);
    case DiskCall::kStorageLookForLock:
      return look_for_lock(request.root / request.path, request.content);
    case DiskCall::kStorageExamineMount:
      return {.status = kOk, .content = folder.mount_refusal()};
    default:
      std::optional<std::string> content = folder.read(request.path);
      return content ? Result{.status = kOk, .content = std::move(*content)} : Result{kAbsent};
  }
}

}  // namespace

std::string serve_call(const DiskCall& call, std::string_view given) {
  Result result;
  try {
    result = carry_out(Request(call, given));
  } catch (const std::exception& error) {
    result.error = error.what();
  }
  return bytes_of(StorageAnswer{static_cast<uint64_t>(result.status), result.number}) + result.content + result.error;
}

}  // namespace baton::storage
