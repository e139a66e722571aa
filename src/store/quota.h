// Recognises an etcd whose database has reached its quota.
#pragma once

#include <grpcpp/support/status.h>

#include <algorithm>

#include "etcd/etcdserver/etcdserverpb/rpc.pb.h"

namespace baton::store {

// While this alarm is raised, clients hold their puts back.
inline bool has_quota_alarm(const etcdserverpb::StatusResponse& status) {
  return std::ranges::any_of(status.errors(),
                             [](const std::string& error) { return error.find("NOSPACE") != std::string::npos; });
}

inline bool is_refusal_for_space(const grpc::Status& status) {
  return status.error_message().ends_with("database space exceeded");
}

}  // namespace baton::store
