// The host's end of its stream to a controller.
#include "tests/simulator/world/controller_stream.h"

namespace baton::simulator {

void ControllerStream::connect(const std::string& address, Listener& listener) {
  disconnect();
  Listing<ControllerRun>& listing = directory_.at(address);
  stream_ = std::make_shared<Stream>(Stream{.host = node_, .listener = &listener});
  pipe_ = network_.pipe(node_, *listing.node);
  far_ = listing.node;
  pipe_->send([&listing, stream = stream_] {
    stream->controller = listing.server;
    if (const auto controller = listing.server.lock()) stream->session = controller->accept(stream);
  });
}

void ControllerStream::disconnect() {
  if (!stream_) return;
  stream_->listener = nullptr;
  pipe_->lose_tail();
  if (node_.powered) {
    pipe_->send([stream = stream_] {
      if (const auto controller = stream->controller.lock()) controller->on_closed(stream->session);
    });
  }
  stream_.reset();
}

void ControllerStream::send(cluster::HostMessage message) {
  if (!stream_) return;
  pipe_->send([&network = network_, &far = *far_, stream = stream_, message = std::move(message)] {
    if (const auto controller = stream->controller.lock()) return controller->on_message(stream->session, message);
    network.pipe(far, stream->host)->send([stream] { stream->lose("connection refused or reset"); });
  });
}

void ControllerStream::reset() {
  node_.executor.at(node_.executor.now(), [this, stream = stream_] {
    // A stream that still has its listener is this port's, so the port is still there.
    if (!stream || !stream->listener) return;
    Listener& listener = *stream->listener;
    disconnect();
    listener.on_controller_lost("connection reset");
  });
}

}  // namespace baton::simulator
