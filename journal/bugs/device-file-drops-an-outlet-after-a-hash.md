# A `#` within a word cut a line of the device file short

**How it showed.** `plug=Outlet#1 + ...` was stored as one device with the plug `Outlet`, and the command succeeded. Found by an independent
test of the command line. A file with bare carriage returns lost all that followed its first comment.

**Cause.** A comment began at any `#`, and lasted until a line feed.

**Fix.** A comment begins only at the start of a word, and a line ends in any of the three ways. A method or a value may be in quotes. A `#`
in a value, a stray quote, a no-break space and UTF-16 are refused with the cause.

**Test.** The script of this name, and `tests/fencing/test_device_meaning.py`.
