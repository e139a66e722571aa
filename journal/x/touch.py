"""Touches most of the machine's memory once, so that the first run does not wait for its host to supply it."""
import os, time
for _ in range(32):
    if os.fork() == 0:
        held = b"x" * (3 << 30); time.sleep(15); os._exit(0)
for _ in range(32):
    os.wait()
