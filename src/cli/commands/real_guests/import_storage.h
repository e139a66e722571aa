// The storage that an import brings its files to. A spec has only their names, which mean other files on any other.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/commands/context.h"

namespace baton::cli {

struct ImportStorage {
  // `given` is the value of --images. Throws an Error unless that is the folder of images of one of `hosts`.
  static ImportStorage find(const Context& context, const std::string& given, const std::vector<v1::Host>& hosts);

  // The name of a VM that has this file among its images, by the store's word. Empty if none has.
  std::string vm_that_has(Client& client, const std::filesystem::path& file) const;

  std::filesystem::path images;
  // Empty if only agents of 0.3.0 have used it.
  std::string id;
  // Those that have it.
  std::vector<v1::Host> hosts;
};

}  // namespace baton::cli
