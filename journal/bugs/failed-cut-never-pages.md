# A cut that failed never paged

**How it showed.** In an independent test of the alerts, a device answered readings but carried out no cut. The hold was set for 10 s and withdrawn for 5 s, for ever, so `BatonFenceHeld` never fired.

**Cause.** Every 15 s the planner asks again whether the next hosts have the storage, and it stored the wait for that answer as "no hold".

**Fix.** That wait leaves the record as it is.

**Test.** The script of this name, and `Fencing.TheHoldOnAHostThatNoCutTurnsOff…`.
