// A pool of clients, and a thread that probes while the cell is silent.
#include "zone/cell_clients.h"

#include "base/log.h"
#include "cli/zone/zone.h"

namespace baton::zone {
namespace {

constexpr Duration kProbeEvery = 250ms;

}  // namespace

CellClients::CellClients(cli::Access access) : access_(std::move(access)) {
  // So that a bad certificate keeps the program from starting.
  idle_.emplace_back(access_, cli::Zone::kUsualPatience);
  prober_ = std::jthread(std::bind_front(&CellClients::probe, this));
}

void CellClients::call(const std::function<void(cli::Client&)>& use) {
  std::unique_lock lock(mutex_);
  if (!why_silent_.empty()) throw cli::Error(cli::Exit::kUnreachable, why_silent_);
  if (idle_.empty()) idle_.emplace_back(access_, cli::Zone::kUsualPatience);
  cli::Client client = std::move(idle_.back());
  idle_.pop_back();
  lock.unlock();
  std::optional<cli::Error> failure;
  try {
    use(client);
  } catch (const cli::Error& error) {
    failure = error;
  }
  lock.lock();
  idle_.push_back(std::move(client));
  if (!failure) return;
  if (failure->exit() == cli::Exit::kUnreachable && std::exchange(why_silent_, failure->what()).empty()) {
    log::warning("a cell does not answer", {{"why", why_silent_}});
    fell_silent_.notify_all();
  }
  throw cli::Error(*failure);
}

void CellClients::probe(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); fell_silent_.wait(lock, stop, [this] { return !why_silent_.empty(); });) {
    if (stop.stop_requested()) return;
    lock.unlock();
    std::string why;
    try {
      cli::Client(access_, 0s).list(v1::ListRacksRequest{}, 1);
    } catch (const cli::Error& error) {
      why = error.what();
      std::this_thread::sleep_for(kProbeEvery);
    }
    lock.lock();
    why_silent_ = why;
  }
}

}  // namespace baton::zone
