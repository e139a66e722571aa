// Queueing, loss and resending.
#include "tests/simulator/world/network.h"

#include <cmath>

namespace baton::simulator {
namespace {

// TCP's shortest wait before it resends. The wait doubles while the way stays cut.
constexpr Duration kResend = 200ms;
constexpr Duration kLongestResend = 1600ms;
// A tenant's flow is made of large segments, so that it costs few events. It backs off as far as Cubic does.
constexpr int kSegmentsInAQueue = 12;
constexpr double kSegmentsMoreEachRoundTrip = 0.1;
constexpr double kKeptAfterALoss = 0.7;

}  // namespace

Duration Network::flight(const Node& from, const Node& to) {
  const bool lost = random_.chance(from.loss + to.loss);
  return shape_.delay + random_.up_to(shape_.jitter) + (lost ? kResend : Duration{});
}

Duration Network::queues_between(const Node& from, const Node& to) const {
  Duration queued = wait_behind(from.sending_until) + wait_behind(to.receiving_until);
  if (from.uplink == to.uplink) return queued;
  // `carry` books the same bytes on both uplinks at once, so their waits overlap.
  if (from.uplink) queued = std::max(queued, wait_behind(from.uplink->sending_until));
  if (to.uplink) queued = std::max(queued, wait_behind(to.uplink->receiving_until));
  return queued;
}

void Network::carry(Node& from, Node& to, Bytes size, std::function<void(Time)> then) {
  const Time first_sent = std::max(queue_.now(), from.sending_until);
  const Time last_sent = from.sending_until = first_sent + from.rate.time_for(size);
  // The links that follow serve messages in the order that they reach them, which is not known yet.
  queue_.at(first_sent, [this, &from, &to, size, last_sent, then = std::move(then)] {
    from.sent += size;
    if (is_cut(from, to)) return then(std::max(last_sent, to.receiving_until));
    Time through = last_sent;
    const auto cross = [&](Rate rate, Time& busy_until) {
      busy_until = std::max(queue_.now(), busy_until) + rate.time_for(size);
      through = std::max(through, busy_until);
    };
    if (from.uplink && from.uplink != to.uplink) cross(from.uplink->rate, from.uplink->sending_until);
    if (to.uplink && from.uplink != to.uplink) cross(to.uplink->rate, to.uplink->receiving_until);
    cross(to.rate, to.receiving_until);
    then(through);
  });
}

const Bytes& Network::add_tenant_flow(Node& from, Node& to) {
  const Rate narrowest = std::min({from.rate, to.rate, from.uplink ? from.uplink->rate : from.rate});
  const Duration most = shape_.tenant_window > Duration::zero() ? shape_.tenant_window : shape_.queue;
  TenantFlow& flow = tenant_flows_.emplace_back(TenantFlow{from, to, narrowest.in(most / kSegmentsInAQueue)});
  send_segments(flow);
  return flow.delivered;
}

void Network::send_segments(TenantFlow& flow) {
  for (; flow.in_flight < std::floor(flow.window); ++flow.in_flight) {
    carry(flow.from, flow.to, flow.segment, [this, &flow, sent_at = queue_.now()](Time through) {
      queue_.at(through + 2 * shape_.delay,
                [this, &flow, sent_at, through] { on_segment_acknowledged(flow, sent_at, through - sent_at); });
    });
  }
}

void Network::on_segment_acknowledged(TenantFlow& flow, Time sent_at, Duration queued) {
  --flow.in_flight;
  flow.delivered += flow.segment;
  if (queued <= shape_.queue) {
    flow.window += kSegmentsMoreEachRoundTrip / flow.window;
    if (shape_.tenant_window > Duration::zero()) flow.window = std::min<double>(flow.window, kSegmentsInAQueue);
  } else if (sent_at > flow.backed_off_at) {
    flow.window = std::max(1.0, flow.window * kKeptAfterALoss);
    flow.backed_off_at = queue_.now();
  }
  send_segments(flow);
}

void Network::Pipe::send(std::function<void()> deliver) {
  messages_.push_back({++sent_, kNever, std::move(deliver)});
  arrive_at(sent_, network_.queue_.now() + network_.queues_between(from_, to_) + network_.flight(from_, to_));
}

void Network::Pipe::send(Bytes size, std::function<void()> deliver) {
  messages_.push_back({++sent_, kNever, std::move(deliver)});
  network_.carry(from_, to_, size, [this, self = shared_from_this(), number = sent_](Time through) {
    arrive_at(number, through + network_.flight(from_, to_));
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
