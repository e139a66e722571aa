// A folder of images is known by the ids that lie beside it.
#include "cli/commands/real_guests/import_storage.h"

#include <fmt/core.h>

#include "qemu/settings/images.h"
#include "qemu/settings/settings.h"
#include "storage/folder/folder.h"
#include "storage/storage.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

bool is_same_file(const fs::path& one, const fs::path& other) {
  std::error_code absent;
  return fs::equivalent(one, other, absent);
}

// A storage's folder of images may be a link, as a local cluster's is, and the given name may be one too.
fs::path storage_around(const fs::path& images, const fs::path& local_images) {
  for (const fs::path& name : {images, fs::canonical(images), local_images}) {
    if (name.empty()) continue;
    fs::path storage = (fs::absolute(name) / "..").lexically_normal();
    if (is_same_file(storage / qemu::kImageFolder, images) && fs::exists(storage / storage::kClusterIdFile))
      return storage;
  }
  throw Error(Exit::kBadInput,
              fmt::format("{} is not the folder \"{}\" of a storage, which has the file {} beside it; mount the whole "
                          "of the hosts' storage, and give that folder with --images",
                          images.string(), qemu::kImageFolder, storage::kClusterIdFile));
}

}  // namespace

ImportStorage ImportStorage::find(const Context& context, const std::string& given,
                                  const std::vector<v1::Host>& hosts) {
  const fs::path local = context.flags.controllers.empty() ? LocalCluster::open(context.flags.dir).images() : "";
  if (given.empty() && local.empty())
    throw Error(Exit::kBadInput, "give --images: where this machine has the folder \"images\" of the hosts' storage");
  ImportStorage found{.images = given.empty() ? local : fs::path(given)};
  if (!fs::is_directory(found.images))
    throw Error(Exit::kBadInput, "there is no folder of images at " + found.images.string());
  const fs::path storage = storage_around(found.images, local);
  found.id = storage::Folder(storage).storage_id();
  // An agent of 0.3.0 does not say which it has, and that version knows of only one.
  std::ranges::copy_if(hosts, std::back_inserter(found.hosts), [&](const v1::Host& host) {
    return host.storage().id().empty() || host.storage().id() == found.id;
  });
  if (found.id.empty() && found.hosts.size() < hosts.size()) {
    throw Error(Exit::kRefused, fmt::format("{} has no {}, so it is not the storage that the hosts have; see --images",
                                            storage.string(), storage::kStorageIdFile));
  }
  if (found.hosts.empty() && !hosts.empty()) {
    throw Error(Exit::kRefused, fmt::format("{} is on storage {}, which no host of real guests has; see --images, and "
                                            "'baton host show'",
                                            found.images.string(), found.id));
  }
  return found;
}

std::string ImportStorage::vm_that_has(Client& client, const fs::path& file) const {
  for (const v1::Vm& vm : client.list(v1::ListVmsRequest{}, SIZE_MAX)) {
    if (!id.empty() && !vm.storage().empty() && vm.storage() != id) continue;
    for (const qemu::NamedImage& image : qemu::images_of(vm.spec().qemu())) {
      if (is_same_file(images / image.name, file)) return vm.name();
    }
  }
  return "";
}

}  // namespace baton::cli
