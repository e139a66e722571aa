// The turnstile, with real sockets and a server that is as slow as a test likes.
#include "control/server/access/turnstile.h"

#include <gtest/gtest.h>

#include <list>
#include <mutex>
#include <semaphore>

#include "base/agent_protocol.h"

namespace baton::control {
namespace {

using boost::asio::ip::tcp;

class TurnstileTest : public ::testing::Test {
 protected:
  ~TurnstileTest() override { caught_up_.release(1000); }

  // Each caller says its number.
  tcp::socket& call(char number, const std::string& more = "") {
    tcp::socket& socket = callers_.emplace_back(io_);
    socket.connect({boost::asio::ip::address_v4::loopback(), turnstile_.port()});
    socket.write_some(boost::asio::buffer(number + more));
    return socket;
  }

  void open() {
    turnstile_.open({.admit = [this](Descriptor connection) { note(std::move(connection)); },
                     .catch_up = [this] { caught_up_.acquire(); }});
  }

  void set_shut(bool shut) { turnstile_.set_shut(shut); }
  bool take_held_back() { return turnstile_.take_held_back(); }

  // The number of the next caller to be admitted, or -1 if there is none in that time.
  int next(Duration within = 60s) {
    if (!arrivals_.try_acquire_for(within)) return -1;
    const std::scoped_lock lock{mutex_};
    tcp::socket socket{io_, tcp::v4(), admitted_.front().release()};
    admitted_.pop_front();
    char number = 0;
    socket.read_some(boost::asio::buffer(&number, 1));
    return number;
  }

  void fill_the_server() {
    open();
    for (size_t i = 0; i < Turnstile::kAdmittedAtOnce; ++i) {
      call(0);
      ASSERT_EQ(next(), 0);
    }
  }

  std::counting_semaphore<> caught_up_{0};

 private:
  void note(Descriptor connection) {
    const std::scoped_lock lock{mutex_};
    admitted_.push_back(std::move(connection));
    arrivals_.release();
  }

  boost::asio::io_context io_;
  std::list<tcp::socket> callers_;
  std::mutex mutex_;
  std::list<Descriptor> admitted_;
  std::counting_semaphore<> arrivals_{0};
  Turnstile turnstile_{"127.0.0.1:0"};
};

TEST_F(TurnstileTest, TurnsCallersAwayWhileItIsShut) {
  set_shut(true);
  open();
  char answer = 0;
  boost::system::error_code closed;
  call(1).read_some(boost::asio::buffer(&answer, 1), closed);
  EXPECT_TRUE(closed);
  set_shut(false);
  call(2);
  EXPECT_EQ(next(), 2);
}

TEST_F(TurnstileTest, AdmitsNoMoreUntilTheServerHasCaughtUp) {
  fill_the_server();
  call(1);
  EXPECT_EQ(next(200ms), -1);
  caught_up_.release();
  EXPECT_EQ(next(), 1);
}

TEST_F(TurnstileTest, SpendsNoHandshakeOnACallerWhoHasLeft) {
  fill_the_server();
  call(1).close();
  call(2);
  caught_up_.release();
  EXPECT_EQ(next(), 2);
  EXPECT_EQ(next(200ms), -1);
}

TEST_F(TurnstileTest, OtherCallersTakeTurnsWithACrowdOfAgents) {
  for (int i = 0; i < 40; ++i) i % 10 == 5 ? call(2) : call(1, kAgentProtocol);
  open();
  for (int turn = 0; turn < 4; ++turn) {
    EXPECT_EQ(next(), 2);
    EXPECT_EQ(next(), 1);
  }
  EXPECT_EQ(next(), 1);
}

TEST_F(TurnstileTest, SaysWhenItHasHeldACallerBack) {
  EXPECT_FALSE(take_held_back());
  for (size_t i = 0; i <= Turnstile::kAdmittedAtOnce; ++i) call(0);
  open();
  for (size_t i = 0; i < Turnstile::kAdmittedAtOnce; ++i) ASSERT_EQ(next(), 0);
  ASSERT_EQ(next(300ms), -1);
  caught_up_.release();
  ASSERT_EQ(next(), 0);
  EXPECT_TRUE(take_held_back());
  EXPECT_FALSE(take_held_back());
}

TEST(Turnstile, SaysSoIfThePortIsTaken) {
  const Turnstile first{"127.0.0.1:0"};
  EXPECT_THROW(Turnstile{"127.0.0.1:" + std::to_string(first.port())}, std::runtime_error);
}

}  // namespace
}  // namespace baton::control
