# A lifted cap did not save a migration that had stalled under it

**How it showed.** A guest outwrote its host's cap, and not its link. The cap was lifted some seconds before half the deadline. Nothing more was sent, and the migration failed as `stalled`.
Found by an independent test of the core.

**Cause.** After failed rounds an attempt rests for four times as long as they took, and counts the link as no remedy. Neither depended on the cap under which they had failed.

**Fix.** Both are forgotten once the host's cap is a quarter above the highest that has been tried. That mark never falls, so a part of a shared cap that swings cannot put the verdict off for ever.
The price is that one attempt does not start over for the same rise twice.

**Tests.** The script of this name, and `StallUnderACap.IsForgottenOnceTheCapIsLifted`.
