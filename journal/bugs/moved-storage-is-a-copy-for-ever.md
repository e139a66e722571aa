# A moved storage is taken for a copy for ever

**How it showed.** The last host with the original died before its turn. No guest booted, and no VM could be created. Found by an independent test of storages.

**Cause.** A host that is taken for a copy is no witness, and with no witness a verdict stayed.

**Fix.** It stays only while a host that is neither fenced nor removed may have the original. Then the first copy by name is cleared, and the others are compared with it. [Guests' own marks](../each-guests-own-mark.md) still refuse an old one.

**Test.** The script of this name, and `ACopyTakesTheOriginalsPlaceOnceEveryHostOfThatIsFenced`.
