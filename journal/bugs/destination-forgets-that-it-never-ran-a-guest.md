# A destination forgot that it never ran a guest

**How it showed.** With the controllers down, a destination dropped its copy and its agent was restarted. The source then restarted the
guest. An independent test of real guests found it.

**Cause.** The agent killed `baton-qemu` at once, and kept `never_granted` only in its memory.

**Fix.** The [claim decides](../claiming-before-running.md). Besides, the process is killed only once its end file on the storage says
`never_ran`, and tells every agent so until then.

**Test.** The script of this name, `AdoptedGuest.*` and `RealGuest.ADestinationThatNeverRanSaysSoToEveryAgent`.
