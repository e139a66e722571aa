/* The numbered chunks of a stopped VM, each of which may be sent again on another channel (docs/protocol.md).

   Safety: each chunk counts once; no copy overwrites newer or verified state; nothing lands once verification has
   begun; and what is verified is what the source had.
   Progress: verification begins, even if one channel goes dark for ever during the last round.

   There are three chunks: a page, a part of a device's stream, and the page again in a second round. Each channel has a
   thread of its own, and a payload lands in two halves. The source reads a payload only as it leaves, so a late copy
   of the device's chunk holds whatever has taken its place in the ring.

   WITNESS fails on purpose once the rare steps have been taken. Every other switch is a mistake that test_models.py
   expects to be caught. */

#define CHANNELS 2
#define HALVES 2
#define OLD_PAGE 0
#define DEVICE 1
#define NEW_PAGE 2
#define CHUNKS 3
#define NOBODY CHANNELS
/* What a half holds. */
#define GARBAGE 9
#define content_of(chunk) (chunk + 1)
#define place_of(chunk, half) ((chunk == DEVICE -> HALVES : 0) + half)

/* The source. It counts a chunk as landed when the first copy that it sent has been Received. */
bool sent[CHUNKS], repeated[CHUNKS], confirmed[CHUNKS], ring_reused;
byte first_on[CHUNKS];

chan channel[CHANNELS] = [CHUNKS] of { byte };
byte dark = NOBODY;

/* The destination. A thread's report reaches the agent some time after its chunk has landed. */
byte state[2 * HALVES], began_on[CHUNKS] = NOBODY, unreported[CHUNKS];
bool whole[CHUNKS], counted[CHUNKS], verifying;

bool counted_twice, overwrote, landed_late, damaged, repeat_won, loser_had_begun;
hidden byte i;

#ifdef NO_REVOKE
#define admitted true
#else
#define admitted (!verifying)
#endif
#ifdef FIRST_TO_BEGIN_WINS
#define unbeaten (began_on[chunk] == c)
#else
#define unbeaten (!whole[chunk])
#endif
#ifdef ROUND_BEGINS_EARLY
#define round_may_begin sent[OLD_PAGE]
#else
#define round_may_begin confirmed[OLD_PAGE]
#endif

inline send(chunk) { sent[chunk] = true; first_on[chunk] = c; channel[c] ! chunk }
/* Any channel may seem to have stalled. */
#define may_repeat(chunk) (sent[chunk] && !confirmed[chunk] && !repeated[chunk] && first_on[chunk] != c)
inline repeat(chunk) { repeated[chunk] = true; channel[c] ! chunk }

proctype Sender(byte c) {
end:
  do
  :: d_step { !sent[OLD_PAGE] -> send(OLD_PAGE) }
  :: d_step { !sent[DEVICE] -> send(DEVICE) }
  :: d_step { !sent[NEW_PAGE] && round_may_begin ->
#ifdef FORGET_AT_EACH_ROUND
              whole[OLD_PAGE] = false;
#endif
              send(NEW_PAGE) }
#ifndef NEVER_REPEAT
  :: d_step { may_repeat(OLD_PAGE) -> repeat(OLD_PAGE) }
  :: d_step { may_repeat(DEVICE) -> repeat(DEVICE) }
  :: d_step { may_repeat(NEW_PAGE) -> repeat(NEW_PAGE) }
#endif
  :: d_step { dark == NOBODY && sent[NEW_PAGE] -> dark = c }
  od
}

inline write_half() {
  if
  :: lands && admitted ->
     i = (chunk == DEVICE && ring_reused -> GARBAGE : content_of(chunk));
     landed_late = verifying;
#ifndef ONLY_WATCH_VERIFYING
     overwrote = i == GARBAGE || i < state[place_of(chunk, half)];
#endif
     assert(!overwrote);
     assert(!landed_late);
     state[place_of(chunk, half)] = i
  :: else -> lands = false;
#ifdef WITNESS
     loser_had_begun = loser_had_begun || (half > 0 && began_on[chunk] == c)
#endif
  fi;
  half++;
  if
  :: half == HALVES ->
#ifdef COUNT_EVERY_COPY
     unreported[chunk]++;
#else
     unreported[chunk] = unreported[chunk] + (lands && !whole[chunk]);
#endif
#ifdef WITNESS
     repeat_won = repeat_won || (lands && first_on[chunk] != c);
#endif
     whole[chunk] = whole[chunk] || lands;
     confirmed[chunk] = confirmed[chunk] || first_on[chunk] == c;
     busy = false; lands = false; chunk = 0; half = 0
  :: else -> skip
  fi
}

proctype Lander(byte c) {
  byte chunk, half;
  bool busy, lands;
end:
  do
  :: d_step { !busy && len(channel[c]) > 0 && dark != c ->
              channel[c] ? chunk; busy = true;
              began_on[chunk] = (began_on[chunk] == NOBODY -> c : began_on[chunk]);
              lands = unbeaten }
#if defined(CHECK_ONLY_AT_THE_HEADER)
  :: d_step { busy && dark != c -> write_half() }
#elif defined(WRITE_OUTSIDE_THE_LOCK)
  :: d_step { busy && dark != c -> lands = unbeaten }; d_step { write_half() }
#else
  :: d_step { busy && dark != c -> lands = unbeaten; write_half() }
#endif
  od
}

inline count(chunk) { unreported[chunk]--; counted_twice = counted[chunk]; assert(!counted_twice); counted[chunk] = true }

proctype Agent() {
  bool stuck, reached;
  do
  :: d_step { unreported[OLD_PAGE] > 0 -> count(OLD_PAGE) }
  :: d_step { unreported[DEVICE] > 0 -> count(DEVICE) }
  :: d_step { unreported[NEW_PAGE] > 0 -> count(NEW_PAGE) }
  /* The device has taken its chunk, and the source has heard so. */
  :: d_step { counted[DEVICE] && !ring_reused -> ring_reused = true }
  :: d_step { !verifying && counted[OLD_PAGE] && counted[DEVICE] && counted[NEW_PAGE] ->
              verifying = true;
#ifndef ONLY_WATCH_VERIFYING
              for (i : 0 .. 2 * HALVES - 1) {
                damaged = damaged || state[i] != (i < HALVES -> content_of(NEW_PAGE) : content_of(DEVICE))
              };
#endif
              assert(!damaged) }
  :: timeout ->
     d_step {
       stuck = !verifying;
       assert(!stuck);
       reached = repeat_won && loser_had_begun;
       assert(!reached)
     };
     break
  od
}

init {
  byte c;
  atomic {
    for (c : 0 .. CHANNELS - 1) { run Sender(c); run Lander(c) }
    run Agent()
  }
}
