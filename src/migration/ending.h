// Why an attempt failed: as the record keeps it, and as one host tells the other.
#pragma once

#include <string>
#include <vector>

#include "baton/peer.pb.h"
#include "baton/record.pb.h"

namespace baton::migration {

// Whether another attempt might end differently.
enum class Retry { kUseless, kMayHelp };

cluster::Ending failed_ending(v1::Reason reason, Retry retry, std::string detail, std::string advice = {});
cluster::Ending blaming(cluster::Ending ending, const std::vector<uint32_t>& devices);

peer::Abort abort_of(const cluster::Ending& ending);
cluster::Ending ending_of(const peer::Abort& abort);

cluster::Ending destination_cordoned(const std::string& host);

}  // namespace baton::migration
