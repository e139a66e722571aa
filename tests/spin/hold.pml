/* A destination that delays its Received frames to other sources while a VM is paused (host/links.cc).

   Safety: a link on which a VM is paused is never kept waiting.
   Progress: no other link waits for longer than LONGEST ticks, whether pauses overlap for ever or a paused source
   falls silent. The agent runs only when something has happened, or at the time that it has asked for.

   WITNESS fails on purpose once a hold has run its whole length. Every other switch is a mistake that test_models.py
   expects to be caught. */

#define LINKS 3
#define LONGEST 3

bool pausing[LINKS], unconfirmed[LINKS];
byte waited[LINKS];
/* `left` counts down to the end of the hold. It starts again only after a moment with no pause. */
bool holding;
byte left, holder;

bool starved, delayed_a_pause, ran_out;
hidden byte i;

#ifdef HOLD_LATER_PAUSES
#define is_exempt(link) (link == holder)
#else
#define is_exempt(link) pausing[link]
#endif

inline confirm_chunks() {
  if
  :: !pausing[0] && !pausing[1] && !pausing[2] -> holding = false; left = 0
  :: else ->
     if
     :: !holding -> holding = true; left = LONGEST; holder = (pausing[0] -> 0 : (pausing[1] -> 1 : 2))
     :: else -> skip
     fi
  fi;
  for (i : 0 .. LINKS - 1) {
    if
    :: left == 0 || is_exempt(i) ->
#ifdef WITNESS
       ran_out = holding && waited[i] == LONGEST; assert(!ran_out);
#endif
       unconfirmed[i] = false; waited[i] = 0
    :: else -> delayed_a_pause = pausing[i] && unconfirmed[i]; assert(!delayed_a_pause)
    fi
  };
  skip
}

active [LINKS] proctype Source() {
  do
  :: d_step { unconfirmed[_pid] = true; confirm_chunks() }
  :: d_step { pausing[_pid] = !pausing[_pid];
#ifdef RENEW_FOR_EACH_PAUSE
              holding = holding && !pausing[_pid];
#endif
              confirm_chunks() }
  od
}

active proctype Clock() {
  do
  :: d_step {
       for (i : 0 .. LINKS - 1) {
         waited[i] = waited[i] + unconfirmed[i];
         starved = waited[i] > LONGEST;
         assert(!starved)
       };
       left = (left > 0 -> left - 1 : 0);
#ifndef NO_TIMER
       if
       :: left == 0 -> confirm_chunks()
       :: else -> skip
       fi
#endif
     }
  od
}
