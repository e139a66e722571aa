# A disk that nothing had checked founded the store without a write

**How it showed.** It was a known limit, read from the code, and the script of this name then showed it. One member was down, and another's supervisor was paused while the
third compacted the history. The paused member's disk lost a compacted write, the third disk was lost in a power cut, and the store started without a confirmed key.

**Cause.** A copy that had been compacted beyond its count of keys was passed over if a disk differed, but was believed if no disk could be compared.

**Fix.** Like an uncompared copy, it founds the store only if another disk has its keys.

**Test.** The script, and `MemberRules.ACopyThatHasOutrunItsCountFounds…`.

**Cost.** After a paused supervisor, a long absence and a lost disk, the store waits for `--accept-data-loss` even if no write was lost.
