// Writes and loads checkpoint files.
#include "sim/checkpoint.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include "base/system_error.h"
#include "sim/hash.h"
#include "sim/parallel.h"
#include "sim/random.h"

namespace baton::sim {
namespace {

constexpr uint64_t kBlocksAPiece = 64;
constexpr Bytes kLargestTrailer = 1_MiB;

// Calls visit(first block, buffer of the piece's size) for pieces of a run, while it returns true.
template <typename Visit>
bool for_each_piece(const Region& region, Run run, Visit visit) {
  const uint64_t block_size = region.shape().block_size;
  std::vector<std::byte> buffer(kBlocksAPiece * block_size);
  for (uint64_t block = run.first; block < run.end(); block += kBlocksAPiece) {
    if (!visit(block, std::span(buffer).first(std::min(kBlocksAPiece, run.end() - block) * block_size))) return false;
  }
  return true;
}

void write_at(const Descriptor& file, uint64_t offset, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written <= 0) throw_system_error("a write failed");
    bytes = bytes.subspan(written);
    offset += written;
  }
}

std::optional<wire::CheckpointTrailer> read_trailer(const Descriptor& file, const VmState& state) {
  uint64_t offset = 0;
  for (const Region* region : state.regions()) offset += region->shape().size();
  std::string packed(kLargestTrailer.count(), '\0');
  packed.resize(std::max<ssize_t>(::pread(file.get(), packed.data(), packed.size(), static_cast<off_t>(offset)), 0));
  wire::CheckpointTrailer trailer;
  if (!unpack(packed, trailer) || !state.fold_rules().accepts(trailer.fold())) return std::nullopt;
  return trailer;
}

// What cannot be read stays zero, and so fails the digest.
void load_region(const Descriptor& file, uint64_t offset, const Region& region) {
  const uint64_t block_size = region.shape().block_size;
  in_parallel(region.all(), Bytes{block_size}, [&](Run run) {
    for_each_piece(region, run, [&](uint64_t block, std::span<std::byte> piece) {
      const auto at = static_cast<off_t>(offset + block * block_size);
      if (::pread(file.get(), piece.data(), piece.size(), at) != std::ssize(piece)) return false;
      if (is_zero(piece)) return true;
      const Run blocks{block, piece.size() / block_size};
      region.allocate(blocks);
      std::copy(piece.begin(), piece.end(), region.bytes(blocks).begin());
      region.rehash(blocks);
      return true;
    });
  });
}

}  // namespace

CheckpointWriter::CheckpointWriter(const VmState& state, hypervisor::CheckpointFiles files, uint64_t epoch,
                                   uint64_t step, const wire::Fold& fold)
    : state_(state),
      files_(std::move(files)),
      name_(draw(draw(fold.chain(), epoch), step)),
      finished_(::eventfd(0, EFD_CLOEXEC)) {
  if (!finished_) throw_system_error("cannot start a checkpoint");
  trailer_.set_name(name_);
  trailer_.set_step(step);
  *trailer_.mutable_fold() = fold;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    try {
      write(stop);
    } catch (const std::system_error& error) {
      error_ = "cannot write " + files_.partial.string() + ": " + error.code().message() + "; check that disk";
    }
    ::unlink(files_.partial.c_str());
    ::eventfd_write(finished_.get(), 1);
  });
}

void CheckpointWriter::allow(Bytes bytes) {
  const std::scoped_lock lock(mutex_);
  allowance_ += static_cast<int64_t>(std::min(bytes, 1024_GiB).count());
  allowed_.notify_one();
}

bool CheckpointWriter::await_allowance(Bytes bytes, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!allowed_.wait(lock, stop, [this] { return allowance_ > 0; })) return false;
  allowance_ -= static_cast<int64_t>(bytes.count());
  return true;
}

std::string CheckpointWriter::finish() {
  thread_.join();
  return error_;
}

void CheckpointWriter::write(const std::stop_token& stop) {
  const Descriptor file{::open(files_.partial.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)};
  if (!file) throw_system_error("it cannot be opened");
  uint64_t offset = 0;
  for (const Region* region : state_.regions()) {
    const bool whole = for_each_piece(*region, region->all(), [&](uint64_t block, std::span<std::byte> piece) {
      region->read(block, piece);
      const uint64_t at = std::exchange(offset, offset + piece.size());
      if (is_zero(piece)) return true;
      if (!await_allowance(Bytes{piece.size()}, stop)) return false;
      trailer_.set_digest(trailer_.digest() + region->digest_of(block, piece));
      write_at(file, at, piece);
      return true;
    });
    if (!whole) return;
  }
  const std::string trailer = pack(trailer_);
  write_at(file, offset, std::as_bytes(std::span(trailer)));
  // The folder is not synced. If a power cut undoes the rename, the checkpoint before this one is used.
  if (::fdatasync(file.get()) != 0) throw_system_error("it cannot be synced");
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  std::filesystem::rename(files_.partial, files_.whole);
}

bool load_checkpoint(const std::filesystem::path& path, const wire::Fold& journal, VmState& state) {
  const Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  const auto trailer = file ? read_trailer(file, state) : std::nullopt;
  if (!trailer || trailer->step() > journal.step() ||
      std::count(journal.checkpoints().begin(), journal.checkpoints().end(), trailer->name()) == 0) {
    return false;
  }
  uint64_t offset = 0;
  for (const Region* region : state.regions()) {
    load_region(file, std::exchange(offset, offset + region->shape().size()), *region);
  }
  if (state.digest() != trailer->digest()) {
    for (const Region* region : state.regions()) region->free(region->all());
    return false;
  }
  state.memory().note_populated();
  state.assume(trailer->step(), trailer->fold());
  return true;
}

}  // namespace baton::sim
