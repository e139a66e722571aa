# A store that was half upgraded did not start

A tester of the operator's tools found it. One member of three had been upgraded when all lost power. The new one had the best log, and
waited for the others to [store its term](old-disk-outranks-the-good-ones.md), which older members never do. It tried again every 10 s,
and logged nothing.

A report now says whether its member stores terms, and a founder waits only for those that do. If they are a minority, and the store has
never had a range of terms, it takes none either. A range that no majority knows of would let what it wrote alone outrank a later store.
A founder that waits in vain logs that.

`MemberRules.AFounderWaitsForNoMemberThatIsTooOldToStoreItsTerm` shows it. The tester's script, which needs the programs of 0e7fac4,
was run by hand.

Cost: until every member is upgraded, the store lacks the protection that stored terms give, as it did before the upgrade.
