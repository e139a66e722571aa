// Builds endings, and converts them to and from frames.
#include "migration/ending.h"

namespace baton::migration {

cluster::Ending failed_ending(v1::Reason reason, Retry retry, std::string detail, std::string advice) {
  cluster::Ending ending;
  ending.set_retry(retry == Retry::kMayHelp);
  ending.mutable_failure()->set_reason(reason);
  ending.mutable_failure()->set_detail(std::move(detail));
  ending.mutable_failure()->set_advice(std::move(advice));
  return ending;
}

cluster::Ending blaming(cluster::Ending ending, const std::vector<uint32_t>& devices) {
  ending.mutable_failure()->mutable_devices()->Assign(devices.begin(), devices.end());
  return ending;
}

peer::Abort abort_of(const cluster::Ending& ending) {
  peer::Abort abort;
  *abort.mutable_failure() = ending.failure();
  abort.set_retry(ending.retry());
  abort.set_blameless(ending.blameless());
  if (ending.has_settings()) *abort.mutable_settings() = ending.settings();
  return abort;
}

cluster::Ending ending_of(const peer::Abort& abort) {
  cluster::Ending ending;
  *ending.mutable_failure() = abort.failure();
  ending.set_retry(abort.retry());
  ending.set_blameless(abort.blameless());
  if (abort.has_settings()) *ending.mutable_settings() = abort.settings();
  return ending;
}

cluster::Ending destination_cordoned(const std::string& host) {
  cluster::Ending ending = failed_ending(v1::REASON_NO_CAPACITY, Retry::kMayHelp, "host " + host + " was cordoned");
  ending.set_blameless(true);
  return ending;
}

}  // namespace baton::migration
