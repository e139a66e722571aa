# Sound members were taken for damaged after a repeated write

**How it showed.** A key was erased, the members restarted one at a time, the same erasure was asked for again, and the power
failed. All three called their databases damaged, and the store stayed down. A tester of the store's fixes found it.

**Cause.** [The check against the log](slightly-wrong-index-skips-a-write.md) took the repeat for the entry that had made the
newest revision. The real one was older than the log.

**Fix.** If the log does not begin at the first entry, a later entry is no proof of damage unless applying the entries up to it
would write something.

**Test.** The script of this name.

**Cost.** A plain write that repeats the last one from before the log, within 0.1 s of a power cut, could not be told from a wrong
index. That was [fixed later](repeated-put-passes-for-damage.md).
