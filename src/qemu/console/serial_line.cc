// Every buffer has a bound. A reader that falls behind misses output, and a typist that runs ahead must wait.
#include "qemu/console/serial_line.h"

#include <algorithm>

#include "hypervisor/console.h"

namespace baton::qemu {
namespace {

using hypervisor::kMostConsoleBytes;

constexpr size_t kMostReads = 64;
// A request is repeated only for seconds, so the session that typed longest ago can be forgotten.
constexpr int kMostTypists = 32;

}  // namespace

void SerialLine::on_output(std::string_view text) {
  std::string& output = state_.mutable_output()->append(text);
  if (output.size() <= 2 * kKeptOutput) return;
  state_.set_output_offset(output_end() - kKeptOutput);
  output.erase(0, output.size() - kKeptOutput);
}

std::string_view SerialLine::output() const {
  const std::string_view all = state_.output();
  return all.substr(all.size() - std::min(all.size(), kKeptOutput));
}

void SerialLine::on_call(Time now, const vm::ConsoleCall& call, bool takes_input) {
  if (call.request().input().empty()) {
    if (reads_.size() < kMostReads) reads_.try_emplace(call.id(), Read{call, now + hypervisor::kLongestConsoleWait});
    return;
  }
  vm::ConsoleCall& answer = answers_.emplace_back();
  answer.set_id(call.id());
  answer.mutable_response()->set_stream(state_.stream());
  answer.mutable_response()->set_input_taken(take_input(call.request(), takes_input));
}

uint32_t SerialLine::take_input(const v1::UseConsoleRequest& request, bool takes_input) {
  if (request.stream() != state_.stream()) return 0;
  auto& typists = *state_.mutable_typists();
  const auto known = std::ranges::find(typists, request.session(), &vm::ConsoleState::Typist::session);
  const uint64_t start = request.input_offset();
  const size_t size = request.input().size();
  const size_t before = known == typists.end() || known->taken() < start ? 0 : std::min(known->taken() - start, size);
  const size_t room = takes_input ? kMostConsoleBytes - std::min(kMostConsoleBytes, input().size()) : 0;
  const size_t more = std::min(size - before, room);
  if (more == 0) return before;
  input().append(request.input(), before, more);
  if (known != typists.end() || typists.size() == kMostTypists)
    typists.erase(known == typists.end() ? typists.begin() : known);
  vm::ConsoleState::Typist& typist = *typists.Add();
  typist.set_session(request.session());
  typist.set_taken(start + before + more);
  return before + more;
}

bool SerialLine::has_news_for(const v1::UseConsoleRequest& request) const {
  return request.stream() != state_.stream() || request.output_offset() < output_end();
}

v1::UseConsoleResponse SerialLine::read(const v1::UseConsoleRequest& request) const {
  const uint64_t oldest = output_end() - output().size();
  const uint64_t from = request.stream() == state_.stream() ? std::max(request.output_offset(), oldest) : oldest;
  v1::UseConsoleResponse response;
  response.set_stream(state_.stream());
  response.set_output_offset(from);
  if (from < output_end()) response.set_output(std::string(output().substr(from - oldest, kMostConsoleBytes)));
  return response;
}

std::vector<vm::ConsoleCall> SerialLine::take_answers(Time now) {
  std::erase_if(reads_, [&](const auto& entry) {
    const auto& [call, answer_by] = entry.second;
    if (now < answer_by && !has_news_for(call.request())) return false;
    vm::ConsoleCall& answer = answers_.emplace_back();
    answer.set_id(call.id());
    *answer.mutable_response() = read(call.request());
    return true;
  });
  return std::exchange(answers_, {});
}

Time SerialLine::next_wake() const {
  Time next = kNever;
  for (const auto& [id, waiting] : reads_) next = std::min(next, waiting.answer_by);
  return next;
}

vm::ConsoleState SerialLine::save() const {
  vm::ConsoleState saved;
  saved.set_stream(state_.stream());
  saved.set_output_offset(output_end() - output().size());
  saved.set_output(std::string(output()));
  saved.set_input(input());
  *saved.mutable_typists() = state_.typists();
  return saved;
}

}  // namespace baton::qemu
