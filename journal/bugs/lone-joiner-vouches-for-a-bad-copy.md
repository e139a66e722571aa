# A joiner with nobody to ask vouched for a bad copy

**How it showed.** The leader had a bad erasure, a member joined, and the two others lost power before it had compared its copy.
It founded the store, and a confirmed key was gone. A tester of the fixes to the store's members found it.

**Cause.** That no member could be asked counted as agreement.

**Fix.** A copy that came from a snapshot stays uncompared until one answers.

**Test.** The script of this name.

**Cost.** If no member that serves is left, such a joiner starts over after its usual patience.
