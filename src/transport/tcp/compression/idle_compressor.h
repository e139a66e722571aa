// Compresses chunks on threads that the kernel runs only on processors with nothing else to do (SCHED_IDLE).
//
// Such a thread can be kept from running for seconds, so nobody may ever wait for it. It therefore takes no lock, and
// allocates and frees nothing: the agent's thread does that for it, and they meet only in atomic variables.
#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <thread>

#include "base/lifetime.h"
#include "hypervisor/shared_state.h"
#include "transport/compressor.h"
#include "transport/tcp/compression/codec.h"

namespace baton::transport {

// Use it only on the thread that runs `io`.
class IdleCompressor final : public Compressor {
 public:
  // Null if the VM has no state to share.
  using FindState = std::function<std::shared_ptr<hypervisor::SharedState>(const VmName&)>;

  // The threads start with the first chunk that looks compressible.
  IdleCompressor(boost::asio::io_context& io, size_t threads, FindState find_state);
  ~IdleCompressor() override;

  size_t depth() const override;
  std::unique_ptr<Compression> start(const VmName& vm, const peer::Chunk& chunk) override;

 private:
  class Handle;
  // Whoever sets `ticket` back to 0 has the job. If that is a thread, the job is its own until it sets `done`.
  struct Slot {
    struct Job {
      std::shared_ptr<hypervisor::SharedState> state;
      std::vector<std::span<std::byte>> parts;
      std::shared_ptr<std::byte[]> buffer;  // NOLINT(*-avoid-c-arrays): it is left uninitialized.
      std::span<std::byte> output;
    };
    // Not 0 while the job waits. A newer job's is higher.
    std::atomic<uint64_t> ticket = 0;
    std::atomic<bool> done = false;
    Job job;
  };
  // Enough for three attempts on the largest host.
  static constexpr size_t kSlots = 216;

  void start_threads();
  void give_up(Slot& slot);
  void release(Slot& slot);
  void release_abandoned();
  void work(Encoder& encoder);
  bool do_newest_job(Encoder& encoder);

  const FindState find_state_;
  size_t most_threads_;
  std::array<Slot, kSlots> slots_;
  std::vector<Slot*> free_;
  // They were given up while a thread had them.
  std::vector<Slot*> abandoned_;
  boost::asio::steady_timer release_timer_;
  uint64_t last_ticket_ = 0;
  sem_t jobs_offered_{};
  std::atomic<bool> ending_ = false;
  std::vector<std::jthread> threads_;
  Lifetime lifetime_;
};

}  // namespace baton::transport
