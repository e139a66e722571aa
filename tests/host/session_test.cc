// When a host gives up on its controller.
#include "host/session.h"

#include <gtest/gtest.h>

namespace baton::host {
namespace {

struct Calls final : Controllers, Controllers::Listener {
  void connect(const std::string& address, Controllers::Listener& /*listener*/) override { made.push_back(address); }
  void disconnect() override {}
  void send(cluster::HostMessage /*message*/) override {}
  void on_controller_message(const cluster::ControllerMessage& /*message*/) override {}
  void on_controller_lost(const std::string& /*why*/) override {}

  std::vector<std::string> made;
};

TEST(Session, CallsTheFallbackAsSoonAsTheSilenceThatItWasToldOfHasPassed) {
  const Options options{.controllers = {"first"}};
  Calls calls;
  Session session{options, calls, calls};
  const Time start{1h};
  session.advance(start);
  cluster::ControllerMessage message;
  message.mutable_welcome()->set_run(1);
  session.on_message(start, message);
  cluster::ControllerHeartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_heartbeat_ms(4000);
  heartbeat.set_silence_ms(6000);
  heartbeat.set_spread_ms(4000);
  heartbeat.set_fallback("second");
  session.on_message(start, message);

  session.advance(start + 5900ms);
  EXPECT_TRUE(session.attached());
  session.advance(start + 6s);
  session.advance(start + 6300ms);
  EXPECT_EQ(calls.made.back(), "second");
}

}  // namespace
}  // namespace baton::host
