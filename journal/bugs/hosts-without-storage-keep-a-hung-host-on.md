# Hosts without the storage kept a hung host on

**How it showed.** Three hosts of eight had lost their mount, and another hung. Baton said for good that no host could read its beat, though four could.
Found by an independent test of fencing.

**Cause.** One host was asked each second, in turn. Each pass over the three broke the watch, which then began again.

**Fix.** Each controller also asks the last host that could read a beat. Silence still counts for nothing.

**Test.** The script of this name, and `Evidence.WitnessesWithoutTheStorageDoNotKeepAHungHostOn`.

**Cost.** Each beat is read twice as often.
