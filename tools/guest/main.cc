// baton-guest: the program of the small Linux guest that the demo, the tests and the workloads run.
//
// It keeps rewriting memory, and checks each page first. On TCP port 7 it takes one request a line:
//
//   write SLOT VALUE   "ok", once the value is synced to the first disk, if there is one
//   read SLOT          "ok VALUE", from that disk and past every cache
//   stat               "ok BOOT_ID PAGES_WRITTEN BAD_PAGES BLOCKS_READ BAD_BLOCKS DEVICE_ANSWERS BAD_ANSWERS"
//   audit              "ok BAD_PAGES BAD_BLOCKS BAD_ANSWERS", after checking all the memory that it has filled
//   ping               "ok"
//
// The kernel's command line sets fill and hot (MiB), text (millionths of the pages), dirty (KiB/s), disk_load (0 or 1)
// and devices (how many to keep reading), which reach it as variables.
#include <fcntl.h>
#include <linux/input.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/reboot.h>
#include <sys/socket.h>
#include <termios.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cinttypes>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

#include "simulation/vm/base/text.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint16_t kPort = 7;
constexpr uint64_t kSlots = 256;
constexpr uint64_t kPagesInAMiB = 256;
constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;

struct alignas(4096) Page {
  std::array<uint64_t, 512> words;

  // Neither zero nor like any other page.
  void fill(uint64_t seed) {
    for (uint64_t& word : words) word = ++seed * kOdd;
  }
  bool operator==(const Page&) const = default;
};

std::atomic<uint64_t> pages_written;
std::atomic<uint64_t> bad_pages;
std::atomic<uint64_t> blocks_read;
std::atomic<uint64_t> bad_blocks;
std::atomic<uint64_t> device_answers;
std::atomic<uint64_t> bad_answers;
std::vector<Page> memory;

uint64_t setting(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::strtoull(value, nullptr, 10) : 0;
}

// What that page of `memory` holds until it is rewritten.
void fill_as_at_boot(Page& page, uint64_t number) {
  static const double kTextFraction = static_cast<double>(setting("text")) / 1e6;
  if (!baton::sim::holds_text(0, number, kTextFraction)) return page.fill((number + 1) * page.words.size());
  baton::sim::fill_with_text(std::as_writable_bytes(std::span(page.words)), baton::sim::draw(0, number));
}

int open_disk() {
  return ::open("/dev/vda", O_RDWR | O_DIRECT | O_DSYNC);
}

// Time that the guest loses is not made up for, so a throttle slows it.
void rewrite(uint64_t hot, uint64_t pages_per_s) {
  constexpr uint64_t kTurnsPerS = 200;
  constexpr uint64_t kStride = 7919;
  constexpr auto kTurn = std::chrono::microseconds(1s) / kTurnsPerS;
  for (uint64_t page = 0; page < hot; ++page) memory[page].words[0] = 0;
  Clock::time_point due = Clock::now();
  for (uint64_t turn = 1;; ++turn) {
    for (uint64_t count = pages_written; count < turn * pages_per_s / kTurnsPerS; count = ++pages_written) {
      uint64_t& lap = memory[count % hot * kStride % hot].words[0];
      if (lap != count / hot) ++bad_pages;
      lap = count / hot + 1;
    }
    due = std::max<Clock::time_point>(due + kTurn, Clock::now());
    std::this_thread::sleep_until(due);
  }
}

// The disk writes to the guest's memory here, which QEMU tracks in another way than the vCPUs' writes.
void load_disk() {
  constexpr uint64_t kPages = 32;
  constexpr uint64_t kBuffers = 16;
  constexpr size_t kBytes = kPages * sizeof(Page);
  const int disk = open_disk();
  std::vector<Page> written(kPages);
  std::vector<Page> buffers(kPages * kBuffers);
  for (uint64_t turn = 0;; ++turn, blocks_read += kPages, std::this_thread::sleep_for(20ms)) {
    const auto offset = static_cast<off_t>(kSlots * sizeof(Page) + turn % kBuffers * kBytes);
    Page* buffer = &buffers[turn % kBuffers * kPages];
    for (uint64_t page = 0; page < kPages; ++page) written[page].fill((turn * kPages + page) << 10);
    const bool done =
        ::pwrite(disk, written.data(), kBytes, offset) == kBytes && ::pread(disk, buffer, kBytes, offset) == kBytes;
    if (!done || !std::equal(written.begin(), written.end(), buffer)) ++bad_blocks;
  }
}

// Empty if there is no answer in half a second. The host hears the question only while the guest runs there.
std::string ask_device(int port, const std::string& question) {
  std::ignore = ::write(port, ("\n" + question + "\n").data(), question.size() + 2);
  std::array<char, 128> line{};
  for (pollfd readable{port, POLLIN, 0}; ::poll(&readable, 1, 500) > 0;) {
    const ssize_t length = ::read(port, line.data(), line.size());
    std::string answer(line.data(), std::max<ssize_t>(length, 0));
    if (answer.starts_with(question)) return answer;
  }
  return "";
}

