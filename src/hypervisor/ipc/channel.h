// Messages over a Unix stream socket, each behind its length. It never blocks.
#pragma once

#include <google/protobuf/message_lite.h>

#include <deque>
#include <string>
#include <utility>

#include "base/descriptor.h"

namespace baton::hypervisor {

// Two connected sockets. Throws std::system_error.
std::pair<Descriptor, Descriptor> socket_pair();

class Channel {
 public:
  explicit Channel(Descriptor socket) : socket_(std::move(socket)) {}

  int fd() const { return socket_.get(); }
  // False once the other end has gone or has broken the framing. What came before that can still be taken.
  bool open() const { return open_; }
  // Whether flush() must be called again when the socket has room.
  bool backed_up() const { return !outgoing_.empty(); }

  // Any descriptor arrives no later than its message.
  void queue(const google::protobuf::MessageLite& message, Descriptor attached = {});
  // One more, for the next message that is queued. That must have as many bytes as descriptors.
  void attach(Descriptor descriptor);
  void flush();

  // Reads once. Returns whether anything came.
  bool receive();
  bool take(google::protobuf::MessageLite& message);
  Descriptor take_descriptor();

 private:
  void break_off();

  Descriptor socket_;
  bool open_ = true;
  std::string outgoing_;
  std::deque<Descriptor> outgoing_descriptors_;
  std::string incoming_;
  size_t taken_ = 0;
  std::deque<Descriptor> incoming_descriptors_;
};

}  // namespace baton::hypervisor
