/* For generations.pml: what is on the store's disk, and on the spare one that may be swapped in for it. */

/* Sets of hosts, generations and writes are bit masks. */
#define one(n) (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define count(hosts) (has(hosts, 0) + has(hosts, 1) + has(hosts, 2))
#define is_majority(some, all) (2 * count((some) & (all)) > count(all))
#define is_half(some, all) ((all) != 0 && 2 * count((some) & (all)) >= count(all))

#define when(condition, steps) if :: condition -> steps :: else fi
/* Spin does not let a d_step end with a loop. */
#define each_host(steps) for (i : 0 .. 2) { steps }; skip

/* Scratch space within one step. */
hidden byte i, j;

/* The verifier names the flag of the assertion that fails. */
bool ran_twice, ended_newest, lost_write, wrong_copy, false_alarm, stuck;
#define forbid(flag, condition) flag = (condition); assert(!flag)

/* The rare steps, for WITNESS. */
#define NOTICED 1
#define MAJORITY 2
#define ACTED_LATE 4
#define RESUMED_ADOPTED 8
#define MOVED_ADOPTED 16
#define RECOVERED_ADOPTED 32
#define RECOVERED_BY_OPERATOR 64
#define REPLAYED 128
#define OVERRULED_LIAR 256
#ifdef WITNESS
short taken;
#define note(step) taken = taken | (step & (WITNESS))
#else
#define note(step) skip
#endif

#define NO_ATTEMPT 0
#define ARMED 1
#define ASKED 2

typedef Record {
  unsigned current : 1; /* It is of the store's generation. */
  unsigned stamp : 3;   /* New at each write that makes it current. A process keeps the one that it was made under. */
  unsigned owner : 2;
  unsigned epoch : 4;
  unsigned last_attempt : 2;
  unsigned state : 2;
  unsigned destination : 2;
  unsigned adopted_host : 2;
  unsigned adopted_stamp : 3;
  unsigned adopted_epoch : 4;
  unsigned only_from : 2 /* The host that `baton vm adopt` has named. */
}
Record no_record;

#define same_record(a, b) (a.stamp == b.stamp && a.owner == b.owner && a.epoch == b.epoch && \
    a.last_attempt == b.last_attempt && a.state == b.state)

inline copy_record(to, from) {
  to.current = from.current; to.stamp = from.stamp; to.owner = from.owner; to.epoch = from.epoch;
  to.last_attempt = from.last_attempt; to.state = from.state; to.destination = from.destination;
  to.adopted_host = from.adopted_host; to.adopted_stamp = from.adopted_stamp; to.adopted_epoch = from.adopted_epoch;
  to.only_from = from.only_from
}

#define JOURNALS (1 + 2 * SWAPS + OVERRULES)

typedef Disk {
  Record vm_record;
  byte journal[JOURNALS]; /* Each is a set of writes. */
  byte earlier;           /* Generations. */
  unsigned generation : 3;
  unsigned journal_key : 3;
  unsigned hosts : 3; /* Those that are registered and not fenced. */
  unsigned voters : 3;
  /* Only the checker knows these. */
  unsigned owed : 2; /* The writes that were confirmed by the copies from which the record descends. */
  unsigned fake : 1;
  byte lacks;  /* The generations in which a position was signed that this disk lacks. */
  byte noticed /* Those of them that have begun a generation. */
}
Disk store, spare, no_disk, in_hand;
#define record store.vm_record
#define the_journal store.journal[store.journal_key]

/* Random ids, which never repeat, are counted. */
byte generations, stamps = 1;

/* The present timeline. */
bool has_majority;
byte attended;
bool record_is_exempt; /* The record was made current in it. */
bool unnoticed;        /* For the checker: the store was rolled back, and no generation has begun since. */

inline end_attempt() { record.state = NO_ATTEMPT; record.destination = 0 }

inline write_journal(with) { forbid(lost_write, (the_journal & ~with) != 0); the_journal = with }

inline copy_disk(into, source) {
  copy_record(into.vm_record, source.vm_record);
  for (i : 0 .. JOURNALS - 1) { into.journal[i] = source.journal[i] };
  into.earlier = source.earlier; into.generation = source.generation; into.journal_key = source.journal_key;
  into.hosts = source.hosts; into.voters = source.voters;
  into.owed = source.owed; into.fake = source.fake; into.lacks = source.lacks; into.noticed = source.noticed
}

inline back_up() { copy_disk(spare, store); spare.lacks = spare.lacks | one(store.generation) }

inline swap_disks() {
  copy_disk(in_hand, store); copy_disk(store, spare); copy_disk(spare, in_hand); copy_disk(in_hand, no_disk);
  spare.lacks = spare.lacks | one(store.generation)
}
