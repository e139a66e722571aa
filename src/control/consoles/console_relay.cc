// A call that is over a host's rate is dropped like one that is lost. So no number of sessions can fill the stream
// that carries the host's writes.
#include "control/consoles/console_relay.h"

#include "control/condition/condition.h"
#include "control/requests/calls.h"
#include "hypervisor/backends.h"
#include "hypervisor/console.h"

namespace baton::control {
namespace {

constexpr Duration kRepeatEvery = 250ms;
// Within the 2 s of the command line's first try, so that it hears why.
constexpr Duration kGiveUpAfter = 2 * hypervisor::kLongestConsoleWait;
constexpr size_t kMostCalls = 1024;
// With the largest answers, these come to a quarter of what a host may send, and to 8 MiB/s for a controller.
constexpr Duration kEachCallOfAHost = 4ms;
constexpr Duration kEachCallOfAll = 500us;

}  // namespace

absl::Status check_has_console(const Vm& vm) {
  if (!hypervisor::is_real_guest(vm.record.spec())) return refused("{} is simulated, and has no console", vm.name);
  if (vm.record.deleting() || has_no_process(vm.record))
    return refused("{0} is not running; `baton vm show {0}` says why", vm.name);
  return absl::OkStatus();
}

ConsoleRelay::ConsoleRelay(Context& context, Sessions& sessions, Gossiper& gossiper)
    : context_(context), sessions_(sessions), gossiper_(gossiper), alarm_(context.timers, [this] { repeat(); }) {
  context.fleet.add_listener(*this);
}

void ConsoleRelay::ask(const Vm& vm, v1::UseConsoleRequest request, Reply<v1::UseConsoleResponse> reply) {
  if (absl::Status status = check_has_console(vm); !status.ok()) return reply(status);
  if (calls_.size() >= kMostCalls) return reply(overloaded("consoles in use"));
  cluster::ConsoleCall message;
  message.set_id(context_.new_id());
  message.set_host(vm.record.owner());
  message.set_vm(vm.name);
  message.set_vm_id(vm.record.id());
  *message.mutable_request() = std::move(request);
  calls_[message.id()] = {message, std::move(reply), context_.now() + kGiveUpAfter};
  alarm_.ring_within(kRepeatEvery);
  send(message, /*urgent=*/true);
}

void ConsoleRelay::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  if (calls_.empty() || (vm && vm->record.owner() == before.owner() && vm->record.power() == before.power())) return;
  const auto is_for_it = [&](const auto& entry) { return entry.second.message.vm() == before.name(); };
  if (std::ranges::any_of(calls_, is_for_it)) alarm_.ring_soon();
}

void ConsoleRelay::repeat() {
  const Time now = context_.now();
  std::erase_if(relayed_, [now](const auto& entry) { return entry.second < now; });
  std::erase_if(paid_until_, [now](const auto& entry) { return entry.second < now; });
  for (auto next = calls_.begin(); next != calls_.end();) {
    auto& [id, call] = *next++;
    const Vm* vm = context_.fleet.vm(call.message.vm());
    const bool is_gone = !vm || vm->record.id() != call.message.vm_id();
    absl::Status status = is_gone ? not_found("VM", call.message.vm()) : check_has_console(*vm);
    if (status.ok() && now >= call.give_up)
      status = ask_again(fmt::format("host {} has not answered for the console of {}", vm->record.owner(), vm->name));
    if (!status.ok()) {
      calls_.extract(id).mapped().reply(status);
      continue;
    }
    const bool has_moved = call.message.host() != vm->record.owner();
    call.message.set_host(vm->record.owner());
    send(call.message, has_moved);
  }
  if (!calls_.empty() || !relayed_.empty() || !paid_until_.empty()) alarm_.ring_within(kRepeatEvery);
}

// It may end the call.
void ConsoleRelay::send(const cluster::ConsoleCall& call, bool urgent) {
  if (sessions_.attached(call.host())) return pass_to_host(call);
  cluster::Gossip gossip;
  *gossip.add_console_calls() = call;
  gossiper_.pass_on_for_console(gossip, urgent);
}

bool ConsoleRelay::is_within_rates(const std::string& host) {
  const Time now = context_.now();
  Time& paid_until = paid_until_[host];
  if (std::max(paid_until, all_paid_until_) > now + kRepeatEvery) return false;
  paid_until = std::max(paid_until, now) + kEachCallOfAHost;
  all_paid_until_ = std::max(all_paid_until_, now) + kEachCallOfAll;
  return true;
}

void ConsoleRelay::pass_to_host(const cluster::ConsoleCall& call) {
  alarm_.ring_within(kRepeatEvery);
  if (!is_within_rates(call.host())) return;
  if (!calls_.contains(call.id())) relayed_[call.id()] = context_.now() + kGiveUpAfter;
  if (sessions_.call_console(call)) return;
  cluster::ConsoleCall answer;
  answer.set_id(call.id());
  answer.set_refusal("its host's agent is of 0.3.0. Upgrade that, or use --run-dir on that host");
  on_answer(context_.fleet.hosts().at(call.host()), std::move(answer));
}

void ConsoleRelay::on_answer(const Host& host, cluster::ConsoleCall answer) {
  answer.set_host(host.name);
  if (relayed_.erase(answer.id()) == 0) return take(answer);
  cluster::Gossip gossip;
  *gossip.add_console_answers() = std::move(answer);
  gossiper_.pass_on_for_console(gossip, /*urgent=*/true);
}

void ConsoleRelay::on_gossip(const cluster::Gossip& gossip) {
  for (const cluster::ConsoleCall& answer : gossip.console_answers()) take(answer);
  for (const cluster::ConsoleCall& call : gossip.console_calls()) {
    if (sessions_.attached(call.host())) pass_to_host(call);
  }
}

// Only the host that was asked last is believed.
void ConsoleRelay::take(const cluster::ConsoleCall& answer) {
  const auto found = calls_.find(answer.id());
  if (found == calls_.end() || found->second.message.host() != answer.host()) return;
  const Call call = std::move(calls_.extract(found).mapped());
  if (answer.has_response()) return call.reply(answer.response());
  call.reply(refused("the console of {} cannot be reached: {}", call.message.vm(), answer.refusal()));
}

}  // namespace baton::control
