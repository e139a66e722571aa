# A joiner copied a value whose checksum had been wiped

**How it showed.** A review of [an earlier fix](zeroed-sector-passes-for-an-old-value.md) read it from the code, and it then showed on real processes.
The end of a journal's entry turned to zeros on the leader's disk. A member that joined before the next check, while no third one answered, served the
damage. A store of one put such a value in a backup, and exited with 0.

**Cause.** Only an earlier check or another member could tell such a value from one that never had a checksum.

**Fix.** The value itself tells. Every value that was written before there were checksums is plain text or a protobuf message, and one with twelve
foreign bytes at its end is neither. It now fails its checksum wherever it is read: by a controller, a check, a joiner or a backup.

**Test.** The script of this name, `store-of-one-backs-up-a-wiped-checksum` and `Checksums.AValueWithNoneIsSoundOnlyIf…`.

**What is left.** Zeros and ones never read as fields, but random bytes do one time in 40. The value is then byte for byte one that an earlier
version could have written, so no rule about the value can refuse it while such values must be read. The two earlier checks still find it in a store of
three. `well-formed-garbage-passes-for-an-old-value` shows it in a store of one, and is expected to fail.

**Cost.** Any other value that somebody puts under one of Baton's keys by hand counts as damage on every member, and a backup must then be restored.
[Other keys are left alone](foreign-value-stops-the-store.md).

**Since.** The rule called a journal's entry of nothing but zeros damaged, and `large-store-cannot-be-backed-up` fills a store with those. Such a
value now passes for an old one, and that script is as it was. So a wiped sector that begins exactly where a value does is left to the earlier checks, as
well-formed garbage is. A review showed that with `store-of-one-backs-up-a-value-of-zeros`, which is expected to fail. To drop that exception would mend it, but a
value of zeros that was put there by hand would then stop every member.

**Later.** What was left open here was ended by [a rule](../a-checksum-on-every-value.md).
