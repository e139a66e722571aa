# A guest's allowance began afresh after some faults

**How it showed.** The allowance's author listed it as a known issue. Each restart of the source's agent let a guest be throttled
for another 600 ms, and a pause that the destination refused after the give-up was not counted.

**Cause.** Only the agent counted, and the next attempt knew only what the last had written to the record.

**Fix.** The VM's process, which outlives its agent, counts too, and says with `precopying` what the migration has cost so far. The
source goes by the larger figure, and its tally makes up what the record lacks. The source also counts a refused pause.

**Tests.** `Allowance.DoesNotBeginAfreshWhenTheSourcesAgentRestarts`, `SourceTest.CountsAPauseThatTheDestinationRefusedAfterTheGiveUp`,
and on a real process `Handover.TheProcessTellsTheNextAgentWhatItsGuestHasLostInTheMigration`.

**Cost.** A guest that needs most of its throttling is refused if its agent restarts halfway. A pause still counts for at most its
budget, however long a fault keeps the record from saying where the VM runs.
