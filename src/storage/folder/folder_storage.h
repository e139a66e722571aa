// A real agent's storage: a folder that every host has mounted.
//
// The agent's process never touches the mount. Each call is made by a baton-disk, for which a thread waits on a socket,
// so the agent can pause VMs, end and start again while the mount hangs. Each opens the folder afresh, so the storage
// can be mounted again under a running agent.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "base/ids.h"
#include "base/units.h"
#include "hypervisor/disk/disk_calls.h"
#include "storage/storage.h"

namespace baton::storage {

class FolderStorage final : public Storage {
 public:
  // Runs a function later, on the agent's thread. Other threads call it, until this object is destroyed.
  using Post = std::function<void(std::function<void()>)>;

  // A call that hangs for `patience` is made again by another process, since the mount may have been replaced.
  FolderStorage(std::filesystem::path folder, Post post, Duration patience = 20s);
  // Does not wait for the calls that are under way, and answers none of them.
  ~FolderStorage() override;

  // Every call but a read of kClusterIdFile fails, unless the folder holds this id at that moment.
  void set_cluster(ClusterId cluster) { cluster_ = std::move(cluster); }
  // It then finds fault with no mount.
  void allow_any_mount() { allows_any_mount_ = true; }

  void create(std::string path, std::string content, Done done) override;
  void extend(std::string path, uint64_t size, Done done) override;
  void read(std::string path, Done done) override;
  void look_for(std::string path, Done done) override;
  void read_newest(std::string folder, uint64_t known, Done done) override;
  void read_newest_claim(std::string folder, uint64_t known, Done done) override;
  void create_claim(std::string path, std::string content, Done done) override;
  void delete_claims_before(std::string folder, uint64_t number) override;
  void write_draft(std::string draft, std::string content, uint64_t known, Done done) override;
  void publish(std::string draft, std::string path, bool in_pause, Done done) override;
  void discard(std::string draft) override;
  void rehearse(std::string folder, std::function<void(Rehearsed)> done) override;
  void look_for_lock(std::string image, std::string vm, Done done) override;
  void examine_mount(Done done) override;
  void expect(std::string id, bool sound, std::function<void()> on_change) override;
  void expect_file(const std::string& path) override { expected_file_ = path; }

 private:
  class Workers;
  struct Extension {
    std::string path;
    uint64_t size = 0;
    Done done;
  };

  void start_extensions();
  void call(hypervisor::DiskCall call, const std::string& path, const std::string& content, Done done);

  const std::filesystem::path folder_;
  ClusterId cluster_;
  bool allows_any_mount_ = false;
  std::string expected_id_;
  std::string expected_file_;
  bool expects_sound_mount_ = false;
  std::function<void()> on_change_;
  uint64_t calls_ = 0;
  // By the call's number. They stay on the agent's thread.
  std::map<uint64_t, Done> waiting_;
  // The calls of `extend` that have yet to begin, and the number that are under way.
  std::deque<Extension> extensions_;
  size_t extending_ = 0;
  const std::shared_ptr<Workers> workers_;
};

}  // namespace baton::storage
