// Writes and loads checkpoint files.
#include "simulation/vm/state/checkpoint.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <map>

#include "base/system_error.h"
#include "simulation/vm/base/hash.h"
#include "simulation/vm/base/parallel.h"
#include "simulation/vm/base/random.h"

namespace baton::sim {
namespace {

constexpr uint64_t kBlocksAPiece = 64;
constexpr Bytes kLargestTrailer = 1_MiB;
// For each read. The journal alone gives the same state, only more slowly.
constexpr Duration kLongestRead = 2s;
// Together, the reads may take that much longer than this for each, and their bytes at this rate.
constexpr Duration kSlowRead = 100ms;
constexpr Rate kSlowDisk{16 << 20};

// Once one read has hung, or many have been slow, all fail. Threads read side by side, each through a Disk of its own.
class Reader {
 public:
  explicit Reader(std::filesystem::path path) : path_(std::move(path)) {}

  // Less than `size`, if the file ends or cannot be read.
  std::string read(uint64_t offset, size_t size) {
    if (hung_) return {};
    const Time began = Time::clock::now();
    std::string bytes = own_disk().read(offset, size);
    const Duration excess = Time::clock::now() - began - kSlowRead - kSlowDisk.time_for(Bytes{size});
    if (bytes.empty() || Duration{excess_ += excess.count()} > kLongestRead) hung_ = true;
    return bytes;
  }

  // Once the other threads have ended, since later ones may be given their ids.
  void forget_other_threads() {
    std::erase_if(disks_, [](const auto& entry) { return entry.first != std::this_thread::get_id(); });
  }

 private:
  hypervisor::Disk& own_disk() {
    std::unique_lock lock(mutex_);
    const auto [entry, is_new] = disks_.try_emplace(std::this_thread::get_id(), kLongestRead);
    lock.unlock();
    if (is_new) entry->second.open(path_, O_RDONLY);
    return entry->second;
  }

  const std::filesystem::path path_;
  std::mutex mutex_;
  std::map<std::thread::id, hypervisor::Disk> disks_;
  std::atomic<bool> hung_ = false;
  std::atomic<Duration::rep> excess_ = 0;
};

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

void write_at(hypervisor::Disk& disk, uint64_t offset, std::span<const std::byte> bytes) {
  if (!disk.write(offset, {reinterpret_cast<const char*>(bytes.data()), bytes.size()})) {
    throw_system_error("a write failed");
  }
}

std::optional<wire::CheckpointTrailer> read_trailer(Reader& file, const VmState& state) {
  uint64_t offset = 0;
  for (const Region* region : state.regions()) offset += region->shape().size();
  const std::string packed = file.read(offset, kLargestTrailer.count());
  wire::CheckpointTrailer trailer;
  if (!unpack(packed, trailer) || !state.fold_rules().accepts(trailer.fold())) return std::nullopt;
  return trailer;
}

// What cannot be read stays zero, and so fails the digest.
void load_region(Reader& file, uint64_t offset, const Region& region) {
  const uint64_t block_size = region.shape().block_size;
  in_parallel(region.all(), Bytes{block_size}, [&](Run run) {
    for_each_piece(region, run, [&](uint64_t block, std::span<std::byte> piece) {
      const std::string bytes = file.read(offset + block * block_size, piece.size());
      if (bytes.size() != piece.size()) return false;
      std::copy_n(std::as_bytes(std::span(bytes)).data(), piece.size(), piece.data());
      if (is_zero(piece)) return true;
      const Run blocks{block, piece.size() / block_size};
      region.allocate(blocks);
      std::copy(piece.begin(), piece.end(), region.bytes(blocks).begin());
      region.rehash(blocks);
      return true;
    });
  });
  file.forget_other_threads();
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
    const auto fail = [this](const std::error_code& error) {
      error_ = "cannot write " + files_.partial.string() + ": " + error.message() + "; check that disk";
    };
    hypervisor::Disk disk;
    const auto job = [&] {
      try {
        write(disk, stop);
      } catch (const std::system_error& error) {
        fail(error.code());
      }
      disk.remove(files_.partial);
      return true;
    };
    if (!disk.with_lock(files_.whole, job, /*is_long=*/true)) fail({errno, std::generic_category()});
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

void CheckpointWriter::write(hypervisor::Disk& disk, const std::stop_token& stop) {
  if (!disk.open(files_.partial, O_WRONLY | O_CREAT | O_TRUNC)) throw_system_error("it cannot be opened");
  uint64_t offset = 0;
  for (const Region* region : state_.regions()) {
    const bool whole = for_each_piece(*region, region->all(), [&](uint64_t block, std::span<std::byte> piece) {
      region->read(block, piece);
      const uint64_t at = std::exchange(offset, offset + piece.size());
      if (is_zero(piece)) return true;
      if (!await_allowance(Bytes{piece.size()}, stop)) return false;
      trailer_.set_digest(trailer_.digest() + region->digest_of(block, piece));
      write_at(disk, at, piece);
      return true;
    });
    if (!whole) return;
  }
  const std::string trailer = pack(trailer_);
  write_at(disk, offset, std::as_bytes(std::span(trailer)));
  // The folder is not synced. If a power cut undoes the rename, the checkpoint before this one is used.
  if (!disk.sync_data()) throw_system_error("it cannot be synced");
  disk.drop_cache();
  if (!disk.rename(files_.partial, files_.whole)) throw_system_error("it cannot be renamed");
}

bool load_checkpoint(const std::filesystem::path& path, const wire::Fold& journal, VmState& state) {
  if (journal.checkpoints().empty()) return false;
  Reader file(path);
  const auto trailer = read_trailer(file, state);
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
