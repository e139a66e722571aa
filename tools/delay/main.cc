// baton-delay: delays and drops the packets of some netfilter queues, for kernels that have no netem.
//
// The kernel keeps each packet and sends only its id. This program accepts the packet once its delay has passed, or
// drops it at once. The packets of one queue keep their order. tools/workload/machine/delay.py sets the queues up.
#include <arpa/inet.h>
#include <libnetfilter_queue/libnetfilter_queue.h>
#include <linux/netfilter.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <array>
#include <deque>
#include <iostream>
#include <memory>
#include <optional>
#include <random>
#include <thread>
#include <vector>

#include "base/system_error.h"
#include "base/units.h"

namespace baton::delay {
namespace {

// Above the service's own real-time threads, since a real network does not wait for a host's CPU.
constexpr int kRealTimePriority = 50;
// Far more than a path can have in flight, so that the emulation itself never drops a packet.
constexpr uint32_t kMostPacketsHeld = 1 << 20;
constexpr int kSocketBufferBytes = 256 << 20;
// A busy process handles packets in rounds this far apart, so that it does not wake for each one.
constexpr Duration kShortestRound = 100us;
// Packets are released again after this many have been read, so that a flood cannot hold them up.
constexpr int kMostReadsInARound = 256;
// A message holds only a packet's metadata, which is about 100 bytes.
constexpr size_t kLongestMessageBytes = 1024;

// What happens to a packet in one direction.
struct Conditions {
  double delay_ms = 0;
  double jitter_ms = 0;
  double loss = 0;
  uint64_t seed = 0;
};

void check(bool succeeded, const char* what) {
  if (!succeeded) throw_system_error(what);
}

// One netfilter queue, and the packets that wait in it.
class Queue {
 public:
  Queue(nfq_handle* netfilter, uint16_t number, const Conditions& conditions)
      : handle_(nfq_create_queue(netfilter, number, &Queue::on_message, this), &nfq_destroy_queue),
        delay_s_(conditions.delay_ms / 1000, (conditions.delay_ms + conditions.jitter_ms) / 1000),
        is_lost_(conditions.loss),
        random_(conditions.seed + number) {
    check(handle_ != nullptr, "binding a netfilter queue, which needs root and CONFIG_NETFILTER_NETLINK_QUEUE");
    check(nfq_set_mode(handle_.get(), NFQNL_COPY_META, 0) >= 0, "asking for packets' metadata only");
    check(nfq_set_queue_maxlen(handle_.get(), kMostPacketsHeld) >= 0, "setting a netfilter queue's length");
    // Otherwise the kernel splits every offloaded packet into frames, which costs dozens of times as much.
    check(nfq_set_queue_flags(handle_.get(), NFQA_CFG_F_GSO, NFQA_CFG_F_GSO) >= 0, "asking for offloaded packets");
  }
  // The library holds this object's address.
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;

  Time next_due() const { return held_.empty() ? kNever : held_.front().due; }

  // A packet that is due waits for those ahead of it. One verdict accepts every packet up to an id.
  void release(Time now) {
    std::optional<uint32_t> last;
    for (; next_due() <= now; held_.pop_front()) last = held_.front().id;
    if (last) check(nfq_set_verdict_batch(handle_.get(), *last, NF_ACCEPT) >= 0, "releasing packets");
  }

 private:
  struct Packet {
    uint32_t id;
    Time due;
  };

  static int on_message(nfq_q_handle* handle, nfgenmsg* /*header*/, nfq_data* data, void* queue) {
    Queue& self = *static_cast<Queue*>(queue);
    const uint32_t id = ntohl(nfq_get_msg_packet_hdr(data)->packet_id);
    if (self.is_lost_(self.random_)) return std::min(0, nfq_set_verdict(handle, id, NF_DROP, 0, nullptr));
    self.held_.push_back({id, Time::clock::now() + from_seconds(self.delay_s_(self.random_))});
    return 0;
  }

  std::unique_ptr<nfq_q_handle, decltype(&nfq_destroy_queue)> handle_;
  std::uniform_real_distribution<double> delay_s_;
  std::bernoulli_distribution is_lost_;
  std::mt19937_64 random_;
  std::deque<Packet> held_;
};

void read_packets(nfq_handle* netfilter) {
  alignas(nlmsghdr) std::array<char, kLongestMessageBytes> message;
  for (int i = 0; i < kMostReadsInARound; ++i) {
    const ssize_t size = ::recv(nfq_fd(netfilter), message.data(), message.size(), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return;
    // ENOBUFS means that the kernel has dropped packets that nobody asked it to.
    check(size > 0, "reading from the netfilter queues");
    // It fails on the kernel's complaint that a released packet is gone, which happens when a device is removed.
    nfq_handle_packet(netfilter, message.data(), static_cast<int>(size));
  }
}

void wait_for_packets(nfq_handle* netfilter, Time until) {
  const Duration left = std::max(until - Time::clock::now(), Duration::zero());
  const timespec timeout{.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
  pollfd socket{.fd = nfq_fd(netfilter), .events = POLLIN};
  check(::ppoll(&socket, 1, &timeout, nullptr) >= 0, "waiting for packets");
}

[[noreturn]] void serve(const std::vector<uint16_t>& numbers, const Conditions& conditions) {
  const std::unique_ptr<nfq_handle, decltype(&nfq_close)> netfilter(nfq_open(), &nfq_close);
  check(netfilter != nullptr, "opening a netfilter socket");
  check(::setsockopt(nfq_fd(netfilter.get()), SOL_SOCKET, SO_RCVBUFFORCE, &kSocketBufferBytes, sizeof(int)) == 0,
        "enlarging the netfilter socket's buffer, which needs root");
  std::deque<Queue> queues;
  for (const uint16_t number : numbers) queues.emplace_back(netfilter.get(), number, conditions);
  const sched_param priority{.sched_priority = kRealTimePriority};
  if (::sched_setscheduler(0, SCHED_FIFO, &priority) != 0) {
    std::cerr << "baton-delay: real-time priority was refused, so a busy machine will add to the delay\n";
  }
  std::cout << "ready" << std::endl;

  while (true) {
    const Time began = Time::clock::now();
    read_packets(netfilter.get());
    Time next_due = kNever;
    for (Queue& queue : queues) {
      queue.release(Time::clock::now());
      next_due = std::min(next_due, queue.next_due());
    }
    std::this_thread::sleep_until(began + kShortestRound);
    wait_for_packets(netfilter.get(), next_due);
  }
}

}  // namespace
}  // namespace baton::delay

int main(int argc, char** argv) {
  CLI::App app{"Delays and drops the packets of netfilter queues. Prints \"ready\" once it has bound them."};
  baton::delay::Conditions conditions;
  std::vector<uint16_t> queues;
  app.add_option("--delay-ms", conditions.delay_ms, "Added to every packet")->check(CLI::NonNegativeNumber);
  app.add_option("--jitter-ms", conditions.jitter_ms, "Up to this much more")->check(CLI::NonNegativeNumber);
  app.add_option("--loss", conditions.loss, "The chance that a packet is dropped")->check(CLI::Range(0.0, 1.0));
  app.add_option("--seed", conditions.seed, "Of the draws for jitter and loss");
  app.add_option("queues", queues, "The queues' numbers")->required();
  CLI11_PARSE(app, argc, argv);
  try {
    baton::delay::serve(queues, conditions);
  } catch (const std::exception& error) {
    std::cerr << "baton-delay: " << error.what() << '\n';
    return 1;
  }
}
