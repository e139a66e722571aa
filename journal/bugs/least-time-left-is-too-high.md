# A drain's least time left was several times too high

**How it showed.** A drain said "at least 25 s" with 2 s left.

**Cause.** Queued VMs counted at their full size, though pages of zeros are not sent. And the best rate so far is no
ceiling on the rate to come.

**Fix.** The figure cannot be made true, so it is gone, with its tests. A drain gives an estimate or says "not known". A
dry run's figure, which was never a bound, is now `seconds_to_copy`.

**Tests.** `least-time-left-is-too-high.py`.

**Cost.** `Drain.least_seconds_left` is removed from the API. Uneven drains say "not known" more often.
