/* The deletion of old claims in src/storage/series.h.

   claims.pml takes two things for granted: only a claim that follows the newest can land, and a read gives a claim that
   has landed. This checks that both still hold once claims are deleted, with each request as a step of its own.

   A host may stall for any time between two steps, so every host is one that returns late. It may forget all that it
   knew, and a link that it had sent may land afterwards. Its cache may show any file that has been deleted. The records
   are left out, since a restore can make them say anything: a host may seal at any time, even while one of 0.3.0 runs.

   forked:   a host takes its claim to be made, though it did not follow the newest.
   misled:   a search gives a claim that counts for nothing, or one older than was the newest as it began.
   lost:     the newest claim has gone, or one that 0.3.0 can reach.

   WITNESS fails on purpose once a link has landed in a hole. The other switches leave out a part of the rule. */

#ifndef LAST
#define LAST 8
#endif
/* The latest number that a seal may have. */
#ifndef SEAL_BY
#define SEAL_BY 1
#endif

#define bit(n) (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#ifdef NO_GAP
#define after(n, is_seal) ((n) + 1)
#else
#define after(n, is_seal) (is_seal -> 2 * (n) + 2 : (n) + 1)
#endif

/* Sets of numbers: the files that exist; those of them that are seals; those that were made in a hole; and all that
   have been deleted. */
int present, seals, voided, deleted;
byte floor;
/* What is true, which no host can see. */
byte newest, first_seal;
/* A link whose host has died. */
byte orphan;
bool forked, misled, lost, witnessed;

/* `made` is 1 if it followed the newest, and 2 if it filled a hole. */
inline land(number, is_seal, made) {
  if
  :: has(present, number) -> made = 0
  :: else ->
     present = present | bit(number);
     seals = seals | is_seal * bit(number);
     if
     :: number == after(newest, has(seals, newest)) ->
        made = 1; newest = number; first_seal = (first_seal == 0 && is_seal -> number : first_seal)
     :: else -> made = 2; voided = voided | bit(number)
     fi
  fi
}

#ifdef CACHED_FLOOR
#define read_floor() if :: seen_floor = floor :: skip fi
#else
#define read_floor() seen_floor = floor
#endif

/* It doubles its step and then halves it. Sets `known`. */
inline search(sees_deleted) {
  step = 1; rising = true;
  do
  :: atomic { step > 0 && known + step <= LAST && has(present | sees_deleted * deleted, known + step) ->
              known = known + step; step = (rising -> 2 * step : step / 2) }
  :: atomic { step > 0 && (known + step > LAST || !has(present, known + step)) -> rising = false; step = step / 2 }
  :: step == 0 -> break
  od
}

proctype Host() {
  byte known, step, seen_floor, began, made, old;
  bool rising, is_seal, is_void, seals_next;

look:
  began = newest;
again:
  search(1);
  atomic { is_seal = has(seals, known); is_void = known > 0 && has(voided | deleted, known) };
  atomic {
    if
    :: is_seal && after(known, 1) <= LAST && has(present, after(known, 1)) -> known = after(known, 1); goto again
    :: else
    fi
  };
#ifndef SEARCH_IGNORES_FLOOR
  atomic {
    read_floor();
    if
    :: known < seen_floor -> known = seen_floor; goto again
    :: else
    fi
  };
#endif
  atomic { misled = is_void || known < began; assert(!misled); began = 0 };

claim:
  /* Whoever would follow a seal first gives the folder a floor. */
  atomic { floor = (is_seal && floor < known -> known : floor); seen_floor = (is_seal -> floor : seen_floor) };
end:
  after(known, is_seal) <= LAST;
  atomic {
    known = after(known, is_seal);
    if
    :: seen_floor == 0 && known <= SEAL_BY -> is_seal = true
    :: is_seal = false
    fi
  };
#ifdef FLOOR_BEFORE_LINK
  read_floor();
#endif
  if
  :: atomic { land(known, is_seal, made) }
  :: atomic { orphan == 0 && !is_seal -> orphan = known; known = 0; seen_floor = 0; goto look }
  fi;
  atomic {
#if defined(CHECKS_THE_CLAIM_BEFORE)
    seen_floor = (known > 1 && !has(present, known - 1) && !has(seals, known / 2 - 1) -> known + 1 : 0);
#elif !defined(FLOOR_BEFORE_LINK) && !defined(LINK_IGNORES_FLOOR)
    read_floor();
#endif
#ifdef WITNESS
    witnessed = made == 2; assert(!witnessed);
#endif
    if
    :: made == 0 || known < seen_floor -> made = 0; goto look
    :: else -> forked = made == 2; assert(!forked); made = 0
    fi
  };
  if
  :: goto claim
  :: goto look
  :: atomic {
#ifdef DELETES_WITHOUT_A_SEAL
       old = (floor == 0 -> 1 : floor)
#else
       floor != 0 && floor < known -> old = (has(seals, floor) -> after(floor, 1) : floor)
#endif
     }
  fi;
#ifndef DELETES_BEFORE_RAISING
  floor = (floor < known -> known : floor);
#endif
  do
  :: atomic { old < known ->
              deleted = deleted | (present & bit(old)); present = present & ~bit(old); voided = voided & ~bit(old);
#ifndef DELETES_WITHOUT_A_SEAL
              lost = old == newest || old <= first_seal; assert(!lost);
#endif
              old++ }
  :: atomic { old >= known -> old = 0; floor = (floor < known -> known : floor); goto claim }
  od
}

proctype Orphan() {
  byte made;
end:
  do
  :: atomic { orphan != 0 -> land(orphan, 0, made); orphan = 0; made = 0 }
  od
}

/* It knows of no floor, and takes a seal for a damaged file. */
proctype OldHost() {
  byte known, step, made;
  bool rising;

look:
  search(0);
end:
  !has(seals, known) && known < LAST;
  do
  :: atomic {
       known < LAST -> known++; land(known, 0, made); forked = made == 2; assert(!forked);
       if
       :: made == 0 -> goto look
       :: else -> made = 0
       fi
     }
  :: known = 0; goto look
  od
}

init {
  atomic {
    run Host(); run Orphan();
#ifdef OLD_HOST
    run OldHost()
#else
    run Host()
#endif
  }
}
