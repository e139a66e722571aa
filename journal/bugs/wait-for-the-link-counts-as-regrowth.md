# A guest was throttled for a regrowth burst that was only a wait for the link

**How it showed.** In the simulator, with a VM that had long waited behind others.

**Cause.** No switchover window can come while state is unsent, so all of that time counted as one burst, however seldom the devices regrew.

**Fix.** The guest is throttled only once it has had a cycle of regrowths with the rest of its state sent.

**Test.** `CalmingTest.ALongWaitForTheLinkIsNoStorm`, which fails without the fix.
