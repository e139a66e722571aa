// The file holds the three parts, and then their ledgers.
#include "simulation/vm/state/device_state.h"

namespace baton::sim {
namespace {

uint64_t parts_size(const DeviceShape& shape, Keeping keeping) {
  uint64_t size = 0;
  for (const RegionShape& part : shape.parts) size += part.size();
  return keeping == Keeping::kBytes ? size : 0;
}

}  // namespace

Bytes DeviceState::file_size(const DeviceShape& shape, Keeping keeping) {
  uint64_t size = parts_size(shape, keeping);
  for (const RegionShape& part : shape.parts) size += part.ledger_words() * sizeof(uint64_t);
  return Bytes{size};
}

DeviceState::DeviceState(const DeviceShape& shape, Keeping keeping)
    : DeviceState(shape, std::make_unique<MemoryFile>("baton-device", file_size(shape, keeping)), keeping) {}

DeviceState::DeviceState(const DeviceShape& shape, Descriptor file)
    : DeviceState(shape, std::make_unique<MemoryFile>(std::move(file), file_size(shape, Keeping::kBytes)),
                  Keeping::kBytes) {}

DeviceState::DeviceState(const DeviceShape& shape, std::unique_ptr<MemoryFile> file, Keeping keeping)
    : file_(std::move(file)),
      writes_(shape.parts[kBulk], {0, shape.parts[kBulk].blocks}, shape.dirty_bytes_per_s, 0, shape.rhythm) {
  uint64_t offset = 0;
  uint64_t ledger = parts_size(shape, keeping);
  for (const RegionShape& part : shape.parts) {
    const MemoryFile* const bytes = keeping == Keeping::kBytes ? file_.get() : nullptr;
    regions_.emplace_back(part, file_->words(ledger, part.ledger_words()), bytes, offset);
    offset += part.size();
    ledger += part.ledger_words() * sizeof(uint64_t);
  }
}

uint64_t DeviceState::digest() const {
  return region(kInitial).digest() + region(kBulk).digest() + region(kFinal).digest();
}

// Its initial state comes with the first become().
void DeviceState::boot() {
  for (const Part part : {kBulk, kFinal}) region(part).generate(region(part).all(), 0);
  assume(0, {});
}

void DeviceState::assume(uint64_t step, const wire::DeviceFold& fold) {
  step_ = step;
  fold_ = fold;
}

void DeviceState::advance(uint64_t step) {
  if (step <= step_) return;
  writes_.play(region(kBulk), step_, step, [this](uint64_t block) {
    if (observer_) observer_(Change::kWritten, kBulk, block);
  });
  // The first block of final state stands for registers, which never stay the same.
  if (region(kFinal).shape().blocks > 0) region(kFinal).generate({0, 1}, step);
  step_ = step;
}

void DeviceState::become(uint64_t step, const wire::DeviceFold& fold) {
  for (const wire::DeviceFold::Cut& cut : fold.cuts()) {
    // A cut of this very step may have been made already. Making it again changes nothing.
    if (cut.step() < step_) continue;
    advance(cut.step());
    free_blocks(kBulk, {cut.first(), cut.count()});
  }
  advance(step);
  move_initial(fold);
  fold_ = fold;
}

// A position in the log has its place in the ring, and its version is the number of the lap.
void DeviceState::move_initial(const wire::DeviceFold& fold) {
  const uint64_t ring = region(kInitial).shape().blocks;
  const uint64_t oldest_not_overwritten = std::max(fold_.tail(), fold.head() - std::min(fold.head(), ring));
  if (oldest_not_overwritten < fold.tail()) {
    free_blocks(kInitial, {oldest_not_overwritten, fold.tail() - oldest_not_overwritten});
  }
  for (uint64_t position = std::max(fold_.head(), fold.tail()); position < fold.head();) {
    const uint64_t count = std::min(fold.head() - position, ring - position % ring);
    region(kInitial).generate({position % ring, count}, position / ring);
    position += count;
  }
}

void DeviceState::free_blocks(Part part, Run positions) {
  for (uint64_t position = positions.first; position < positions.end(); ++position) {
    const uint64_t block = position % region(part).shape().blocks;
    if (region(part).is_free(block)) continue;
    region(part).free({block, 1});
    if (observer_) observer_(Change::kFreed, part, block);
  }
}

}  // namespace baton::sim
