// Hands jobs to the threads, which choose each one's level.
#include "transport/tcp/compression/idle_compressor.h"

#include <pthread.h>

#include "base/check.h"

namespace baton::transport {
namespace {

// An abandoned job keeps its VM's memory mapped until then.
constexpr Duration kReleaseEvery = 20ms;
// A chunk must shrink by at least one part in this many, to be worth the destination's time.
constexpr size_t kLeastGain = 16;

// A backlog means that the link takes chunks faster than the idle processors compress them. The fastest level then
// saves the most bytes in a second, and the usual one more from each chunk. Higher ones gained nothing.
int level_for(size_t jobs_waiting) {
  constexpr size_t kOneBurst = 12;
  return jobs_waiting <= kOneBurst ? Encoder::kUsualLevel : Encoder::kFastestLevel;
}

}  // namespace

class IdleCompressor::Handle final : public Compression {
 public:
  Handle(IdleCompressor& compressor, Slot& slot) : compressor_(compressor), slot_(slot) {}
  Handle(Handle&&) = delete;
  ~Handle() override { compressor_.give_up(slot_); }

  Stage stage() const override {
    if (slot_.ticket != 0) return Stage::kWaiting;
    return slot_.done ? Stage::kDone : Stage::kRunning;
  }
  Compressed result() const override {
    BATON_CHECK(slot_.done);
    return {slot_.job.output, slot_.job.buffer};
  }

 private:
  IdleCompressor& compressor_;
  Slot& slot_;
};

IdleCompressor::IdleCompressor(boost::asio::io_context& io, size_t threads, FindState find_state)
    : find_state_(std::move(find_state)), most_threads_(threads), release_timer_(io) {
  ::sem_init(&jobs_offered_, 0, 0);
  for (Slot& slot : slots_) free_.push_back(&slot);
}

IdleCompressor::~IdleCompressor() {
  BATON_CHECK(free_.size() + abandoned_.size() == kSlots);
  ending_ = true;
  for (size_t thread = 0; thread < threads_.size(); ++thread) ::sem_post(&jobs_offered_);
  threads_.clear();
  ::sem_destroy(&jobs_offered_);
}

// A chunk for each thread and one to follow it; and about three windows, for the spells in which no processor is idle.
size_t IdleCompressor::depth() const {
  constexpr size_t kInReserve = 40;
  return 2 * most_threads_ + kInReserve;
}

std::unique_ptr<Compression> IdleCompressor::start(const VmName& vm, const peer::Chunk& chunk) {
  BATON_CHECK(Bytes{chunk.bytes()} <= kLargestCompressedChunk);
  Slot::Job job{.state = free_.empty() ? nullptr : find_state_(vm)};
  if (!job.state) return nullptr;
  job.parts = job.state->locate(chunk);
  if (!looks_compressible(job.parts)) return nullptr;
  start_threads();
  if (threads_.empty()) return nullptr;

  const size_t room = chunk.bytes() - chunk.bytes() / kLeastGain;
  job.buffer = std::make_shared_for_overwrite<std::byte[]>(room);  // NOLINT(*-avoid-c-arrays)
  job.output = {job.buffer.get(), room};
  Slot& slot = *free_.back();
  free_.pop_back();
  slot.job = std::move(job);
  slot.done = false;
  slot.ticket = ++last_ticket_;
  ::sem_post(&jobs_offered_);
  return std::make_unique<Handle>(*this, slot);
}

// One at a time, since each takes the agent's thread about a millisecond. A process that is short of threads or memory
// makes do with those that it has.
void IdleCompressor::start_threads() try {
  if (threads_.size() == most_threads_) return;
  threads_.emplace_back([this, encoder = Encoder{}]() mutable { work(encoder); });
  const sched_param no_priority{};
  ::pthread_setschedparam(threads_.back().native_handle(), SCHED_IDLE, &no_priority);
  ::pthread_setname_np(threads_.back().native_handle(), "baton-compress");
} catch (const std::exception&) {
  most_threads_ = threads_.size();
}

void IdleCompressor::give_up(Slot& slot) {
  if (slot.ticket.exchange(0) != 0 || slot.done) return release(slot);
  abandoned_.push_back(&slot);
  if (abandoned_.size() == 1) release_abandoned();
}

void IdleCompressor::release(Slot& slot) {
  slot.job = {};
  free_.push_back(&slot);
}

void IdleCompressor::release_abandoned() {
  std::erase_if(abandoned_, [this](Slot* slot) {
    const bool done = slot->done;
    if (done) release(*slot);
    return done;
  });
  if (abandoned_.empty()) return;
  release_timer_.expires_after(kReleaseEvery);
  release_timer_.async_wait(lifetime_.guard([this](boost::system::error_code replaced) {
    if (!replaced) release_abandoned();
  }));
}

// Jobs that were given up leave the semaphore too high, which only makes a thread look once more.
void IdleCompressor::work(Encoder& encoder) {
  while (!ending_) {
    if (!do_newest_job(encoder)) ::sem_wait(&jobs_offered_);
  }
}

// The link takes the oldest, so the newest is the likeliest to be done in time. False if none waits.
bool IdleCompressor::do_newest_job(Encoder& encoder) {
  Slot* newest = nullptr;
  uint64_t highest = 0;
  size_t waiting = 0;
  for (Slot& slot : slots_) {
    const uint64_t ticket = slot.ticket;
    waiting += ticket != 0 ? 1 : 0;
    if (ticket <= highest) continue;
    highest = ticket;
    newest = &slot;
  }
  if (!newest) return false;
  if (!newest->ticket.compare_exchange_strong(highest, 0)) return true;
  Slot::Job& job = newest->job;
  job.output = job.output.first(encoder.compress(job.parts, level_for(waiting), job.output));
  newest->done = true;
  return true;
}

}  // namespace baton::transport
