// Messages and descriptors cross a channel whole and in order, and a broken peer ends it.
#include "hypervisor/ipc/channel.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "baton/vm.pb.h"

namespace baton::hypervisor {
namespace {

class Channels : public ::testing::Test {
 protected:
  std::vector<vm::Event> pump() {
    std::vector<vm::Event> events;
    while (sender.flush(), receiver.receive()) {
      for (vm::Event event; receiver.take(event);) events.push_back(event);
    }
    return events;
  }

  std::pair<Descriptor, Descriptor> ends = socket_pair();
  Channel sender{std::move(ends.first)};
  Channel receiver{std::move(ends.second)};
};

TEST_F(Channels, KeepWhatTheSocketHasNoRoomFor) {
  vm::Event event;
  event.set_failed(std::string(100'000, 'x'));
  for (int number = 0; number < 30; ++number) {
    event.set_attempt(number);
    sender.queue(event);
  }
  sender.flush();
  EXPECT_TRUE(sender.backed_up());
  const std::vector<vm::Event> events = pump();
  ASSERT_EQ(events.size(), 30);
  for (size_t number = 0; number < events.size(); ++number) EXPECT_EQ(events[number].attempt(), number);
}

TEST_F(Channels, PassDescriptorsInOrder) {
  for (const int count : {1, 2, 3}) sender.queue(vm::Event{}, Descriptor{::eventfd(count, EFD_CLOEXEC)});
  EXPECT_EQ(pump().size(), 3);
  for (const eventfd_t expected : {1, 2, 3}) {
    eventfd_t count = 0;
    ::eventfd_read(receiver.take_descriptor().get(), &count);
    EXPECT_EQ(count, expected);
  }
  EXPECT_FALSE(receiver.take_descriptor());
}

TEST_F(Channels, CloseOnAnAbsurdLength) {
  ASSERT_EQ(::write(sender.fd(), "\xff\xff\xff\xff", 4), 4);
  EXPECT_TRUE(pump().empty());
  EXPECT_FALSE(receiver.open());
}

}  // namespace
}  // namespace baton::hypervisor
