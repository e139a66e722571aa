// Reads records, which may be split anywhere, straight into the device's state.
#include "simulation/vm/device/stream_reader.h"

#include "simulation/model/rules.h"

namespace baton::sim {
namespace {

using Kind = RecordHeader::Kind;

// Small enough to be hashed while the copy still has it in the processor's cache.
constexpr uint64_t kLargestPiece = (256_KiB).count();

}  // namespace

StreamReader::StreamReader(const DeviceState& state, Window window, const v1::DeviceBehaviour& behaviour,
                           OnLoaded on_loaded)
    : state_(state),
      window_(window),
      load_ms_(behaviour.load_ms()),
      load_rate_{behaviour.load_bytes_per_s()},
      bulk_rate_{behaviour.bulk_load_bytes_per_s()},
      on_loaded_(std::move(on_loaded)) {}

void StreamReader::read(uint64_t landed, const std::function<Time()>& clock) {
  garbled_ = garbled_ || landed > taken_ + window_.size();
  while (!garbled_) {
    if (batch_complete_) {
      if (!loaded_at_) loaded_at_ = clock() + load_time();
      if (clock() < *loaded_at_) return;
      on_loaded_(header_.value);
      in_batch_ = batch_complete_ = false;
      loaded_at_.reset();
    }
    if (slice_) {
      if (clock() < *loaded_at_) return;
      bulk_loaded_ += slice_->size;
      bulk_time_ += *loaded_at_ - slice_->began;
      slice_.reset();
      loaded_at_.reset();
    }
    if (landed <= taken_) return;
    if (content_left_ > 0 && !in_batch_) {
      read_slice(landed, clock);
    } else {
      read_record(landed - taken_);
    }
  }
}

// It ends where a batch of initial state begins. Loading it takes as long as copying it does, or as the rate demands.
void StreamReader::read_slice(uint64_t landed, const std::function<Time()>& clock) {
  const Time began = clock();
  const uint64_t offset = taken_;
  const uint64_t most = bulk_rate_.known() ? std::max<uint64_t>(bulk_rate_.in(model::kBulkSlice).count(), 1) : landed;
  const uint64_t end = offset + std::min(landed - offset, most);
  while (taken_ < end && !in_batch_ && !garbled_) read_record(end - taken_);
  slice_ = {offset, Bytes{taken_ - offset}, began};
  loaded_at_ = std::max(clock(), began + (bulk_rate_.known() ? bulk_rate_.time_for(slice_->size) : Duration{}));
}

void StreamReader::read_record(uint64_t available) {
  content_left_ > 0 ? read_content(available) : read_header(available);
}

void StreamReader::read_header(uint64_t available) {
  const auto missing = std::as_writable_bytes(std::span(&header_, 1)).subspan(taken_ - record_offset_);
  const auto piece = missing.first(std::min(available, missing.size()));
  window_.read(taken_, piece);
  taken_ += piece.size();
  if (piece.size() < missing.size()) return;

  garbled_ = !accepts_header();
  if (garbled_) return;
  obey_header();
  record_offset_ = taken_ + content_left_;
}

bool StreamReader::accepts_header() const {
  if (header_.checksum != header_.checksum_at(record_offset_) || header_.part >= kParts.size()) return false;
  const uint64_t blocks = state_.region(header_.part).shape().blocks;
  const bool fits = header_.value < blocks && header_.count <= blocks - header_.value;
  switch (header_.kind) {
    case Kind::kBatchBegins:
      return !in_batch_;
    case Kind::kBatchEnds:
      return in_batch_;
    case Kind::kBlocks:
      return fits && in_batch_ == (header_.part == kInitial);
    case Kind::kFree:
      return fits;
  }
  return false;
}

void StreamReader::obey_header() {
  const Region& region = state_.region(header_.part);
  const Run run{header_.value, header_.count};
  switch (header_.kind) {
    case Kind::kBatchBegins:
      newest_batch_ = record_offset_;
      in_batch_ = true;
      batch_size_ = {};
      break;
    case Kind::kBatchEnds:
      batch_complete_ = true;
      break;
    case Kind::kBlocks:
      region.allocate(run);
      content_read_ = 0;
      content_left_ = run.count * region.shape().block_size;
      batch_size_ += Bytes{content_left_};
      break;
    case Kind::kFree:
      region.free(run);
      break;
  }
}

void StreamReader::read_content(uint64_t available) {
  const Region& region = state_.region(header_.part);
  const uint64_t length = std::min({available, content_left_, kLargestPiece});
  window_.read(taken_, region.bytes({header_.value, header_.count}).subspan(content_read_, length));

  const uint64_t whole_before = content_read_ / region.shape().block_size;
  taken_ += length;
  content_read_ += length;
  content_left_ -= length;
  region.rehash({header_.value + whole_before, content_read_ / region.shape().block_size - whole_before});
}

Duration StreamReader::load_time() const {
  return from_seconds(load_ms_ / 1000) + (load_rate_.known() ? load_rate_.time_for(batch_size_) : Duration::zero());
}

vm::Loading::Device StreamReader::progress() const {
  vm::Loading::Device progress;
  progress.set_taken(taken_);
  progress.set_loaded(slice_ ? slice_->offset : (in_batch_ ? *newest_batch_ : taken_));
  progress.set_bulk_bytes(bulk_loaded_.count());
  progress.set_bulk_us(to_us(bulk_time_));
  if (newest_batch_) progress.set_newest_batch(*newest_batch_);
  return progress;
}

}  // namespace baton::sim
