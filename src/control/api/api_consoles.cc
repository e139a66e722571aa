// OpenConsole and UseConsole. A session is the receipt of the call that opened it, so every controller knows it, and
// none can be used that the audit trail lacks.
#include "control/api/selection.h"
#include "control/parts.h"
#include "control/requests/etags.h"

namespace baton::control {
namespace {

constexpr char kOpenConsole[] = "OpenConsole";

absl::StatusOr<Calls::Write> plan_opening(const Context& context, const v1::ChangeRequest& request) {
  const Vm* vm = context.fleet.vm(request.name());
  if (!vm) return no_such_vm(request.name(), context);
  if (absl::Status status = check_has_console(*vm); !status.ok()) return status;
  if (!is_of_same_vm(request.etag(), *vm, context)) return has_changed("VM", vm->name);
  return Calls::Write{.names = {vm->name}, .vm_ids = {vm->record.id()}};
}

// A guest's process remembers how much each session has typed. A caller's key is free again once its receipt has
// expired or been lost, so the key alone would give a new session an old one's count.
std::string session_of(const std::string& key, const cluster::Receipt& receipt) {
  return fmt::format("{}@{}", key, receipt.entry().at());
}

// A key that a controller has drawn is a session by itself, as is any that an earlier version has answered with.
const Receipt* receipt_of(const std::string& session, const Fleet& fleet) {
  const std::string key = session.substr(0, session.rfind('@'));
  const Receipt* receipt = find(fleet.receipts(), key);
  return receipt && session_of(key, receipt->record) == session ? receipt : find(fleet.receipts(), session);
}

absl::StatusOr<const Vm*> vm_of_session(const std::string& session, const Caller& caller, const Fleet& fleet) {
  const Receipt* receipt = receipt_of(session, fleet);
  if (!receipt || receipt->record.entry().call() != kOpenConsole || receipt->record.refusal_code() != 0 ||
      receipt->record.entry().caller() != caller.value) {
    return refused("you have no such session, or it has expired or was lost in a restore; open the console again");
  }
  if (const Vm* vm = vm_of(receipt->record, 0, fleet)) return vm;
  return absl::NotFoundError(fmt::format("VM {} has been deleted", receipt->record.names(0)));
}

}  // namespace

void Api::open_console(const Caller& caller, v1::ChangeRequest request, Reply<v1::ConsoleSession> reply) {
  const bool draws_key = request.idempotency_key().empty();
  if (draws_key) request.set_idempotency_key(fmt::format("{:016x}", parts_.context.new_id()));
  parts_.calls.change(
      {caller, kOpenConsole, request}, std::move(reply),
      [this, request] { return plan_opening(parts_.context, request); },
      [draws_key, key = request.idempotency_key()](const auto&, const cluster::Receipt& receipt) {
        v1::ConsoleSession session;
        session.set_id(draws_key ? key : session_of(key, receipt));
        return session;
      });
}

// An open session needs no read of the store. NOT_FOUND says that its VM has been deleted, and nothing else.
void Api::use_console(const Caller& caller, v1::UseConsoleRequest request, Reply<v1::UseConsoleResponse> reply) {
  if (request.session().empty()) return reply(absl::InvalidArgumentError("give the session that OpenConsole returned"));
  // The caller's certificate may be revoked while a read waits.
  const auto check_again = parts_.calls.queue().running_for().check_again;
  reply = [check_again, reply = std::move(reply)](absl::StatusOr<v1::UseConsoleResponse> answer) {
    const absl::Status status = check_again();
    status.ok() ? reply(std::move(answer)) : reply(status);
  };
  const auto use = [this, caller, request, reply](const absl::Status& status) {
    if (!status.ok()) return reply(status);
    const absl::StatusOr<const Vm*> vm = vm_of_session(request.session(), caller, parts_.context.fleet);
    vm.ok() ? parts_.consoles.ask(**vm, request, reply) : reply(vm.status());
  };
  const absl::StatusOr<const Vm*> vm = vm_of_session(request.session(), caller, parts_.context.fleet);
  vm.ok() && check_has_console(**vm).ok() ? use(check_again()) : parts_.calls.when_fresh(use);
}

}  // namespace baton::control
