# After an undone pause, a guest got old packets a second time

**How it showed.** A pause was undone, and the guest ran on for seconds before it moved. Then 195 of 518 pings were answered again. Found by
an independent test of real guests.

**Cause.** The recording of frames began with the pause, but ended only with the attempt.

**Fix.** Every way back to running goes through `Sender::resume`, which stops the recording and drops the frames. The socket is closed once
the guest runs.

**Test.** The script of this name, and `Nic.APauseThatWasUndoneLeavesNothingToSendAgain`.
