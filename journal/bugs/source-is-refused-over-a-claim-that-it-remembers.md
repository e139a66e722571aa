# A source was refused over a claim that it only remembered

**How it showed.** The simulator's seed 772014537 broke the check that no claim is refused while the records are right. A destination's
agent restarted just after it ran the VM, and the VM then died.

**Cause.** The new agent claimed alone under a new token, and wrote the end of that token. The source asked for proof about the old token,
in the shared claim that it had written itself, without reading again. It reported a refusal, with advice to fence a sound host, and
corrected itself at its next try. No VM ran twice.

**Fix.** A refusal is reported only over a claim that was read for the present question. The check was right, and is unchanged. With only
this fix the seed's trace is the same up to that line, and every promise holds.

**Test.** `ClaimantTest.ASourceIsNotRefusedOverAClaimThatItOnlyRemembers`.
