# A request for a turn was forgotten, and the migration hung

**How it showed.** A deadline was lengthened while the destination was cut off from its controller. The VM was ready, and waited
for its turn for 40 s, until it failed. The reason was that of a second attempt, opened in the last moments. A tester of the
core found it.

**Cause.** [A destination gives no turn after the deadline](source-keeps-the-turn-to-pause.md) that it knows of, and dropped the
request without a word. The source never asked again.

**Fix.** Once the shortest deadline that it has had is past, a source asks again, after half a second and then less and less
often. No attempt follows one that has missed the present deadline.

**Test.** The script of this name.
