// The words are the rollout, the host, the lease, the certificate's directory, and then each controller.
#include "cli/end_of_work.h"

#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "cli/error.h"
#include "cli/tethers.h"

namespace baton::cli {
namespace {

// The outage that ended the lease may last for a while.
constexpr Duration kPatience = 1h;

}  // namespace

bool commands_may_be_unkillable() {
  if (!Tethers::are_possible()) return true;
  if (::prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 1) return false;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  return ::syscall(SYS_capget, &header, capabilities.data()) != 0 ||
         (capabilities[0].effective & CAP_TO_MASK(CAP_KILL)) == 0;
}

std::vector<std::string> end_of_work_words(const Access& access, const v1::RenewRolloutLeaseRequest& lease) {
  std::vector<std::string> words{lease.rollout(), lease.host(), lease.lease(), access.certs};
  words.insert(words.end(), access.controllers.begin(), access.controllers.end());
  return words;
}

void say_that_work_has_ended(const std::vector<std::string>& words) try {
  v1::RenewRolloutLeaseRequest request;
  request.set_rollout(words.at(0));
  request.set_host(words.at(1));
  request.set_lease(words.at(2));
  request.set_work(v1::WORK_HAS_ENDED);
  const std::string& certs = words.at(3);
  Client({{words.begin() + 4, words.end()}, certs}, kPatience).call(&Client::Stub::RenewRolloutLease, request);
} catch (const Error&) {
  // As a rule, the worker has reported the host first.
  return;
}

}  // namespace baton::cli
