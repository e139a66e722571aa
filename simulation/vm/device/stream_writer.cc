// Turns pending state into records.
#include "simulation/vm/device/stream_writer.h"

namespace baton::sim {
namespace {

using Kind = RecordHeader::Kind;

constexpr uint64_t kHeader = sizeof(RecordHeader);

RecordHeader record_of(Kind kind, Part part, Run run) {
  return {.kind = kind, .part = part, .count = static_cast<uint16_t>(run.count), .value = run.first};
}

}  // namespace

StreamWriter::StreamWriter(DeviceState& state, Window window, uint64_t generation)
    : state_(state), window_(window), batched_up_to_(state.fold().head()) {
  batches_.push_back({.generation = generation, .end = batched_up_to_});
  for (const Part part : kParts) {
    const Region& region = state.region(part);
    written_.emplace_back(region.shape().blocks);
    freed_.emplace_back(region.shape().blocks);
    if (part == kInitial) continue;
    for (uint64_t block = 0; block < region.shape().blocks; ++block) {
      if (!region.is_free(block)) written_[part].insert(block);
    }
  }
  state_.observe([this](DeviceState::Change change, Part part, uint64_t block) { on_change(change, part, block); });
}

StreamWriter::~StreamWriter() {
  state_.observe(nullptr);
}

void StreamWriter::on_change(DeviceState::Change change, Part part, uint64_t block) {
  const bool freed = change == DeviceState::Change::kFreed;
  (freed ? freed_ : written_)[part].insert(block);
  (freed ? written_ : freed_)[part].erase(block);
}

void StreamWriter::on_regrown(uint64_t generation) {
  const Batch fresh{.generation = generation, .next = batched_up_to_, .end = state_.fold().head()};
  batched_up_to_ = fresh.end;
  // The same request may have freed some of it again.
  for (uint64_t position = fresh.end - blocks_left(fresh); position < fresh.end; ++position) {
    freed_[kInitial].erase(position % state_.region(kInitial).shape().blocks);
  }
  // The first batch has not begun, so it can take this one in.
  if (offset_ == 0) {
    batches_.front().generation = generation;
    batches_.front().end = fresh.end;
    return;
  }
  std::erase_if(batches_, [this](const Batch& batch) { return !batch.begun && blocks_left(batch) == 0; });
  batches_.push_back(fresh);
}

uint64_t StreamWriter::blocks_left(const Batch& batch) const {
  return batch.end - std::clamp(state_.fold().tail(), batch.next, batch.end);
}

void StreamWriter::write(uint64_t limit, bool initial_only) {
  limit = std::min(limit, offset_ + window_.size());
  while (offset_ < limit) {
    const uint64_t room = limit - offset_;
    if (initial_only && batches_.empty() && (carried_.empty() || !carrying_initial_)) return;
    if (!carried_.empty()) {
      const auto part = std::span(carried_).first(std::min(room, carried_.size()));
      append(part);
      carried_.erase(carried_.begin(), carried_.begin() + std::ssize(part));
    } else if (!batches_.empty()) {
      append(next_initial_record(room), room);
    } else if (const std::optional<RecordHeader> record = next_other_record(room)) {
      append(*record, room);
    } else {
      return;
    }
  }
}

RecordHeader StreamWriter::next_initial_record(uint64_t room) {
  Batch& batch = batches_.front();
  if (!std::exchange(batch.begun, true)) return {.kind = Kind::kBatchBegins};
  const uint64_t left = blocks_left(batch);
  if (left == 0) {
    const RecordHeader end{.kind = Kind::kBatchEnds, .value = batch.generation};
    batches_.pop_front();
    return end;
  }
  const uint64_t ring = state_.region(kInitial).shape().blocks;
  const uint64_t position = batch.end - left;
  const Run run{position % ring, std::min({left, ring - position % ring, blocks_that_fit(kInitial, room)})};
  batch.next = position + run.count;
  return record_of(Kind::kBlocks, kInitial, run);
}

std::optional<RecordHeader> StreamWriter::next_other_record(uint64_t room) {
  for (const Part part : kParts) {
    if (freed_[part].size() > 0) return record_of(Kind::kFree, part, freed_[part].take(RecordHeader::kMostBlocks));
  }
  const Part part = stopped_ && written_[kBulk].size() == 0 ? kFinal : kBulk;
  if (written_[part].size() == 0) return std::nullopt;
  return record_of(Kind::kBlocks, part, written_[part].take(blocks_that_fit(part, room)));
}

// At least one, so that any limit can be reached.
uint64_t StreamWriter::blocks_that_fit(Part part, uint64_t room) const {
  const uint64_t blocks = (room - std::min(room, kHeader)) / state_.region(part).shape().block_size;
  return std::clamp<uint64_t>(blocks, 1, RecordHeader::kMostBlocks);
}

void StreamWriter::append(RecordHeader header, uint64_t room) {
  header.checksum = header.checksum_at(offset_);
  const auto head = std::as_bytes(std::span(&header, 1));
  std::span<const std::byte> content;
  if (header.kind == Kind::kBlocks) content = state_.region(header.part).bytes({header.value, header.count});
  if (head.size() + content.size() <= room) {
    append(head);
    append(content);
    return;
  }
  carried_.assign(head.begin(), head.end());
  carried_.insert(carried_.end(), content.begin(), content.end());
  carrying_initial_ = header.part == kInitial && header.kind != Kind::kFree;
}

void StreamWriter::append(std::span<const std::byte> bytes) {
  window_.write(offset_, bytes);
  offset_ += bytes.size();
}

vm::DeviceStatus StreamWriter::status() const {
  const auto size_of = [this](Part part, uint64_t blocks) {
    return blocks == 0 ? 0 : kHeader + blocks * state_.region(part).shape().block_size;
  };
  uint64_t initial = 0;
  for (const Batch& batch : batches_) {
    initial += size_of(kInitial, blocks_left(batch)) + kHeader * (batch.begun ? 1 : 2);
  }
  uint64_t dirty = size_of(kBulk, written_[kBulk].size());
  if (freed_[kInitial].size() + freed_[kBulk].size() > 0) dirty += kHeader;
  (carrying_initial_ ? initial : dirty) += carried_.size();
  const uint64_t final = size_of(kFinal, written_[kFinal].size());

  vm::DeviceStatus status;
  status.set_offset(offset_);
  status.set_initial_bytes(initial);
  status.set_dirty_bytes(stopped_ ? dirty + final : dirty);
  status.set_stop_copy_bytes(stopped_ ? 0 : final);
  status.set_ended(stopped_ && initial + dirty + final == 0);
  return status;
}

}  // namespace baton::sim
