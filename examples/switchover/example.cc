// One device regrows while its answer is on the way. A hypervisor would carry the requests over its own stream.
#include <switchover/ledger.h>
#include <switchover/responder.h>

#include <iostream>

int main() {
  using namespace baton::switchover;
  Ledger source(/*attempt=*/1, /*devices=*/1);
  Responder destination(/*attempt=*/1, /*devices=*/1);

  const auto send_and_load = [&](uint64_t offset) {
    if (!destination.on_request(source.on_initial_read(0, offset).value())) std::abort();
    destination.on_loaded(0, offset);
    return destination.take_answers().at(0);
  };
  const auto deliver = [&](const char* name, const Request& answer) {
    const bool accepted = source.on_answer(answer) == Verdict::kAccepted;
    std::cout << name << " answer: " << (accepted ? "accepted" : "ignored") << ", gate "
              << (source.all_answered() ? "open" : "closed") << '\n';
  };

  const Request first = send_and_load(4096);
  source.on_regrowth(0);
  deliver("first", first);
  deliver("second", send_and_load(8192));
}
