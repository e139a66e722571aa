/* One attempt's precopy, resumed on a new link each time that the source gives one up (docs/protocol.md).

   Safety: once the source believes that everything has landed, the destination holds the newest content of the page;
   and a device's chunk lands only once.
   Progress: everything lands in the end, and the device's request is answered.

   The source may give a link up at any moment. What was on it may still arrive, at any later time or never. An answer
   to the wrong request is gate.pml's subject, which lets answers arrive late and many times.

   WITNESS fails on purpose once the rare steps have been taken. Every other switch is a mistake that test_models.py
   expects to be caught. */

#define LINKS 3
#define CHANNELS 2
#define PAGES 1
#define WRITES 1
/* A chunk is the one page, or else the device's stream. */
#define DEVICE PAGES

/* The source. `link` is also the number of its latest Resume. */
byte link, writes, content[PAGES + 1], in_flight, confirmed[CHANNELS];
bool interrupted, to_send[PAGES + 1], dirty[PAGES], answered;
chan unconfirmed[CHANNELS] = [PAGES + 1] of { byte };

typedef Link {
  chan channel[CHANNELS] = [PAGES + 1] of { byte, byte };
  byte received[CHANNELS]; /* Reports of chunks, wanted or not, that the source has yet to see. */
  bool resume, resumed, request, ack;
  byte counts[CHANNELS]    /* What `resumed` says. */
}
Link wire[LINKS];

/* The destination. */
byte admitted, copy[PAGES + 1], landed[CHANNELS];
bool asked;

bool violated, sent_again, threw_away;
hidden byte i, chunk, value;

#define all_sent (!to_send[0] && !to_send[DEVICE] && in_flight == 0)
#define all_landed (all_sent && !dirty[0])

#ifdef OLD_LINK_LANDS
#define is_admitted true
#else
#define is_admitted (on == admitted)
#endif
#ifdef OBEY_STALE_RESUME
#define is_newest true
#else
#define is_newest (on > admitted)
#endif

inline confirm(c) { unconfirmed[c] ? chunk; confirmed[c]++; in_flight-- }

inline send(what) {
  !interrupted && to_send[what] ->
  to_send[what] = false; in_flight++; unconfirmed[c] ! what; wire[link].channel[c] ! what, content[what]
}

proctype Guest(byte page) {
end:
  do
  :: d_step { writes < WRITES -> writes++; content[page]++; dirty[page] = true }
  /* A round begins only when the last one has landed. */
  :: d_step { dirty[page] && all_sent -> dirty[page] = false; to_send[page] = true }
  od
}

proctype Sender(byte c) {
end:
  do
  :: d_step { send(0) }
  :: d_step { send(DEVICE) }
  :: d_step { !interrupted && wire[link].received[c] > 0 -> wire[link].received[c]--; confirm(c) }
  od
}

proctype Lander(byte on; byte c) {
end:
  do
  :: d_step { nempty(wire[on].channel[c]) ->
              wire[on].channel[c] ? chunk, value;
              wire[on].received[c] = (on == link -> wire[on].received[c] + 1 : 0);
              if
              :: is_admitted -> violated = chunk == DEVICE && copy[DEVICE] > 0; assert(!violated);
                                copy[chunk] = value; landed[c]++
#ifdef WITNESS
              :: else -> threw_away = true
#else
              :: else -> skip
#endif
              fi }
  od
}

proctype Control(byte on) {
end:
  do
  :: d_step { wire[on].resume && is_newest ->
              wire[on].resume = false; admitted = on; wire[on].resumed = true;
              for (i : 0 .. CHANNELS - 1) { wire[on].counts[i] = landed[i] }; skip }
  :: d_step { wire[on].request && on == admitted -> wire[on].request = false; asked = true }
  :: d_step { asked && on == admitted && copy[DEVICE] > 0 -> asked = false; wire[on].ack = true }
  od
}

inline take_resumed() {
  for (i : 0 .. CHANNELS - 1) {
    do
#ifdef RESEND_NOTHING
    :: len(unconfirmed[i]) > 0 -> confirm(i)
#elif !defined(RESEND_EVERYTHING)
    :: confirmed[i] < wire[link].counts[i] && len(unconfirmed[i]) > 0 -> confirm(i)
#endif
    :: else -> break
    od;
    do
    :: len(unconfirmed[i]) > 0 -> unconfirmed[i] ? chunk; to_send[chunk] = true; in_flight--;
#ifdef WITNESS
       sent_again = true
#endif
    :: else -> break
    od
  }
  interrupted = false
}

proctype Source() {
  bool stuck, reached;
  do
  :: d_step { link < LINKS - 1 ->
              for (i : 0 .. CHANNELS - 1) { wire[link].received[i] = 0 };
              link++; interrupted = true; wire[link].resume = true;
#ifndef FORGET_REQUEST
              wire[link].request = !answered
#endif
            }
  :: d_step { interrupted && wire[link].resumed -> take_resumed() }
  :: d_step { wire[link].ack && !answered -> answered = true }
  :: d_step { all_landed && (copy[0] != content[0] || copy[DEVICE] == 0) ->
              violated = true; assert(!violated) }
  :: timeout ->
     d_step {
       stuck = !all_landed || !answered;
       assert(!stuck);
       reached = sent_again && threw_away;
       assert(!reached)
     };
     break
  od
}

init {
  byte on, c;
  atomic {
    for (c : 0 .. PAGES) { content[c] = 1; to_send[c] = true }
    wire[0].request = true;
    for (c : 0 .. PAGES - 1) { run Guest(c) }
    for (c : 0 .. CHANNELS - 1) { run Sender(c) }
    for (on : 0 .. LINKS - 1) {
      run Control(on);
      for (c : 0 .. CHANNELS - 1) { run Lander(on, c) }
    }
    run Source()
  }
}
