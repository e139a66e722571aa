// gRPC's health checks and reflection, and the refusal of every call that no other service takes. gRPC's own versions
// would serve any certificate, revoked or not, and without limit.
#pragma once

#include <grpcpp/generic/async_generic_service.h>

#include <mutex>
#include <vector>

#include "control/server/access/doorkeeper.h"
#include "control/server/core_thread.h"

namespace baton::control {

class StandardServices final : public grpc::CallbackGenericService {
 public:
  StandardServices(CoreThread& core, Doorkeeper& doorkeeper) : core_(core), doorkeeper_(doorkeeper) {}

  // Health checks say so from now on.
  void set_serving(bool serving);

 private:
  class Stream;

  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext* context) override;
  void report_health(const std::shared_ptr<Stream>& stream, bool watches);

  CoreThread& core_;
  Doorkeeper& doorkeeper_;
  std::mutex mutex_;
  bool serving_ = false;
  std::vector<std::weak_ptr<Stream>> watchers_;
};

}  // namespace baton::control
