# A new planner never counted a long pause

**How it showed.** A guest was paused for 3 s, and its migration completed. The planner restarted before the source had
reported. No metric counted the migration, and its record gave a pause of 0. A tester of the clients found it.

**Cause.** The migrations that await their source's tally were known only to the planner's memory.

**Fix.** A new planner finds them in the records.

**Test.** The script of this name.