// Each device must give the answers that it first gave. An answer is cut short if the guest moves in the middle of it,
// so a wrong one counts only if it is repeated.
void check_devices(uint64_t devices) {
  constexpr uint64_t kBlocksOfEach = 4;
  const int port = ::open("/dev/ttyS1", O_RDWR | O_NOCTTY);
  termios mode{};
  ::tcgetattr(port, &mode);
  mode.c_lflag &= ~ECHO;
  mode.c_oflag = 0;
  ::cfsetspeed(&mode, B115200);
  ::tcsetattr(port, TCSANOW, &mode);
  std::vector<std::string> first(devices * kBlocksOfEach);
  for (uint64_t turn = 0;; ++turn, std::this_thread::sleep_for(turn < first.size() ? 0ms : 100ms)) {
    const uint64_t number = turn % first.size();
    const std::string question = std::to_string(number % devices) + ' ' + std::to_string(number * 1009) + ' ';
    std::string answer = ask_device(port, question);
    while (answer.empty() || (answer != first[number] && answer != ask_device(port, question))) {
      answer = ask_device(port, question);
    }
    if (first[number].empty()) first[number] = answer;
    if (answer != first[number]) ++bad_answers;
    ++device_answers;
  }
}

// The first word of a page is rewrite()'s to check.
std::string audit() {
  Page expected{};
  for (uint64_t number = 0; const Page& page : memory) {
    fill_as_at_boot(expected, number++);
    if (!std::equal(page.words.begin() + 1, page.words.end(), expected.words.begin() + 1)) ++bad_pages;
  }
  return "ok " + std::to_string(bad_pages) + ' ' + std::to_string(bad_blocks) + ' ' + std::to_string(bad_answers);
}

std::string answer(const char* request) {
  static const int kDisk = open_disk();
  static const auto kBootId = static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch().count());
  static std::array<std::atomic<uint64_t>, kSlots> slots;
  uint64_t slot = 0;
  uint64_t value = 0;
  Page block{};
  const auto place = [&] { return static_cast<off_t>(slot * sizeof block); };
  if (std::sscanf(request, "write %" SCNu64 " %" SCNu64, &slot, &value) == 2 && slot < kSlots) {
    slots.at(slot) = block.words[0] = value;
    return kDisk < 0 || ::pwrite(kDisk, &block, sizeof block, place()) == sizeof block ? "ok" : "error disk";
  }
  if (std::sscanf(request, "read %" SCNu64, &slot) == 1 && slot < kSlots) {
    block.words[0] = slots.at(slot);
    if (kDisk >= 0 && ::pread(kDisk, &block, sizeof block, place()) != sizeof block) return "error disk";
    return "ok " + std::to_string(block.words[0]);
  }
  if (std::string_view(request).starts_with("ping")) return "ok";
  if (std::string_view(request).starts_with("audit")) return audit();
  if (!std::string_view(request).starts_with("stat")) return "error request";
  std::string text = "ok " + std::to_string(kBootId);
  for (const auto* count : {&pages_written, &bad_pages, &blocks_read, &bad_blocks, &device_answers, &bad_answers})
    text += ' ' + std::to_string(*count);
  return text;
}

void serve(int client) {
  const int on = 1;
  ::setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  std::FILE* requests = ::fdopen(client, "r");
  for (std::array<char, 128> line{}; std::fgets(line.data(), line.size(), requests) != nullptr;) {
    const std::string reply = answer(line.data()) + '\n';
    ::send(client, reply.data(), reply.size(), MSG_NOSIGNAL);
  }
  std::fclose(requests);
}

void obey_power_button(int button) {
  for (input_event event{}; ::read(button, &event, sizeof event) == sizeof event;) {
    if (event.type != EV_KEY || event.code != KEY_POWER) continue;
    ::sync();
    ::reboot(RB_POWER_OFF);
  }
}

}  // namespace

int main() {
  if (std::getenv("baton_guest") == nullptr) {
    std::fputs("baton-guest runs inside a guest, whose first disk it overwrites. See scripts/build-guest.\n", stderr);
    return 2;
  }
  memory.resize(std::max(setting("fill"), setting("hot")) * kPagesInAMiB);
  for (uint64_t number = 0; Page & page : memory) fill_as_at_boot(page, number++);
  if (setting("hot") > 0) {
    std::thread(rewrite, setting("hot") * kPagesInAMiB, setting("dirty") / 4).detach();
  }
  if (setting("disk_load") > 0) std::thread(load_disk).detach();
  if (setting("devices") > 0) std::thread(check_devices, setting("devices")).detach();
  for (const char* input : {"/dev/input/event0", "/dev/input/event1"}) {
    std::thread(obey_power_button, ::open(input, O_RDONLY)).detach();
  }

  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kPort)};
  if (::bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(listener, SOMAXCONN) != 0) {
    std::perror("baton-guest");
    return 1;
  }
  std::puts("baton-guest is ready");
  std::fflush(stdout);
  for (;;) {
    if (const int client = ::accept(listener, nullptr, nullptr); client >= 0) std::thread(serve, client).detach();
  }
}
