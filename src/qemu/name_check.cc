// The thread owns all that it uses, and is polled.
#include "qemu/name_check.h"

#include <fcntl.h>

#include <thread>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

constexpr Duration kShortestWait = 200us;
constexpr Duration kLongestWait = 100ms;

// What a destination would find changed, of which the guest has not been told; or nothing. The mount by which the file
// was opened may have been replaced, so this goes by its name.
std::string change_to(const ImageFile& image, const std::filesystem::path& folder) {
  if (image.boot_file) {
    const Descriptor file{::open((folder / image.name).c_str(), O_RDONLY | O_CLOEXEC)};
    if (!file) throw_system_error("cannot read image " + image.name);
    return image.boot_file->is_same_as(file) ? "" : "written over";
  }
  return !image.is_qcow2() && file_size(folder / image.name) < image.first_size ? "made smaller" : "";
}

NameCheck::Result check(const std::filesystem::path& folder, const std::vector<ImageFile>& images) try {
  if (!is_directory(folder)) return {.trouble = folder.string() + " is missing; check the storage's mount"};
  NameCheck::Result result;
  for (const ImageFile& image : images) {
    const vm::FileIdentity& open = *result.identities.Add() = image.identity();
    if (const auto named = identity_at(folder / image.name); !named || !is_same_file(*named, open)) {
      return {.trouble = "image " + image.name + " is no longer the file that the guest has open",
              .remedy = "put that file back under its name, or stop and start the guest to use the new one"};
    }
    if (const std::string change = change_to(image, folder); !change.empty()) {
      return {.trouble = "image " + image.name + " has been " + change + " since the guest opened it",
              .remedy = "put it back as it was, or stop and start the guest to use it as it is"};
    }
  }
  return result;
} catch (const std::exception& error) {
  return {.trouble = error.what()};
}

}  // namespace

NameCheck::NameCheck(const Images& images) {
  const auto promise = std::make_shared<std::promise<Result>>();
  result_ = promise->get_future();
  try {
    std::thread([promise, folder = images.folder(), files = images.files()] {
      promise->set_value(check(folder, *files));
    }).detach();
  } catch (const std::system_error& error) {
    promise->set_value({.trouble = std::string("cannot start a thread: ") + error.what()});
  }
}

void NameCheck::watch(hypervisor::Poller& poller) const {
  const Time now = Time::clock::now();
  poller.wake_by(now + std::clamp<Duration>(now - began_, kShortestWait, kLongestWait));
}

std::optional<NameCheck::Result> NameCheck::take_result() {
  if (result_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  return result_.get();
}

}  // namespace baton::qemu
