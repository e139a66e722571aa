// The API of zone_service.proto.
#pragma once

#include "baton/v1/zone_service.grpc.pb.h"
#include "cli/zone/description.h"
#include "security/trust.h"
#include "zone/cell_clients.h"

namespace baton::zone {

class ListService final : public v1::Zone::Service {
 public:
  // With no `trust` there is no TLS, and anyone may call.
  ListService(const cli::Cells& cells, const security::Trust* trust);

  grpc::Status List(grpc::ServerContext* context, const v1::ZoneListRequest* request,
                    v1::ZoneListResponse* response) override;

 private:
  grpc::Status admit(const grpc::ServerContext& context) const;
  v1::ZoneCursor cursor_of(const v1::ZoneListRequest& request) const;
  v1::ZoneListResponse list(const v1::ZoneListRequest& request);

  const security::Trust* const trust_;
  std::map<std::string, CellClients> cells_;
};

}  // namespace baton::zone
