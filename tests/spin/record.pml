/* The store: one VM's record with every version that it ever had, and the changes of src/migration/ownership/record.cc. */

#define NO_ATTEMPT 0
#define OPEN 1
#define ARMED 2
#define ASKED 3

/* There are two hosts, so an attempt's destination is the one that is not the owner. */
typedef Record {
  unsigned owner : 1;
  unsigned epoch : 4;
  unsigned epoch_run : 3;
  unsigned last_attempt : 2;
  unsigned state : 2;
  unsigned source_run : 3;
  unsigned destination_run : 3
}

/* An attempt makes at most four versions, and a fault two: a reassignment and a recovery. */
Record version[1 + 4 * ATTEMPTS + 2 * FAULTS];
byte revision;
#define record version[revision]

/* What a host's latest run has asked of the store. A write may land at any later time, and more than once,
   whether or not its sender lives. One that names an ended attempt does nothing, so it is not kept. */
typedef Writes {
  bit arm, close, ask, claim, refuse;
  unsigned recover : 4 /* The epoch to raise, or 0. */
}
Writes writes[2];

/* Every write checks that it comes from the host's latest run, and that the run is not fenced. */
byte latest_run[2] = 1;
bool fenced[2];

inline forget_attempt_writes(h) {
  writes[h].arm = 0; writes[h].close = 0; writes[h].ask = 0; writes[h].claim = 0; writes[h].refuse = 0
}

inline register_run(h) {
  latest_run[h]++;
  fenced[h] = false;
  forget_attempt_writes(h);
  writes[h].recover = 0
}

inline next_version() {
  version[revision + 1].owner = record.owner;
  version[revision + 1].epoch = record.epoch;
  version[revision + 1].epoch_run = record.epoch_run;
  version[revision + 1].last_attempt = record.last_attempt;
  version[revision + 1].state = record.state;
  version[revision + 1].source_run = record.source_run;
  version[revision + 1].destination_run = record.destination_run;
  revision++
}

inline advance(to) { next_version(); record.state = to }

inline end_attempt() {
  advance(NO_ATTEMPT);
  record.source_run = 0;
  record.destination_run = 0;
  forget_attempt_writes(0);
  forget_attempt_writes(1)
}

/* An attempt that was never armed has no grant to ask about. */
inline ask_destination() {
  if
  :: record.state == OPEN -> end_attempt()
  :: else -> advance(ASKED)
  fi
}

inline raise_epoch(h, by_run) { record.owner = h; record.epoch++; record.epoch_run = by_run }

#define is_owner (!fenced[h] && record.owner == h)
#define is_destination (!fenced[h] && record.owner != h && record.state != NO_ATTEMPT)
#define undecided (record.state == OPEN || record.state == ARMED)

#ifdef TRUST_THE_OWNER
#define may_recover true
#else
#define may_recover (record.state == NO_ATTEMPT)
#endif

/* apply_change(), for the writes of host h. */
proctype Store(bit h) {
end:
  do
  :: d_step { writes[h].arm && is_owner && record.state == OPEN && record.source_run == latest_run[h] ->
              advance(ARMED) }
  :: d_step { writes[h].ask && is_owner && undecided -> ask_destination() }
  :: d_step { writes[h].close && is_owner && undecided -> end_attempt() }
  :: d_step { writes[h].refuse && is_destination -> end_attempt() }
  :: d_step { writes[h].claim && is_destination && record.state != OPEN ->
              end_attempt(); raise_epoch(h, latest_run[h]) }
  :: d_step { writes[h].recover == record.epoch && is_owner && may_recover ->
              next_version(); raise_epoch(h, latest_run[h]) }
  od
}

#ifdef CONTROLLER_CLOSES
#define may_withdraw (record.state != NO_ATTEMPT)
#else
#define may_withdraw (record.state == OPEN)
#endif

/* open_attempt(), withdraw_attempt(), apply_fence() and reassign(). Each is one transaction, so this stands for
   any number of controllers, paused or not. */
proctype Controller() {
end:
  do
  :: d_step { !calm && record.state == NO_ATTEMPT && record.last_attempt < ATTEMPTS ->
              advance(OPEN);
              record.last_attempt++;
              record.source_run = latest_run[record.owner];
              record.destination_run = latest_run[1 - record.owner] }
  :: d_step { !calm && may_withdraw -> end_attempt() }
  :: d_step { fenced[1 - record.owner] && record.state != NO_ATTEMPT -> end_attempt() }
  :: d_step { fenced[record.owner] && undecided -> ask_destination() }
  :: d_step { fenced[record.owner] && !fenced[1 - record.owner] && record.state == NO_ATTEMPT ->
              next_version(); raise_epoch(1 - record.owner, 0) }
  od
}
