# A controller that had been paused called a sound VM down

**How it showed.** The storage came back while one controller was paused. That one counted a VM as waiting for its claim from then on. Found by an independent test of the clients.

**Cause.** Only one heartbeat says that an obstacle has gone, and controllers may miss a heartbeat.

**Fix.** Every heartbeat repeats an obstacle that stands, so one that is not repeated for 15 s expires, as a warning does.

**Test.** The script of this name, and `AVmIsDownForItsClaimOnlyWhileItsHostGoesOnSayingSo`.
