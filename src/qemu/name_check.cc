// The thread owns all that it uses, and is polled.
#include "qemu/name_check.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <thread>

#include "base/system_error.h"
#include "qemu/disk/formats.h"

namespace baton::qemu {
namespace {

constexpr Duration kShortestWait = 200us;
constexpr Duration kLongestWait = 100ms;
// An agent takes a process that has not answered an inspection after a second for one that hangs.
constexpr Duration kLongestComparisonInAnInspection = 400ms;

using Result = NameCheck::Result;

Result replaced(const ImageFile& image, std::string remedy, bool prevents_start) {
  return {.trouble = "image " + image.name + " is no longer the file that the guest has open",
          .remedy = std::move(remedy),
          .prevents_start = prevents_start};
}

Result changed(const ImageFile& image, const std::string& how, std::string remedy, bool prevents_start) {
  return {.trouble = "image " + image.name + " has been " + how + " since the guest opened it",
          .remedy = std::move(remedy),
          .prevents_start = prevents_start};
}

// Whether the guest may boot with `named` in place of `image`, which is no base.
bool can_take_the_place_of(const ImageFile& image, const ImageFile& named) {
  if (image.use == ImageUse::kKernel) return is_kernel(named.read(named.open_to_read(), 0, kImageHeaderSize));
  if (image.use == ImageUse::kFirmware) return named.stamp().size == image.first_size;
  return !image.is_written();
}

// What a destination would find changed, of which the guest has not been told. The mount by which the file was opened
// may have been replaced, so this goes by its name.
Result check_image(const Images& images, size_t number, const vm::FileIdentity& open) {
  const ImageFile& image = images.files()->at(number);
  const std::optional<vm::FileIdentity> identity = identity_at(images.folder() / image.name);
  const std::string keep_it = fmt::format(
      "put that file back under its name before the guest stops, since it holds the guest's data. If it has no name "
      "left, copy it from /proc/{}/fd/{} on the guest's host",
      ::getpid(), image.descriptor.get());
  const bool holds_data = image.is_written() || image.use == ImageUse::kBase;
  if (!identity) return replaced(image, holds_data ? keep_it : "put that file back under its name", true);

  const ImageFile named{.name = image.name,
                        .use = image.use,
                        .descriptor = Descriptor{::open((images.folder() / image.name).c_str(), O_PATH | O_CLOEXEC)}};
  if (!named.descriptor) throw_system_error("cannot open image " + image.name);
  const bool is_base = image.use == ImageUse::kBase;
  const auto could_boot = [&] {
    return is_base ? images.bases().is_same(number, named) : can_take_the_place_of(image, named);
  };
  if (!is_same_file(*identity, open)) {
    if (could_boot())
      return replaced(image, "put that file back under its name, or stop and start the guest to use the new one",
                      false);
    return replaced(image, holds_data ? keep_it : "put that file back under its name", true);
  }
  if (is_base) {
    if (could_boot()) return {};
    return changed(image, "written over",
                   "put it back as it was, and then restart the guest, which may have read wrong data", true);
  }
  const bool is_changed = image.boot_file ? !image.boot_file->is_same_as(named.open_to_read())
                                          : !image.is_qcow2() && named.stamp().size < image.first_size;
  if (!is_changed) return {};
  const std::string how = image.boot_file ? "written over" : "made smaller";
  if (could_boot())
    return changed(image, how, "put it back as it was, or stop and start the guest to use it as it is", false);
  return changed(image, how, "put it back as it was", true);
}

Result check(const Images& images, NameCheck::Purpose purpose) try {
  if (!is_directory(images.folder()))
    return {.trouble = images.folder().string() + " is missing; check the storage's mount"};
  Result result;
  FileIdentities identities;
  for (size_t number = 0; number < images.files()->size(); ++number) {
    Result found = check_image(images, number, *identities.Add() = images.files()->at(number).identity());
    if (found.prevents_start) return found;
    if (result.trouble.empty()) result = std::move(found);
  }
  if (purpose == NameCheck::Purpose::kInspection) images.check_next_boot();
  result.identities = std::move(identities);
  return result;
} catch (const std::system_error& error) {
  return {.trouble = error.what()};
} catch (const std::runtime_error& refusal) {
  return {.trouble = refusal.what(), .remedy = "see to that before the guest stops", .prevents_start = true};
} catch (const std::exception& error) {
  return {.trouble = error.what()};
}

}  // namespace

NameCheck::NameCheck(const Images& images, Purpose purpose) : purpose_(purpose), digests_(images.digests()) {
  const auto promise = std::make_shared<std::promise<Result>>();
  result_ = promise->get_future();
  try {
    std::thread([promise, images, purpose] { promise->set_value(check(images, purpose)); }).detach();
  } catch (const std::system_error& error) {
    promise->set_value({.trouble = std::string("cannot start a thread: ") + error.what()});
  }
}

void NameCheck::watch(hypervisor::Poller& poller) const {
  const Time now = Time::clock::now();
  poller.wake_by(now + std::clamp<Duration>(now - began_, kShortestWait, kLongestWait));
}

std::optional<NameCheck::Result> NameCheck::take_result() {
  if (result_.wait_for(0s) == std::future_status::ready) return result_.get();
  const bool is_late =
      purpose_ == Purpose::kInspection && Time::clock::now() >= began_ + kLongestComparisonInAnInspection;
  if (!is_late || !digests_->is_comparing()) return std::nullopt;
  return Result{.trouble = "a base of the guest's may have changed, and is being compared with what it held",
                .remedy = "try again once the host has read all of it",
                .prevents_start = true};
}

}  // namespace baton::qemu
