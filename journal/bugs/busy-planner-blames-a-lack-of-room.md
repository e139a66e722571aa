# A drain that the planner had yet to reach said that it waited for room

**How it showed.** In a rollout of 1,000 hosts at once, on a fleet with room.

**Cause.** That was the answer whenever no other cause was found.

**Fix.** The view asks placement whether the next VM has a destination, and says which of three things it waits for: a retry, the planner, or room.

**Test.** `DrainTest.ItDoesNotBlameALackOfRoomWhileThePlannerHasYetToGetToIt` and `ItSaysThatItWaitsToTryAVmAgain`. Both fail without the fix.
