# A cap is taken for the rate of a distant link

**How it showed.** An independent test gave an idle VM 4 MiB of final state, a link of 400 Mbit/s with a round trip of 20 ms, and a cap of 50 Mbit/s.
The migration failed with `pause_budget`: "at 5.8 MiB/s … use a faster link". That is the cap, for which a paused VM does not wait.

**Cause.** A reservation measures the link while a chunk is in flight, and its chunks obey the cap. On a short path that leaves out the gaps between chunks.
On a long one the next chunk leaves before the last is acknowledged, so the link seemed busy throughout.

**A fix that was undone.** Commit 192a87b3 left the path's least round trip out of the busy time of a chunk that had met the cap. That VM then moved at round trips of 10, 20 and 50 ms.
But an independent test put a busy guest under a cap of 20 Mbit/s, on a link of 30 with a round trip of 60 ms, whose shaper allows a burst. Each chunk passed within the burst, so the link seemed far faster than it was.
In 5 runs of 5 the guest had four pauses undone, lost 963 ms and did not move. Without the fix it moved with one pause of 100 ms. A refusal costs a guest nothing, so the old bug is the lesser.

To measure without the cap was rejected: on a fast link one measurement would take minutes of a small cap to make up for.

**Fix.** The hopeful measure is used only for a VM whose final state could not fit at the cap's rate, so one that would otherwise be refused; and only until its first pause.
The busy guest above has no final state, and is measured as before. Behind such a shaper, a VM with much final state loses one pause and is then refused, with the advice to raise the cap.

**Test.** `Cap.IsNotTakenForTheRateOfADistantLink`, in the simulator, which has no shaper with a burst.
