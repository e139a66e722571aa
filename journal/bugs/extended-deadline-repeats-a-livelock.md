# A livelock was sent again because its deadline had been extended

**How it showed.** The default deadline was doubled to 240 s. The source rightly gave up at 119 s, but the planner sent the whole VM again, and the migration failed at 215 s.
An independent test of the core found it.

**Cause.** Any attempt whose settings had ever been loosened was repeated, in case its source had not heard.

**Fix.** The ending names the settings that the source had, and so does its `Abort`, since the destination's refusal may reach the store first. The attempt is repeated only if the
migration's are looser. An older agent names none, and gets the old rule.

**Tests.** The script of this name, `MigrationTest.LooserSettingsBringAnotherAttemptOnlyIfTheSourceHadNotHeardOfThem`, and `DefaultDeadline.GivesALivelockNoSecondAttemptForHavingBeenExtended`.
