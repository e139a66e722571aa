// Where things are in the store.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <string>

#include "baton/record.pb.h"
#include "store/store.h"

namespace baton::control::keys {

// Every controller mirrors these. A key is one of the prefixes and a name.
inline const std::string kMirrored = "state/";
inline const std::string kHost = kMirrored + "host/";            // HostRecord
inline const std::string kVm = kMirrored + "vm/";                // VmRecord
inline const std::string kMigration = kMirrored + "migration/";  // MigrationRecord
inline const std::string kDrain = kMirrored + "drain/";          // DrainRecord
inline const std::string kCordon = kMirrored + "cordon/";        // CordonRecord
inline const std::string kReceipt = kMirrored + "receipt/";      // Receipt, by idempotency key
inline const std::string kMember = kMirrored + "member/";        // MemberRecord
// RolloutRecord by name, and RolloutStepRecord by ROLLOUT/HOST.
inline const std::string kRollout = kMirrored + "rollout/";
inline const std::string kRolloutStep = kMirrored + "rollout-step/";
// v1.Revocation, by its name.
inline const std::string kRevocation = kMirrored + "revocation/";
// By a revocation's line in control/revocations/revocation_list.h: an operator has lifted it, so no host's list brings
// it back.
inline const std::string kLifted = kMirrored + "lifted/";
// v1::Bandwidth: what operators have set for a host's link, and for a rack's uplink.
inline const std::string kLink = kMirrored + "link/";
inline const std::string kUplink = kMirrored + "uplink/";
inline const std::string kUnrecorded = kMirrored + "unrecorded/";  // UnrecordedCopies, by host
inline const std::string kStorageMark = kMirrored + "mark/";       // in decimal, by the storage's id
inline const std::string kCluster = kMirrored + "cluster";         // ClusterRecord
inline const std::string kQuorum = kMirrored + "quorum";           // QuorumRecord
// See proto/baton/fencing.proto.
inline const std::string kPower = kMirrored + "power/";                // PowerRecord, by host
inline const std::string kFencing = kMirrored + "fencing";             // FencingRecord
inline const std::string kEvent = kMirrored + "event/";                // EventRecord
inline const std::string kEventHorizon = kMirrored + "event-horizon";  // EventHorizon
// By host: the controller that last booked a slot there, unless a cordon has come since. See booking.h.
inline const std::string kBooking = kMirrored + "booking/";
// The same for the fleet's spare room, while a reserve is kept. See rollout/spare_room.h.
inline const std::string kReserveBooking = kMirrored + "reserve-booking";
// The name of the controller that plans. Its revision is that planner's term.
inline const std::string kPlanner = kMirrored + "planner";
inline const std::string kClock = kMirrored + "clock";        // ClockReading
inline const std::string kProgress = kMirrored + "progress";  // ProgressBoard
// Written by each cordon of racks, of labels or of many hosts. See placement/booking.h.
inline const std::string kNewestCordon = kMirrored + "newest-cordon";
// By a small hash of a topic. Only the revision matters: that of the last call to decide any of it. See
// Calls::Subjects.
inline const std::string kTopic = kMirrored + "topic/";

// These are small, and are compared by value, so that a host's write needs no read first.
inline const std::string kRun = "run/";           // by host: its latest run, or kFenced
inline const std::string kEpoch = "epoch/";       // by VM: epoch_value()
inline const std::string kLength = "length/";     // by journal: the inputs in it; absent for none
inline const std::string kTimeline = "timeline";  // the id of the cluster's newest timeline
inline const std::string kJournal = "journal/";   // by journal, and the input at which it ends: journal::Entry
inline const std::string kFenced = "fenced";

// Holds a random number while a backup is being restored. Each write of the restore is conditional on it.
inline const std::string kRestoring = "restoring";
// Every key that a backup restores begins with one of these.
inline const std::vector<std::string> kDataPrefixes{kMirrored, kRun, kEpoch, kLength, kJournal};

// The other keys are about the store that a backup came from, and the programs that were running then.
inline bool is_restored(const std::string& key) {
  if (key == kCluster || key.starts_with(kMember) || key.starts_with(kUnrecorded)) return false;
  return std::ranges::any_of(kDataPrefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
}

// All the keys that begin with a prefix, which ends with '/'.
inline store::Range under(const std::string& prefix) {
  store::Range range{prefix, prefix};
  ++range.end.back();
  return range;
}

// The name of the VM's present journal. Those that were set aside differ in their number.
inline std::string journal_name(const cluster::VmRecord& record) {
  return fmt::format("{}/{}", record.name(), record.journal());
}

// Who may append to which journal.
inline std::string epoch_value(uint64_t generation, const std::string& journal, const std::string& owner,
                               uint64_t epoch) {
  return fmt::format("{:x}:{}:{}:{}", generation, journal, owner, epoch);
}

}  // namespace baton::control::keys
