// Holds each request back until it is true.
#include "switchover/responder.h"

#include <algorithm>
#include <utility>

namespace baton::switchover {

Responder::Responder(uint64_t attempt, uint32_t devices) : attempt_(attempt), lines_(devices) {}

bool Responder::on_request(const Request& request) {
  if (request.attempt != attempt_ || request.device >= lines_.size()) return false;
  Line& line = lines_[request.device];
  line.waiting.insert(std::ranges::upper_bound(line.waiting, request.number, {}, &Request::number), request);
  if (line.waiting.size() > kMaxWaiting) line.waiting.erase(line.waiting.begin());
  on_loaded(request.device, line.loaded);
  return true;
}

void Responder::on_loaded(uint32_t device, uint64_t offset) {
  Line& line = lines_.at(device);
  line.loaded = std::max(line.loaded, offset);
  const auto is_due = [&](const Request& request) { return request.offset <= line.loaded; };
  std::ranges::copy_if(line.waiting, std::back_inserter(due_), is_due);
  std::erase_if(line.waiting, is_due);
}

std::vector<Request> Responder::take_answers() {
  return std::exchange(due_, {});
}

}  // namespace baton::switchover
