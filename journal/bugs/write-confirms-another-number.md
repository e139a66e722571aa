# A write was confirmed for another number than was given

**How it showed.** `vm write db 010 222` overwrote slot 8, and a value of over 64 bits was cut down. A tester of the clients
found it.

**Cause.** The library that parses the command line reads a leading zero as octal, and checks neither sign nor range.

**Fix.** Every whole number of every command is read as decimal, and refused if it does not fit.

**Test.** The script of this name.
