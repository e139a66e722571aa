// A device's bytes, and how they follow from its step and its fold.
#pragma once

#include <functional>
#include <memory>

#include "baton/sim.pb.h"
#include "simulation/vm/base/write_pattern.h"
#include "simulation/vm/state/device_shape.h"

namespace baton::sim {

// Whether a state has real bytes. The reference VM needs only their digest.
enum class Keeping { kBytes, kDigestOnly };

// It lives in a memory file. The VM's process boots, audits and checkpoints it, and the device changes it.
class DeviceState {
 public:
  enum class Change { kWritten, kFreed };
  // Told of each bulk write, and of each block that is freed.
  using Observer = std::function<void(Change, Part, uint64_t block)>;

  // Makes the file, or maps the one that is given.
  DeviceState(const DeviceShape& shape, Keeping keeping);
  DeviceState(const DeviceShape& shape, Descriptor file);

  static Bytes file_size(const DeviceShape& shape, Keeping keeping);

  const MemoryFile& file() const { return *file_; }
  const Region& region(Part part) const { return regions_[part]; }
  const wire::DeviceFold& fold() const { return fold_; }
  Rate write_rate() const { return writes_.rate(); }
  uint64_t digest() const;

  void observe(Observer observer) { observer_ = std::move(observer); }

  void boot();
  // The bytes are already those of this step and fold.
  void assume(uint64_t step, const wire::DeviceFold& fold);
  // Each brings the bytes to a later step; the second also to a later fold.
  void advance(uint64_t step);
  void become(uint64_t step, const wire::DeviceFold& fold);

 private:
  DeviceState(const DeviceShape& shape, std::unique_ptr<MemoryFile> file, Keeping keeping);

  void move_initial(const wire::DeviceFold& fold);
  void free_blocks(Part part, Run positions);

  std::unique_ptr<MemoryFile> file_;
  std::vector<Region> regions_;
  WritePattern writes_;
  Observer observer_;
  uint64_t step_ = 0;
  wire::DeviceFold fold_;
};

}  // namespace baton::sim
