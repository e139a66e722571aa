// Launching a VM's process while the agent's thread is busy with other descriptors.
#include <sys/eventfd.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>

#include "tests/simulated_vm/two_hosts.h"

namespace baton::sim::testing {
namespace {

using Watch = boost::asio::posix::stream_descriptor;

// Closes a descriptor in every turn of the loop, after its readiness has been collected and before that is delivered.
// Asio then gives the event to whichever descriptor is registered next.
void churn(boost::asio::io_context& io, const std::weak_ptr<void>& while_alive) {
  if (while_alive.expired()) return;
  auto ready = std::make_shared<Watch>(io, ::eventfd(1, EFD_CLOEXEC));
  ready->async_wait(Watch::wait_read, [](const boost::system::error_code&) {});
  boost::asio::post(io, [&io, while_alive, ready] {
    churn(io, while_alive);
    ready->close();
  });
}

using Launch = TwoHosts;

TEST_F(Launch, OfABackendThatTheHostLacksFailsAndLeavesTheNameFree) {
  source.launch("other");
  EXPECT_THAT(source.await(vm::Event::kFailed).failed(), ::testing::HasSubstr("no backend other"));
  source.await_exit();
  EXPECT_EQ(source.start(spec).from(), "boot");
}

TEST_F(Launch, DoesNotTakeAnEventOfAClosedDescriptorForTheProcessExiting) {
  const auto alive = std::make_shared<bool>();
  churn(world.io, alive);
  for (int life = 0; life < 10; ++life) {
    source.start(spec, /*first_boot=*/life == 0);
    ASSERT_EQ(source.ask_guest("write 1 11"), "ok");
    source.crash();
  }
}

}  // namespace
}  // namespace baton::sim::testing
