// Admission to the API, and its one stream.
#include "control/server/api_service.h"

#include "control/calls.h"
#include "control/server/outbox.h"

namespace baton::control {
namespace {

// A watch begins with every match, so this is above the number of migrations that are kept.
constexpr size_t kMostQueued = 300'000;

class WatchStream final : public Outbox<grpc::ServerWriteReactor<v1::Migration>, v1::Migration> {
 public:
  WatchStream(CoreThread& core, Api& api, WatchId id) : Outbox(core, kMostQueued), api_(api), id_(id) {}

 private:
  void on_over() override {
    core_.run([&api = api_, id = id_] { api.unwatch(id); });
  }

  Api& api_;
  const WatchId id_;
};

}  // namespace

absl::StatusOr<Caller> ApiService::admit(const grpc::CallbackServerContext& context, bool reads) const {
  using security::Role;
  const auto identity = reads ? doorkeeper_.admit(context, {Role::kViewer, Role::kOperator})
                              : doorkeeper_.admit(context, {Role::kOperator});
  if (!identity.ok()) return identity.status();
  if (core_.overloaded()) return overloaded("calls waiting");
  return caller_of(*identity);
}

grpc::ServerWriteReactor<v1::Migration>* ApiService::WatchMigrations(grpc::CallbackServerContext* context,
                                                                     const v1::MigrationFilter* filter) {
  const WatchId id{++watches_};
  const auto stream = std::make_shared<WatchStream>(core_, api_, id);
  auto* reactor = stream->release();
  if (const auto caller = admit(*context, true); !caller.ok()) {
    stream->end(to_grpc(caller.status(), *context));
    return reactor;
  }
  core_.run([this, id, stream, filter = *filter] {
    api_.watch_migrations(id, filter, [stream](absl::StatusOr<v1::Migration> migration) {
      migration.ok() ? stream->send(*std::move(migration)) : stream->end(to_grpc(migration.status()));
    });
  });
  return reactor;
}

}  // namespace baton::control
