// baton-roofline: the least work that moves a VM's bytes with TLS, and so the most that this machine could do.
//
// Pairs of threads each copy a part over a connection of their own, on loopback, with no protocol. The receiver's pages
// are new, huge and private, and it hashes each. A device's state also passes through a window at each end.
#include <netinet/in.h>
#include <openssl/ssl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <cstring>
#include <thread>

#include "base/descriptor.h"
#include "simulation/vm/base/hash.h"
#include "simulation/vm/base/region.h"

namespace baton {
namespace {

constexpr size_t kPage = (4_KiB).count();
constexpr size_t kStep = (128_KiB).count();
constexpr size_t kWindow = (8_MiB).count();

using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;

void require(bool ok, const char* what) {
  if (ok) return;
  std::fprintf(stderr, "baton-roofline: cannot %s\n", what);
  std::_Exit(1);
}

// It lasts as long as the process.
std::span<std::byte> huge_pages(size_t size) {
  void* const bytes = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(bytes != MAP_FAILED, "map that much memory");
  ::madvise(bytes, size, MADV_HUGEPAGE);
  return {static_cast<std::byte*>(bytes), size};
}

SSL_CTX* make_context() {
  SSL_CTX* const context = SSL_CTX_new(TLS_method());
  EVP_PKEY* const key = EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519");
  X509* const certificate = X509_new();
  require(context && key && certificate, "set OpenSSL up");
  X509_gmtime_adj(X509_getm_notBefore(certificate), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 0);
  require(X509_set_pubkey(certificate, key) == 1 && X509_sign(certificate, key, nullptr) > 0 &&
              SSL_CTX_use_cert_and_key(context, certificate, key, nullptr, 1) == 1 &&
              SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1,
          "make a certificate");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kStep);
  return context;
}

std::pair<Descriptor, Descriptor> connected_pair() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const Descriptor listener{::socket(AF_INET, SOCK_STREAM, 0)};
  Descriptor out{::socket(AF_INET, SOCK_STREAM, 0)};
  require(::bind(listener.get(), generic, size) == 0 && ::listen(listener.get(), 1) == 0 &&
              ::getsockname(listener.get(), generic, &size) == 0 && ::connect(out.get(), generic, size) == 0,
          "connect on loopback");
  return {std::move(out), Descriptor{::accept(listener.get(), nullptr, nullptr)}};
}

// Several records share each system call.
Session shake_hands(SSL_CTX* context, const Descriptor& socket, int (*side)(SSL*)) {
  Session session(SSL_new(context), SSL_free);
  BIO* const buffer = BIO_new(BIO_f_buffer());
  require(session && buffer && BIO_set_write_buffer_size(buffer, kStep + kPage) == 1, "make a session");
  SSL_set_bio(session.get(), BIO_new_socket(socket.get(), BIO_NOCLOSE),
              BIO_push(buffer, BIO_new_socket(socket.get(), BIO_NOCLOSE)));
  require(side(session.get()) == 1, "shake hands");
  return session;
}

uint64_t digest_of(std::span<const std::byte> bytes, size_t offset) {
  uint64_t sum = 0;
  for (size_t at = 0; at < bytes.size(); at += kPage) sum += sim::hash(bytes.subspan(at, kPage), offset + at);
  return sum;
}

double seconds_on(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

class Copy {
 public:
  // Each pair moves this many bytes of each kind.
  Copy(size_t pairs, size_t memory, size_t devices)
      : memory_(memory), size_(memory + devices), together_(static_cast<ptrdiff_t>(2 * pairs + 1)) {
    for (size_t pair = 0; pair < pairs; ++pair) {
      auto [out, in] = connected_pair();
      threads_.emplace_back(&Copy::send, this, std::move(out), pair);
      threads_.emplace_back(&Copy::receive, this, std::move(in));
    }
  }

  void run_and_report() {
    together_.arrive_and_wait();
    const double began = seconds_on(CLOCK_MONOTONIC);
    const double cpu_before = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
    together_.arrive_and_wait();
    together_.arrive_and_wait();
    const double took = seconds_on(CLOCK_MONOTONIC) - began;
    const double gib = (Bytes{size_} * (threads_.size() / 2)).real() / (1_GiB).real();
    const double cpu = (seconds_on(CLOCK_PROCESS_CPUTIME_ID) - cpu_before) / gib;
    require(difference_ == 0, "move the bytes intact");
    std::printf("{\"gib\": %.3f, \"seconds\": %.4f, \"cpu_s_per_gib\": %.3f}\n", gib, took, cpu);
  }

 private:
  // Once all are ready, and again once the clocks have been read.
  void await_start() {
    together_.arrive_and_wait();
    together_.arrive_and_wait();
  }

  void send(const Descriptor& socket, size_t pair) {
    const std::span<std::byte> state = huge_pages(size_);
    const std::span<std::byte> window = huge_pages(kWindow);
    sim::fill_randomly(state, pair);
    difference_ += digest_of(state, 0);
    const Session session = shake_hands(context_, socket, SSL_connect);
    await_start();
    for (size_t at = 0; at < size_; at += kStep) {
      const std::byte* from = &state[at];
      if (at >= memory_) from = static_cast<std::byte*>(std::memcpy(&window[at % kWindow], from, kStep));
      require(SSL_write(session.get(), from, kStep) > 0, "send");
    }
    require(BIO_flush(SSL_get_wbio(session.get())) == 1, "send");
    together_.arrive_and_wait();
  }

  void receive(const Descriptor& socket) {
    const std::span<std::byte> state = huge_pages(size_);
    const std::span<std::byte> window = huge_pages(kWindow);
    const Session session = shake_hands(context_, socket, SSL_accept);
    await_start();
    for (size_t at = 0; at < size_; at += kStep) {
      std::byte* const into = at >= memory_ ? &window[at % kWindow] : &state[at];
      for (size_t have = 0, count = 0; have < kStep; have += count) {
        require(SSL_read_ex(session.get(), into + have, kStep - have, &count) == 1, "receive");
      }
      if (at >= memory_) std::memcpy(&state[at], into, kStep);
      difference_ -= digest_of(state.subspan(at, kStep), at);
    }
    together_.arrive_and_wait();
  }

  const size_t memory_;
  const size_t size_;
  SSL_CTX* const context_ = make_context();
  std::barrier<> together_;
  std::atomic<uint64_t> difference_ = 0;
  std::vector<std::jthread> threads_;
};

int run(int argc, char** argv) {
  size_t pairs = std::max(std::thread::hardware_concurrency() / 2, 1U);
  size_t memory = 0;
  size_t devices = 0;
  CLI::App app{"Moves so many bytes as fast as this machine can, and prints the time and the CPU that it took."};
  app.add_option("--pairs", pairs, "Of a sender and a receiver")->check(CLI::Range(1, 256))->capture_default_str();
  app.add_option("--memory", memory, "Guest memory, such as 8GiB")->transform(CLI::AsSizeValue(false))->required();
  app.add_option("--devices", devices, "Devices' state")->transform(CLI::AsSizeValue(false));
  CLI11_PARSE(app, argc, argv);
  const auto share_of = [pairs](size_t size) { return (size / pairs + kStep - 1) / kStep * kStep; };
  Copy(pairs, share_of(memory), share_of(devices)).run_and_report();
  return 0;
}

}  // namespace
}  // namespace baton

int main(int argc, char** argv) try { return baton::run(argc, argv); } catch (const std::exception& error) {
  std::fprintf(stderr, "baton-roofline: %s\n", error.what());
  return 1;
}
