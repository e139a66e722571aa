// The files that a guest has open, all from one folder of the storage that the hosts share.
//
// A guest that boots may have those that no other VM's use rules out. A guest that arrives may have only the very files
// that it had on its source, whatever has become of their names.
#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "baton/v1/qemu.pb.h"
#include "qemu/images/bases.h"
#include "qemu/images/image_users.h"

namespace baton::qemu {

using FileIdentities = google::protobuf::RepeatedPtrField<vm::FileIdentity>;

// QEMU's BlockdevOptions for the first of these, over the bases that follow it.
nlohmann::json block_device(std::span<const ImageFile> images);

// A copy has the same files, and may be given to another thread.
class Images {
 public:
  // Throws, and says what to do, if one is missing or must not be used. It leaves no record on the storage.
  Images(std::filesystem::path folder, const VmName& vm, const v1::QemuSettings& settings, bool incoming);

  const std::filesystem::path& folder() const { return folder_; }
  // In the order of images_of(). Other threads may keep them.
  const std::shared_ptr<const std::vector<ImageFile>>& files() const { return files_; }
  const Bases& bases() const { return *bases_; }
  std::shared_ptr<const ImageDigests> digests() const { return digests_; }
  // Throws as the constructor would for a guest that boots now, with whatever has the files' names.
  void check_next_boot() const;

  // Once QEMU has opened and locked them all, so that a start which fails leaves no record. It throws if another VM was
  // quicker. The guest must not run before they are taken.
  void take();
  bool taken() const { return taken_; }
  // Once the guest has first run here.
  void on_first_run() { bases_->finish_records(); }

  // On a destination: throws unless they are the files that the source has. It does not ask the storage.
  void require_same(const FileIdentities& sources) const;

 private:
  std::shared_ptr<Bases> check(const Bases::Files& files, bool incoming) const;

  const std::filesystem::path folder_;
  const bool incoming_;
  const v1::QemuSettings settings_;
  const ImageUsers users_;
  const std::shared_ptr<ImageDigests> digests_;
  const std::shared_ptr<const std::vector<ImageFile>> files_;
  const std::shared_ptr<Bases> bases_;
  // On a destination, as it opened them.
  std::vector<vm::FileIdentity> arrivals_;
  bool taken_ = false;
};

}  // namespace baton::qemu
