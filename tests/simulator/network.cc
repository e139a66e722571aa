// Queueing, loss and resending.
#include "tests/simulator/network.h"

namespace baton::simulator {
namespace {

// TCP's shortest wait before it resends. The wait doubles while the way stays cut.
constexpr Duration kResend = 200ms;
constexpr Duration kLongestResend = 1600ms;

}  // namespace

Duration Network::flight(const Node& from, const Node& to) {
  const bool lost = random_.chance(from.loss + to.loss);
  return shape_.delay + random_.up_to(shape_.jitter) + (lost ? kResend : Duration{});
}

void Network::Pipe::send(std::function<void()> deliver) {
  messages_.push_back({++sent_, kNever, std::move(deliver)});
  const Duration queued = network_.wait_behind(from_.sending_until) + network_.wait_behind(to_.receiving_until);
  arrive_at(sent_, network_.queue_.now() + queued + network_.flight(from_, to_));
}

void Network::Pipe::send(Bytes size, std::function<void()> deliver) {
  messages_.push_back({++sent_, kNever, std::move(deliver)});
  const Time first_sent = std::max(network_.queue_.now(), from_.sending_until);
  const Time last_sent = from_.sending_until = first_sent + from_.rate.time_for(size);
  // The receiver's link serves messages in the order that they reach it, which is not known yet.
  network_.queue_.at(first_sent, [this, self = shared_from_this(), number = sent_, size, last_sent] {
    if (!network_.is_cut(from_, to_)) {
      to_.receiving_until = std::max(network_.queue_.now(), to_.receiving_until) + to_.rate.time_for(size);
    }
    arrive_at(number, std::max(last_sent, to_.receiving_until) + network_.flight(from_, to_));
  });
}

void Network::Pipe::lose_tail() {
  messages_.resize(network_.random_.below(messages_.size() + 1));
}

void Network::Pipe::arrive_at(uint64_t number, Time time) {
  const auto message = std::ranges::lower_bound(messages_, number, {}, &Message::number);
  if (message == messages_.end() || message->number != number) return;
  message->arrival = time;
  pump_at(time);
}

void Network::Pipe::pump_at(Time time) {
  to_.executor.at(time, [self = shared_from_this()] { self->pump(); });
}

void Network::Pipe::pump() {
  const Time now = network_.queue_.now();
  if (now < resend_at_ || messages_.empty() || messages_.front().arrival > now) return;
  if (network_.is_cut(from_, to_) || !to_.powered) {
    backoff_ = std::clamp(backoff_ * 2, kResend, kLongestResend);
    return pump_at(resend_at_ = now + backoff_);
  }
  backoff_ = {};
  while (!messages_.empty() && messages_.front().arrival <= now) {
    const auto deliver = std::move(messages_.front().deliver);
    messages_.pop_front();
    deliver();
  }
}

}  // namespace baton::simulator
