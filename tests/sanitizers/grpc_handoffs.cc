// Tells ThreadSanitizer of the orderings that it cannot see inside Debian's gRPC and Abseil: an operation starts before
// it completes, their mutexes are mutexes, and their reference counts are atomic. Suppressing those reports instead
// would also hide races in our callbacks. Each function here stands in front of the library's of the same name.
#include <absl/status/status.h>
#include <absl/synchronization/mutex.h>
#include <dlfcn.h>
#include <grpc/grpc.h>
#include <grpc/support/sync.h>
#include <grpcpp/support/server_callback.h>
#include <sanitizer/tsan_interface.h>

#include <array>
#include <mutex>

namespace {

char any_operation;

template <auto Function, typename Pointer = decltype(Function)>
auto real(const char* name) {
  static const auto function = reinterpret_cast<Pointer>(::dlsym(RTLD_NEXT, name));
  return function;
}

// Passes on one OnCancel, and then releases the count that gRPC is about to lower unseen.
class CancelRelay final : public grpc::internal::ServerReactor {
 public:
  CancelRelay(ServerReactor& reactor, void* count) : reactor_(reactor), count_(count) {}

  bool InternalInlineable() override { return reactor_.InternalInlineable(); }
  void OnDone() override {}
  void OnCancel() override {
    reactor_.OnCancel();
    __tsan_release(count_);
    delete this;
  }

 private:
  ServerReactor& reactor_;
  void* count_;
};

}  // namespace

grpc_call_error grpc_call_start_batch(grpc_call* call, const grpc_op* ops, size_t nops, void* tag, void* reserved) {
  __tsan_release(&any_operation);
  return real<grpc_call_start_batch>(__func__)(call, ops, nops, tag, reserved);
}

// How a grpc::Alarm starts. It is in no public header, and has C++ linkage.
bool grpc_cq_begin_op(grpc_completion_queue* cq, void* tag) {
  __tsan_release(&any_operation);
  return real<grpc_cq_begin_op>("_Z16grpc_cq_begin_opP21grpc_completion_queuePv")(cq, tag);
}

grpc_event grpc_completion_queue_next(grpc_completion_queue* cq, gpr_timespec deadline, void* reserved) {
  __tsan_release(&any_operation);
  const grpc_event event = real<grpc_completion_queue_next>(__func__)(cq, deadline, reserved);
  __tsan_acquire(&any_operation);
  return event;
}

void gpr_mu_lock(gpr_mu* mu) {
  real<gpr_mu_lock>(__func__)(mu);
  __tsan_acquire(mu);
}

void gpr_mu_unlock(gpr_mu* mu) {
  __tsan_release(mu);
  real<gpr_mu_unlock>(__func__)(mu);
}

int gpr_cv_wait(gpr_cv* cv, gpr_mu* mu, gpr_timespec abs_deadline) {
  __tsan_release(mu);
  const int timed_out = real<gpr_cv_wait>(__func__)(cv, mu, abs_deadline);
  __tsan_acquire(mu);
  return timed_out;
}

// Our copies of gRPC's inline functions lower these counts in the sanitizer's sight. The library's copies do not, and
// either may be the last.
namespace grpc::internal {

void ServerCallbackCall::CallOnCancel(ServerReactor* reactor) {
  __tsan_acquire(&on_cancel_conditions_remaining_);
  real<&ServerCallbackCall::CallOnCancel, void (*)(ServerCallbackCall*, ServerReactor*)>(
      "_ZN4grpc8internal18ServerCallbackCall12CallOnCancelEPNS0_13ServerReactorE")(
      this, new CancelRelay{*reactor, &callbacks_outstanding_});
}

void ServerCallbackCall::ScheduleOnDone(bool inline_ondone) {
  __tsan_acquire(&callbacks_outstanding_);
  real<&ServerCallbackCall::ScheduleOnDone, void (*)(ServerCallbackCall*, bool)>(
      "_ZN4grpc8internal18ServerCallbackCall14ScheduleOnDoneEb")(this, inline_ondone);
}

}  // namespace grpc::internal

// A reactor holds one of these while it keeps a Finish that came before its call was bound.
void absl::Mutex::Lock() {
  real<&Mutex::Lock, void (*)(Mutex*)>("_ZN4absl7debian35Mutex4LockEv")(this);
  __tsan_acquire(this);
}

void absl::Mutex::Unlock() {
  __tsan_release(this);
  real<&Mutex::Unlock, void (*)(Mutex*)>("_ZN4absl7debian35Mutex6UnlockEv")(this);
}

// Copies of a Status share its message, and the last frees it. Only a lock can tell which thread is the last. One
// lock for them all would order threads that share nothing, and hide their races.
void absl::Status::UnrefNonInlined(uintptr_t rep) {
  static std::array<std::mutex, 1021> mutexes;
  const std::lock_guard lock(mutexes[rep % mutexes.size()]);
  real<&Status::UnrefNonInlined>("_ZN4absl7debian36Status15UnrefNonInlinedEm")(rep);
}
