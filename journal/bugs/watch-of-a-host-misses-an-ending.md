# A watch of a host missed a migration's ending

**How it showed.** A migration was bound for the watched host, and completed elsewhere. The watch's last word on it was
`RUNNING`. A tester of the clients found it.

**Cause.** A watch told only of what matched after a change, and the destination is that of the latest attempt.

**Fix.** A migration that was told of as bound for the filter's host is followed to its end.

**Test.** The script of this name.
