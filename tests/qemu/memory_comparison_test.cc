// The parts of compare_memory: when a destination's memory is hashed, and which pages are said to differ.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <random>

#include "hypervisor/ipc/channel.h"
#include "qemu/comparison/incoming_socket.h"
#include "qemu/comparison/memory_digest.h"

namespace baton::qemu {
namespace {

constexpr off_t kPage = 4096;
constexpr off_t kMemory = 16 << 20;

MemoryDigest digest_with_a_byte_set_at(const std::vector<off_t>& addresses) {
  const Descriptor memory{::memfd_create("memory", MFD_CLOEXEC)};
  EXPECT_EQ(::ftruncate(memory.get(), kMemory), 0);
  for (const off_t address : addresses) EXPECT_EQ(::pwrite(memory.get(), "x", 1, address), 1);
  MemoryDigest digest;
  while (!digest.advance(memory.get(), kMemory)) EXPECT_TRUE(digest.under_way());
  return digest;
}

std::string differences(const std::vector<off_t>& here, const std::vector<off_t>& there = {}) {
  return digest_with_a_byte_set_at(here).differences_from(digest_with_a_byte_set_at(there).summary());
}

TEST(MemoryDigest, NamesThePagesThatDiffer) {
  EXPECT_EQ(differences({0x5000}, {0x5000}), "");
  EXPECT_EQ(differences({0}), "the page at 0x0");
  EXPECT_EQ(differences({kMemory - 1}), "the page at 0xfff000");
  EXPECT_EQ(differences({0x700001, 0x3000}, {0x3000, 0x1fff}), "the pages at 0x1000, 0x700000");
}

TEST(MemoryDigest, CountsThoseThatItCannotName) {
  EXPECT_EQ(differences({0, 251 * kPage + 1, kPage}), "the page at 0x1000 and at least 2 more");
  // The same two pages in each other's places leave their group's plain sum as it was.
  EXPECT_EQ(differences({0}, {251 * kPage}), "at least 2 pages");
  std::vector<off_t> run;
  for (off_t page = 0; page < 100; ++page) run.push_back(page * kPage);
  EXPECT_TRUE(differences(run).ends_with("0x6000, 0x7000 and at least 92 more")) << differences(run);
}

TEST(MemoryDigest, NamesNoneIfTheSourceSentNoSummary) {
  EXPECT_EQ(digest_with_a_byte_set_at({0}).differences_from({}), "");
}

class HeldEnd : public ::testing::Test {
 protected:
  void qemu_reads() {
    std::array<char, 32 << 10> bytes{};
    const ssize_t length = ::recv(ends.second.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    read.append(bytes.data(), std::max<ssize_t>(length, 0));
  }
  void write(std::string_view text) {
    while (!text.empty()) {
      const size_t taken = socket.write(std::as_bytes(std::span(text)));
      if (taken == 0) qemu_reads();
      text.remove_prefix(taken);
    }
  }

  std::pair<Descriptor, Descriptor> ends = hypervisor::socket_pair();
  IncomingSocket socket{std::move(ends.first), /*holds_end=*/true};
  std::string read;
};

TEST_F(HeldEnd, IsReachedOnlyOnceQemuHasComeBackForMore) {
  write("memory!?");
  EXPECT_FALSE(socket.reach_last_byte());
  qemu_reads();
  EXPECT_EQ(read, "memory");
  EXPECT_FALSE(socket.reach_last_byte());
  EXPECT_FALSE(socket.reach_last_byte());
  qemu_reads();
  EXPECT_TRUE(socket.reach_last_byte());
  qemu_reads();
  EXPECT_EQ(read, "memory!");
  socket.release();
  qemu_reads();
  EXPECT_EQ(read, "memory!?");
  EXPECT_FALSE(socket.holds_some());
}

TEST_F(HeldEnd, IsTheStreamsLastByteHoweverTheStreamIsCutUp) {
  std::mt19937 random(1);
  std::string stream;
  for (int piece = 0; piece < 2000; ++piece) {
    std::string text(random() % 50 == 0 ? 300'000 : 1 + random() % 4, 0);
    std::ranges::generate(text, random);
    write(text);
    stream += text;
  }
  while (!socket.reach_last_byte()) qemu_reads();
  EXPECT_TRUE(read == stream.substr(0, stream.size() - 1));
}

}  // namespace
}  // namespace baton::qemu
